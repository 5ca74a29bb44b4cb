package replica

import (
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// RefusedPeer is a node whose messages this node drops, because of its history or its settings.
type RefusedPeer struct {
	Peer  raft.NodeID `json:"peer"`
	Cause string      `json:"cause"`
	// lastTime is the arrival of the peer's last message.
	lastTime clock.Instant
}

// GetHistory returns the history that this node states to its peers.
func (r *Replica) GetHistory() raft.History { return r.core.GetHistory() }

// GetHistory returns History, or the zero value if that is nil.
func (s *Status) GetHistory() raft.History {
	if s.History == nil {
		return raft.History{}
	}
	return *s.History
}

// SetForeignOrigin is that of raft.Core.
func (r *Replica) SetForeignOrigin(cause error) { r.core.SetForeignOrigin(cause) }

// ReportLeaderEpoch is that of raft.Core.
func (r *Replica) ReportLeaderEpoch(epoch raft.Epoch) { r.core.ReportLeaderEpoch(epoch) }

// AwaitOrigin is that of raft.Core.
func (r *Replica) AwaitOrigin() { r.core.AwaitOrigin() }

// ConfirmOrigin is that of raft.Core.
func (r *Replica) ConfirmOrigin() { r.core.ConfirmOrigin() }

// admitHistory reports whether message may be handled, and records the cause of a refusal.
func (r *Replica) admitHistory(message *raft.Message) bool {
	isAdmitted, cause := r.admitMessage(message)
	// While it loads, an empty node does not know yet that it may adopt any history.
	if !r.isLoaded || cause == nil && len(r.refusedPeers) == 0 {
		return isAdmitted
	}
	r.refusedPeers = r.listRefusedPeers()
	index := slices.IndexFunc(r.refusedPeers, func(refused RefusedPeer) bool { return refused.Peer == message.From })
	switch {
	case cause == nil && index >= 0:
		r.refusedPeers = slices.Delete(r.refusedPeers, index, index+1)
	case index >= 0:
		r.refusedPeers[index] = RefusedPeer{message.From, cause.Error(), r.now}
	case cause != nil:
		r.options.Logger.Warn("refusing the messages of a peer", "peer", message.From, "cause", cause)
		r.refusedPeers = append(r.refusedPeers, RefusedPeer{message.From, cause.Error(), r.now})
	}
	return isAdmitted
}

// listRefusedPeers returns a copy of the refusals of the last election timeout.
func (r *Replica) listRefusedPeers() []RefusedPeer {
	return slices.DeleteFunc(slices.Clone(r.refusedPeers), func(refused RefusedPeer) bool {
		return r.now.Sub(refused.lastTime) > r.options.Timing.ElectionTimeout
	})
}

// historyNetwork adds the history and the generation to the snapshot messages, which do not pass through the core.
// Every message may disclose a commit or release the lease, so the readers of shared memory learn of those first.
type historyNetwork struct {
	Network
	replica *Replica
}

func (n historyNetwork) Send(message *raft.Message) {
	if message.Type == raft.MessageSnapshot || message.Type == raft.MessageSnapshotResponse {
		message.History, message.Generation = n.replica.GetHistory(), n.replica.GetGeneration(message.From)
	}
	n.replica.publishSharedReads()
	n.Network.Send(message)
}

// deriveHistory identifies a shard without an origin by its init record, which is random and equal
// on all founding members.
func (r *Replica) deriveHistory() {
	var record []byte
	for _, id := range r.options.Store.GetInitRecord() {
		record = append(record, id[:]...)
	}
	if len(record) > 0 {
		r.core.AssignInitRecordHash(raft.ComputeHistoryID(record))
	}
}
