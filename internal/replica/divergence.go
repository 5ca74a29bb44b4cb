package replica

import (
	"maps"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/raft"
)

// hashHistorySize is the number of entries by which a follower may lag and still be compared.
const hashHistorySize = 256

// hashComparer detects replicas whose state differs at one log index. Each response to an append
// carries the follower's applied index and state hash, and the leader looks up its own.
type hashComparer struct {
	// history is indexed by the log index modulo its size.
	history [hashHistorySize]indexedHash
	// differences holds, for each follower whose last comparison failed, the index of the first
	// failure. It is valid in term.
	differences map[raft.NodeID]raft.Index
	term        raft.Term
}

type indexedHash struct {
	index raft.Index
	hash  uint64
}

// Divergence names a follower whose state hash differs from the leader's.
type Divergence struct {
	Peer raft.NodeID `json:"peer"`
	// Index is where the difference was first seen.
	Index raft.Index `json:"index"`
}

func (r *Replica) recordHash(index raft.Index) {
	r.hashes.history[index%hashHistorySize] = indexedHash{index, r.state.GetHash()}
}

func (r *Replica) attachHash(message *raft.Message) {
	if message.Type == raft.MessageAppendResponse {
		message.Applied, message.StateHash = r.core.GetStatus().AppliedIndex, r.state.GetHash()
	}
}

func (r *Replica) compareHash(response *raft.Message) {
	comparer, term := &r.hashes, r.core.GetTerm()
	own := comparer.history[response.Applied%hashHistorySize]
	// The histories of an earlier epoch may differ.
	if !r.core.IsLeader() || response.Term != term || own.index != response.Applied || own.index <= term.GetEpoch().GetMinIndex() {
		return
	}
	if comparer.term != term {
		comparer.term, comparer.differences = term, map[raft.NodeID]raft.Index{}
	}
	_, wasDifferent := comparer.differences[response.From]
	switch isDifferent := own.hash != response.StateHash; {
	case isDifferent && !wasDifferent:
		comparer.differences[response.From] = own.index
		r.options.Logger.Error("the state of a follower differs from the leader's", "peer", response.From, "index", own.index,
			"peer_state_hash", response.StateHash, "state_hash", own.hash)
	case wasDifferent && !isDifferent:
		delete(comparer.differences, response.From)
		r.options.Logger.Info("the state of a follower equals the leader's again", "peer", response.From, "index", own.index)
	}
}

// listDivergences returns the current members that differ from this node, if it leads.
func (r *Replica) listDivergences() (divergences []Divergence) {
	if !r.core.IsLeader() || r.hashes.term != r.core.GetTerm() || len(r.hashes.differences) == 0 {
		return nil
	}
	members, _ := r.core.GetMembership()
	for _, peer := range slices.Sorted(maps.Keys(r.hashes.differences)) {
		if _, isMember := members.FindMember(peer); isMember {
			divergences = append(divergences, Divergence{Peer: peer, Index: r.hashes.differences[peer]})
		}
	}
	return divergences
}
