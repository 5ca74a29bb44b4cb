package replica

import (
	"github.com/bellhaven-pay/leasekv/internal/clock"
	"github.com/bellhaven-pay/leasekv/internal/kv"
	"github.com/bellhaven-pay/leasekv/internal/raft"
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
	state        *kv.State
	file         snapshotFile
	nextSequence uint64
	deadline     clock.Instant
}

func (r *Replica) receiveSnapshotChunk(message *raft.Message) {
	if !r.isLoaded || message.Term != r.core.GetTerm() || message.From != r.core.GetLeader() {
		return
	}
	receiver := &r.receiver
	isNew := message.Term > receiver.term || message.Nonce > receiver.number
	if isNew && message.Sequence == 0 && message.Snapshot.Index > r.core.GetStatus().CommitIndex {
		r.beginReceive(message)
	}
	response := raft.Message{
		Type: raft.MessageSnapshotResponse, From: r.options.ID, To: message.From, Term: message.Term,
		Nonce: message.Nonce, Sequence: message.Sequence,
	}
	task := receiver.current
	response.IsRejected = task == nil || message.Term != receiver.term || message.Nonce != receiver.number || message.Sequence > task.nextSequence
	if response.IsRejected || message.Sequence < task.nextSequence {
		r.options.Network.Send(&response)
		return
	}
	task.deadline = r.options.Clock.Now().Raw.Add(r.options.Timing.ElectionTimeout)
	if !task.isBusy {
		r.storeChunk(task, message, response)
	}
}

func (r *Replica) beginReceive(message *raft.Message) {
	r.endReceive()
	r.endSnapshot()
	task := &receiveTask{state: r.newState()}
	task.cleanUp = func() {
		task.file.abortFile()
		task.state.Close()
	}
	r.receiver = snapshotReceiver{term: message.Term, number: message.Nonce, current: task}
}

func (r *Replica) storeChunk(task *receiveTask, message *raft.Message, response raft.Message) {
	metadata, chunk, isLast := message.Snapshot, message.Chunk, message.IsLast
	var restoreErr error
	r.runStep(&task.job, func() error {
		if restoreErr = task.state.RestoreChunk(chunk); restoreErr == nil && isLast {
			restoreErr = task.state.CheckRestored()
		}
		if restoreErr != nil {
			return nil //nolint:nilerr // An invalid chunk ends the transfer, not the node.
		}
		return task.file.writeChunk(r.options.Store, metadata, chunk, isLast)
	}, func(err error) {
		switch {
		case r.checkFailure(err):
		case restoreErr != nil:
			r.options.Logger.Warn("snapshot from the leader is invalid", "index", metadata.Index, "error", restoreErr)
			r.endReceive()
		case isLast:
			r.installSnapshot(task, metadata)
		default:
			task.nextSequence++
			r.options.Network.Send(&response)
		}
	})
}

func (r *Replica) installSnapshot(task *receiveTask, metadata raft.SnapshotMetadata) {
	if r.core.InstallSnapshot(metadata) {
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

// advanceReceiver drops a transfer whose sender no longer leads, and returns when it next has to run.
func (r *Replica) advanceReceiver() clock.Instant {
	task := r.receiver.current
	if task == nil {
		return clock.Never
	}
	if r.now >= task.deadline || r.receiver.term != r.core.GetTerm() {
		r.endReceive()
		return clock.Never
	}
	return task.deadline
}
