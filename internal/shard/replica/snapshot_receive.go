package replica

import (
	"errors"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// snapshotReceiver builds a new state machine and snapshot file from a leader's chunks. The old
// state and log stay in effect until the file is durable, so a crash leaves one of the two whole.
type snapshotReceiver struct {
	// term and number identify the newest transfer that was started.
	term    raft.Term
	number  uint64
	current *receiveTask
}

type receiveTask struct {
	job
	state *kv.State
	file  snapshotFile
	// nextSequence is the first chunk that is not stored. queue holds the chunks from there on that have arrived.
	nextSequence uint64
	queue        map[uint64]snapshotChunk
	queueSize    int
	deadline     clock.Instant
	// isComplete is true while the last chunk is being stored. A snapshot holds only committed state, so
	// the task then outlasts its deadline, its term and newer transfers.
	isComplete bool
}

// A follower drops the chunks beyond these limits, except for the one that it stores next.
const (
	maxQueuedChunkCount = 1024
	maxChunkQueueSize   = raft.MaxWindowSize
)

// maxBusyDuration is the time for which one disk job of a transfer keeps a takeover waiting. The last job
// builds the indexes and syncs the file, but a stalled one must not hold the leader forever.
const maxBusyDuration = 30 * time.Second

func (t *receiveTask) queueChunk(message *raft.Message) {
	_, isQueued := t.queue[message.Sequence]
	if offset := message.Sequence - t.nextSequence; !isQueued && (offset == 0 || offset < maxQueuedChunkCount && t.queueSize < maxChunkQueueSize) {
		t.queue[message.Sequence] = snapshotChunk{data: message.Chunk, isLast: message.IsLast}
		t.queueSize += len(message.Chunk)
	}
}

// listNextChunks returns consecutive chunks from nextSequence, up to about sizeLimit bytes.
func (t *receiveTask) listNextChunks(sizeLimit int) (chunks []snapshotChunk) {
	for !includesLastChunk(chunks) && measureChunks(chunks) < sizeLimit {
		chunk, isQueued := t.queue[t.nextSequence+uint64(len(chunks))]
		if !isQueued {
			break
		}
		chunks = append(chunks, chunk)
	}
	return chunks
}

func (t *receiveTask) markStored(chunks []snapshotChunk) {
	for range chunks {
		delete(t.queue, t.nextSequence)
		t.nextSequence++
	}
	t.queueSize -= measureChunks(chunks)
}

func (r *Replica) receiveSnapshotChunk(message *raft.Message) {
	if !r.isLoaded || message.Term != r.core.GetTerm() || message.From != r.core.GetLeader() {
		return
	}
	// A delayed append, from before the feature version rose, may have introduced the leader.
	if message.Snapshot.Registry.FeatureVersion > r.options.Store.GetSupportedFeatureVersion() || !r.core.AcceptSnapshot(message.From, message.Snapshot) {
		return
	}
	response := raft.Message{
		Type: raft.MessageSnapshotResponse, From: r.options.ID, To: message.From, Term: message.Term,
		Nonce: message.Nonce, Sequence: message.Sequence,
	}
	receiver := &r.receiver
	if r.reportBusyJob(response); receiver.current != nil && receiver.current.isComplete {
		return
	}
	isNew := message.Term > receiver.term || message.Nonce > receiver.number
	if isNew && message.Sequence == 0 && message.Snapshot.Index > r.core.GetStatus().CommitIndex && r.hasMemoryForSnapshot() {
		r.beginReceive(message)
	}
	task := receiver.current
	response.IsRejected = task == nil || message.Term != receiver.term || message.Nonce != receiver.number
	if response.IsRejected || message.Sequence < task.nextSequence {
		if !response.IsRejected {
			response.Sequence = task.nextSequence - 1
		}
		r.options.Network.Send(&response)
		return
	}
	task.deadline = r.options.Clock.Now().Raw.Add(r.options.Timing.ElectionTimeout)
	task.queueChunk(message)
	r.storeChunks(task, message.Snapshot, response)
}

func (r *Replica) reportBusyJob(response raft.Message) {
	task := r.receiver.current
	if task == nil || !task.isBusy {
		return
	}
	if age := r.options.Clock.Now().Raw.Sub(task.stepStart); age > r.options.Timing.HeartbeatInterval && age < maxBusyDuration {
		response.Sequence = raft.BusySequence
		r.options.Network.Send(&response)
	}
}

func (r *Replica) beginReceive(message *raft.Message) {
	r.endReceive()
	r.endSnapshot()
	task := &receiveTask{state: r.newState(), queue: map[uint64]snapshotChunk{}}
	task.cleanUp = func() {
		task.file.abortFile()
		task.state.Close()
	}
	r.receiver = snapshotReceiver{term: message.Term, number: message.Nonce, current: task}
}

// storeChunks stores the queued chunks, and sends response with the sequence number of the last.
func (r *Replica) storeChunks(task *receiveTask, metadata raft.SnapshotMetadata, response raft.Message) {
	chunks := task.listNextChunks(chunksPerJob * r.options.SnapshotChunkSize)
	if task.isBusy || len(chunks) == 0 {
		return
	}
	// No later reading of the limits can interrupt the job that builds the indexes.
	if limit := r.memoryGuard.limit; limit.TotalSize > 0 {
		task.state.LimitIndexGrowth(limit.AvailableSize)
	}
	task.isComplete = includesLastChunk(chunks)
	var restoreErr error
	r.runStep(&task.job, func() error {
		for _, chunk := range chunks {
			if restoreErr = task.state.RestoreChunk(chunk.data); restoreErr == nil && chunk.isLast {
				restoreErr = task.state.CheckRestored()
			}
			if restoreErr != nil {
				return nil //nolint:nilerr // An invalid chunk ends the transfer, not the node.
			}
			if err := task.file.writeChunk(r.options.Store, metadata, chunk.data, chunk.isLast); err != nil {
				return err
			}
		}
		return nil
	}, func(err error) {
		switch {
		case r.checkFailure(err):
		case errors.Is(restoreErr, kv.ErrIndexTooLarge):
			r.abandonReceive()
		case restoreErr != nil:
			r.options.Logger.Warn("snapshot from the leader is invalid", "index", metadata.Index, "error", restoreErr)
			r.endReceive()
		case includesLastChunk(chunks):
			r.installSnapshot(task, metadata)
		default:
			task.markStored(chunks)
			response.Sequence = task.nextSequence - 1
			r.options.Network.Send(&response)
			r.storeChunks(task, metadata, response)
		}
	})
}

func (r *Replica) installSnapshot(task *receiveTask, metadata raft.SnapshotMetadata) {
	if r.isReceiverEpochCurrent() && r.core.InstallSnapshot(metadata, r.receiver.term) {
		r.abandonWrites()
		// The task's clean-up frees the old state, away from the event loop.
		r.state, task.state = task.state, r.state
		r.snapshots.newestIndex = metadata.Index
	}
	r.endReceive()
}

// abandonWrites completes the writes in the log, because a snapshot does not say which it includes.
func (r *Replica) abandonWrites() {
	for r.writes.batches.GetLength() > 0 {
		r.writes.failBatch(ErrUncertain)
	}
}

func (r *Replica) endReceive() {
	if task := r.receiver.current; task != nil {
		r.endJob(&task.job)
		r.receiver.current = nil
	}
}

func (r *Replica) isReceiverEpochCurrent() bool {
	return r.receiver.term.GetEpoch() == r.core.GetTerm().GetEpoch()
}

// advanceReceiver drops an incomplete transfer whose sender no longer leads, and returns when it next has to run.
func (r *Replica) advanceReceiver() clock.Instant {
	task := r.receiver.current
	if task == nil || task.isComplete && r.isReceiverEpochCurrent() {
		return clock.Never
	}
	if r.now >= task.deadline || r.receiver.term != r.core.GetTerm() {
		r.endReceive()
		return clock.Never
	}
	return task.deadline
}
