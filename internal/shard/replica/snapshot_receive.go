package replica

import (
	"cmp"
	"errors"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
	"github.com/bellhaven-pay/leasekv/internal/sys/parallel"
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
	// first is the newest copy of the first chunk, without its data.
	first raft.SnapshotChunk
	// memorySize is the expected peak of state, of which allocatedSize is reached. No chunk is stored until isAdmitted.
	memorySize, allocatedSize int64
	isAdmitted                bool
	// knownFiles is set once chunk 0 is stored.
	knownFiles kv.KnownFiles
	// dropTime is the earliest time at which the state may be dropped for this transfer.
	dropTime clock.Instant
	// metadata and responder are those of the last queued chunk.
	metadata  raft.SnapshotMetadata
	responder snapshotResponder
	// nextSequence is the first chunk that is not stored. queue holds the chunks from there on that have arrived.
	nextSequence uint64
	queue        map[uint64]snapshotChunk
	queueSize    int
	deadline     clock.Instant
	// jobChunkCount is the last result of computeJobChunkCount.
	jobChunkCount int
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

func (t *receiveTask) queueChunk(chunk *raft.SnapshotChunk) {
	_, isQueued := t.queue[chunk.Sequence]
	if offset := chunk.Sequence - t.nextSequence; !isQueued && (offset == 0 || offset < maxQueuedChunkCount && t.queueSize < maxChunkQueueSize) {
		t.queue[chunk.Sequence] = snapshotChunk{data: chunk.Data, isLast: chunk.IsLast}
		t.queueSize += len(chunk.Data)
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

func (t *receiveTask) restoreChunks(chunks []snapshotChunk, runner parallel.Runner) error {
	data := make([][]byte, len(chunks))
	for index := range chunks {
		data[index] = chunks[index].data
	}
	if err := t.state.RestoreChunks(data, runner); err != nil || !includesLastChunk(chunks) {
		return err
	}
	return t.state.CheckRestored()
}

// snapshotResponder answers the chunks of one transfer.
type snapshotResponder struct {
	replica        *Replica
	leader         raft.NodeID
	term           raft.Term
	transferNumber uint64
}

func (s snapshotResponder) sendResponse(sequence uint64, isRejected bool) {
	var knownFiles kv.KnownFiles
	if task := s.replica.receiver.current; task != nil && sequence == 0 && !isRejected {
		knownFiles = task.knownFiles
	}
	s.replica.options.Network.Send(&raft.Message{
		Type: raft.MessageSnapshotResponse, From: s.replica.options.ID, To: s.leader, Term: s.term,
		SnapshotResponse: &raft.SnapshotResponse{TransferNumber: s.transferNumber, Sequence: sequence, IsRejected: isRejected, KnownFiles: string(knownFiles)},
	})
}

func (r *Replica) receiveSnapshotChunk(message *raft.Message) {
	chunk, leader := message.Snapshot, cmp.Or(message.Snapshot.Leader, message.From)
	if !r.isLoaded || message.Term != r.core.GetTerm() || !r.core.IsTermLeader(leader) {
		return
	}
	// A delayed append, from before the feature version rose, may have introduced the leader.
	if chunk.Metadata.Registry.FeatureVersion > r.options.Store.GetSupportedFeatureVersion() || !r.core.AcceptSnapshot(leader, chunk.Metadata) {
		return
	}
	responder := snapshotResponder{r, leader, message.Term, chunk.TransferNumber}
	receiver := &r.receiver
	if r.reportBusyJob(responder); receiver.current != nil && receiver.current.isComplete {
		return
	}
	isNew := message.Term > receiver.term || chunk.TransferNumber > receiver.number
	if isNew && chunk.Sequence == 0 && chunk.Metadata.Index > r.core.GetStatus().CommitIndex && r.isReceiveDelayOver() {
		r.beginReceive(message)
	}
	task := receiver.current
	if task == nil || message.Term != receiver.term || chunk.TransferNumber != receiver.number {
		responder.sendResponse(chunk.Sequence, true)
		return
	}
	if chunk.Sequence < task.nextSequence {
		responder.sendResponse(task.nextSequence-1, false)
		return
	}
	if _, isRepeated := task.queue[chunk.Sequence]; isRepeated && chunk.Sequence == task.nextSequence && leader != message.From {
		// The leader cannot otherwise tell a wait for the host's schedule from a broken link.
		responder.sendResponse(raft.BusySequence, false)
	}
	task.deadline = r.options.Clock.Now().Raw.Add(max(r.options.Timing.ElectionTimeout, raft.MaxCopyTimeout))
	if task.queueChunk(chunk); chunk.Sequence == 0 {
		// A leader of release 0.5.0 states no size.
		size := cmp.Or(chunk.MemorySize, r.measureCopySize())
		task.first, task.memorySize = raft.SnapshotChunk{Metadata: chunk.Metadata, CopyCount: chunk.CopyCount}, size+size/indexBuildDivisor
	}
	task.metadata, task.responder = chunk.Metadata, responder
}

func (r *Replica) reportBusyJob(responder snapshotResponder) {
	task := r.receiver.current
	if task == nil || !task.isBusy {
		return
	}
	if age := r.options.Clock.Now().Raw.Sub(task.stepStart); age > r.options.Timing.HeartbeatInterval && age < maxBusyDuration {
		responder.sendResponse(raft.BusySequence, false)
	}
}

func (r *Replica) beginReceive(message *raft.Message) {
	r.endReceive()
	r.endSnapshot()
	task := &receiveTask{state: r.newState(), queue: map[uint64]snapshotChunk{}, jobChunkCount: chunksPerJob}
	task.dropTime = r.now.Add(r.options.Timing.ElectionTimeout / dropDelayDivisor)
	task.cleanUp = func() {
		task.file.abortFile()
		task.state.Close()
	}
	r.receiver = snapshotReceiver{term: message.Term, number: message.Snapshot.TransferNumber, current: task}
}

// storeChunks stores the queued chunks, and acknowledges the last.
func (r *Replica) storeChunks(task *receiveTask) {
	metadata, responder := task.metadata, task.responder
	if !r.admitReceive(task) || task.isBusy {
		return
	}
	chunks := task.listNextChunks(task.jobChunkCount * r.options.SnapshotChunkSize)
	if len(chunks) == 0 {
		return
	}
	// No later reading of the limits can interrupt the job that builds the indexes.
	if limit := r.memoryGuard.limit; limit.TotalSize > 0 {
		task.state.LimitIndexGrowth(limit.AvailableSize)
	}
	task.isComplete = includesLastChunk(chunks)
	var restoreErr error
	var knownFiles kv.KnownFiles
	isFirstAlone := task.nextSequence == 0 && len(chunks) == 1
	r.runStep(&task.job, func() (err error) {
		r.options.Runner.RunTasks(2, func(number int) {
			if number == 0 {
				if restoreErr = task.restoreChunks(chunks, r.options.Runner); restoreErr == nil && isFirstAlone {
					knownFiles = task.state.OpenKnownFiles(r.options.Runner)
				}
				return
			}
			for index := 0; index < len(chunks) && err == nil; index++ {
				err = task.file.writeChunk(r.options.Store, metadata, chunks[index].data, false)
			}
		})
		// An invalid chunk ends the transfer, not the node.
		if err == nil && restoreErr == nil && includesLastChunk(chunks) {
			err = task.file.writeChunk(r.options.Store, metadata, nil, true)
		}
		return err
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
			task.allocatedSize, task.knownFiles = task.state.GetMemoryUsage(), knownFiles
			task.jobChunkCount = r.computeJobChunkCount(&task.job, len(chunks))
			responder.sendResponse(task.nextSequence-1, false)
		}
	})
}

func (r *Replica) installSnapshot(task *receiveTask, metadata raft.SnapshotMetadata) {
	if r.isReceiverEpochCurrent() && r.core.InstallSnapshot(metadata, r.receiver.term) {
		r.abandonWrites()
		// The task's clean-up frees the old state, away from the event loop.
		r.state, task.state = task.state, r.state
		r.pinSnapshot(metadata.Index, r.state.RetainSealedSets())
		r.snapshots.newestIndex, r.snapshots.earlierApplyCost = metadata.Index, 0
		r.isStateDropped, r.memoryGuard.hasReportedShortage = false, false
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

// advanceReceiver drops an incomplete transfer whose sender no longer leads or whose index the log has committed, or else
// stores the chunks of this iteration in one job. It returns when it next has to run.
func (r *Replica) advanceReceiver() clock.Instant {
	task := r.receiver.current
	if task == nil || task.isComplete && r.isReceiverEpochCurrent() {
		return clock.Never
	}
	if r.now >= task.deadline || r.receiver.term != r.core.GetTerm() || task.metadata.Index <= r.core.GetStatus().CommitIndex {
		r.endReceive()
		return clock.Never
	}
	r.storeChunks(task)
	return min(task.deadline, task.ticket.GetSubmitTime(r.now))
}
