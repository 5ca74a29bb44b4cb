package identity

import (
	"fmt"
	"maps"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// Peer is a node with the incarnation that it has stated.
type Peer struct {
	Shard       int
	Machine     string
	Incarnation raft.HistoryID
	// MayBePerShard is true if release 0.2.0 may have given Incarnation to this shard alone, in a restore or recover.
	MayBePerShard bool
}

// NewPeer returns a node of shard on machine that has stated history.
func NewPeer(shard int, machine string, history raft.History) Peer {
	return Peer{shard, machine, history.Origin, history.EpochID != 0 || history.Origin == 0}
}

// PeerEvidence holds what each peer has stated on its last connection. It outlasts that connection, or a partition would
// let a foreign directory serve. It exposes such a directory after contact, if the machine's own records are lost too.
type PeerEvidence struct {
	Peers map[raft.NodeID]Peer
	// Reports holds the history of this shard as each of Peers knows it. Only a cluster without an incarnation uses it.
	Reports map[raft.NodeID]History
}

// NewPeerEvidence returns the evidence of a node that has heard no peer.
func NewPeerEvidence() PeerEvidence {
	return PeerEvidence{map[raft.NodeID]Peer{}, map[raft.NodeID]History{}}
}

// ForgetPeer discards the statements of the node id.
func (e PeerEvidence) ForgetPeer(id raft.NodeID) {
	delete(e.Peers, id)
	delete(e.Reports, id)
}

// CheckHistory returns raft.ErrForeignHistory if the peers contradict own, the history of self, whose shard has quorum.
func (e PeerEvidence) CheckHistory(own History, self Peer, quorum int) error {
	if err := e.checkIncarnations(self, quorum); err != nil || own.Incarnation != 0 {
		return err
	}
	return e.checkReports(own, self, quorum)
}

// isInMinority reports whether no other shard agrees with self, and either two shards or most of the known nodes
// contradict it. A node has few peers in other shards, which may all be on machines with the wrong directories.
// So those machines must include its own, or be at least quorum and more than the ones that agree.
func isInMinority(self Peer, agreeing, contradicting []Peer, quorum int) bool {
	if slices.ContainsFunc(agreeing, func(peer Peer) bool { return peer.Shard != self.Shard }) {
		return false
	}
	// The nodes of a shard are on different machines.
	agreeingCount, otherShards, otherMachines := 1+len(agreeing), map[int]bool{}, map[string]bool{}
	for _, peer := range contradicting {
		otherShards[peer.Shard], otherMachines[peer.Machine] = true, true
	}
	delete(otherShards, self.Shard)
	hasEnoughNodes := len(otherShards) > 1 || len(otherShards) == 1 && len(contradicting) > agreeingCount
	hasEnoughMachines := len(otherMachines) > 1 && (otherMachines[self.Machine] || len(otherMachines) >= max(quorum, agreeingCount+1))
	return hasEnoughNodes && hasEnoughMachines
}

func (e PeerEvidence) checkIncarnations(self Peer, quorum int) error {
	var agreeing, contradicting []Peer
	for _, peer := range e.Peers {
		switch {
		case peer.Incarnation == self.Incarnation:
			agreeing = append(agreeing, peer)
		case (peer.MayBePerShard || self.MayBePerShard) && !e.hasMember(self.Shard, func(id raft.NodeID) bool { return e.Peers[id].Incarnation == peer.Incarnation }):
			// Nothing shows that this shard has ever had that incarnation.
		default:
			contradicting = append(contradicting, peer)
		}
	}
	if !isInMinority(self, agreeing, contradicting, quorum) {
		return nil
	}
	return fmt.Errorf("%w: the other shards do not have the incarnation %v, so the data is from another init or restore: "+
		"start the node on its own directory or an empty one", raft.ErrForeignHistory, self.Incarnation)
}

// checkReports fails if a peer knows a later epoch of the init record of own, which no foreign node could, or if self is in the minority.
func (e PeerEvidence) checkReports(own History, self Peer, quorum int) error {
	var agreeing, contradicting []Peer
	for id, history := range e.Reports {
		hasInitRecord := func(id raft.NodeID) bool {
			return e.Reports[id].IsKnown && e.Reports[id].InitRecordHash == history.InitRecordHash
		}
		switch peer := e.Peers[id]; {
		case !history.IsKnown:
		case !history.ContradictsHistory(own):
			agreeing = append(agreeing, peer)
		case history.InitRecordHash == own.InitRecordHash && own.InitRecordHash != 0:
			return raft.DescribeLaterLeaderEpoch(history.Epoch, own.Epoch)
		case history.Epoch >= own.Epoch || e.hasMember(self.Shard, hasInitRecord):
			// Otherwise the operator may have chosen this data since, with a recover.
			contradicting = append(contradicting, peer)
		}
	}
	if !isInMinority(self, agreeing, contradicting, quorum) {
		return nil
	}
	return fmt.Errorf("%w: the other shards know this one with another init record than %v or a later epoch than %d, so the data is from another init or restore: "+
		"start the node on its own directory or an empty one", raft.ErrForeignHistory, own.InitRecordHash, own.Epoch)
}

func (e PeerEvidence) hasMember(shard int, isMatch func(raft.NodeID) bool) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(e.Peers)), func(id raft.NodeID) bool { return e.Peers[id].Shard == shard && isMatch(id) })
}
