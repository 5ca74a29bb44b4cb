package replica

import (
	"errors"
	"io"
	"io/fs"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/clock"
	"github.com/bellhaven-pay/leasekv/internal/raft"
	"github.com/bellhaven-pay/leasekv/internal/storage"
)

// snapshotSender streams the adopted snapshot file to one follower. It keeps one chunk in
// flight, so the follower's disk sets the pace.
type snapshotSender struct {
	job
	reader *storage.SnapshotReader
	// message holds the chunk in flight.
	message raft.Message
	// resendTime is when message is sent again or, if isRejected, when a new transfer may start.
	resendTime clock.Instant
	isRejected bool
}

func (r *Replica) findSender(peer raft.NodeID) *snapshotSender {
	for _, sender := range r.senders {
		if sender.message.To == peer {
			return sender
		}
	}
	return nil
}

// advanceSenders starts, repeats and ends transfers, and returns when it next has to run.
func (r *Replica) advanceSenders() clock.Instant {
	r.senders = slices.DeleteFunc(r.senders, func(sender *snapshotSender) bool {
		// A follower that has installed this snapshot may already need a newer one.
		isObsolete := sender.message.Term != r.core.GetTerm() || !r.core.NeedsSnapshot(sender.message.To) ||
			r.core.HasPeerSynced(sender.message.To, sender.message.Snapshot.Index) || sender.isRejected && r.now >= sender.resendTime
		if isObsolete {
			r.endJob(&sender.job)
		}
		return isObsolete
	})
	if !r.core.IsLeader() {
		return clock.Never
	}
	membership, _ := r.core.GetMembership()
	for _, member := range membership {
		if r.core.NeedsSnapshot(member.ID) && r.findSender(member.ID) == nil {
			r.startSender(member.ID)
		}
	}
	r.core.ReportSnapshotJob(r.findOldestJobStart())
	deadline := clock.Never
	for _, sender := range r.senders {
		if sender.isBusy {
			continue
		}
		if r.now >= sender.resendTime {
			r.options.Network.Send(&sender.message)
			sender.resendTime = r.now.Add(2 * r.options.Timing.HeartbeatInterval)
		}
		deadline = min(deadline, sender.resendTime)
	}
	return deadline
}

// findOldestJobStart returns the start of the oldest disk job that delays a transfer, or clock.Never.
func (r *Replica) findOldestJobStart() clock.Instant {
	start := clock.Never
	if task := r.snapshots.current; task != nil && task.isBusy && r.snapshots.isRequested {
		start = task.stepStart
	}
	for _, sender := range r.senders {
		if sender.isBusy {
			start = min(start, sender.stepStart)
		}
	}
	return start
}

func (r *Replica) startSender(peer raft.NodeID) {
	index := r.snapshots.adoptedIndex
	if index < r.core.GetLogBase() {
		r.snapshots.isRequested = true
		return
	}
	r.transferCount++
	sender := &snapshotSender{message: raft.Message{
		Type: raft.MessageSnapshot, From: r.options.ID, To: peer, Term: r.core.GetTerm(), Nonce: r.transferCount,
		Snapshot: raft.SnapshotMetadata{Position: raft.Position{Index: index}},
	}}
	sender.cleanUp = func() {
		if sender.reader != nil {
			_ = sender.reader.Close()
		}
	}
	r.senders = append(r.senders, sender)
	r.readNextChunk(sender)
}

func (r *Replica) readNextChunk(sender *snapshotSender) {
	index, chunk := sender.message.Snapshot.Index, sender.message.Chunk
	r.runStep(&sender.job, func() (err error) {
		if sender.reader == nil {
			if sender.reader, err = r.options.Store.OpenSnapshot(index); err != nil {
				return err
			}
		}
		chunk, err = sender.reader.ReadChunk(chunk)
		return err
	}, func(err error) {
		sender.resendTime = beginning
		switch {
		case errors.Is(err, fs.ErrNotExist) && index < r.snapshots.newestIndex:
			sender.isRejected = true
		case errors.Is(err, io.EOF):
			sender.message.Snapshot, sender.message.Chunk, sender.message.IsLast = sender.reader.GetMetadata(), nil, true
		case !r.checkFailure(err):
			sender.message.Snapshot, sender.message.Chunk = sender.reader.GetMetadata(), chunk
		}
	})
}

// receiveSnapshotResponse moves on to the next chunk. The last one gets no response: the
// transfer ends when the follower acknowledges an append.
func (r *Replica) receiveSnapshotResponse(response *raft.Message) {
	sender := r.findSender(response.From)
	if sender == nil || sender.isBusy || sender.isRejected || response.Term != sender.message.Term ||
		response.Nonce != sender.message.Nonce || response.Sequence != sender.message.Sequence {
		return
	}
	if sender.isRejected = response.IsRejected; !sender.isRejected && !sender.message.IsLast {
		sender.message.Sequence++
		r.readNextChunk(sender)
	}
}

// beginning precedes every clock reading.
const beginning = -clock.Never
