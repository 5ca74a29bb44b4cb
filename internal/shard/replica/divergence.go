package replica

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// EventStateDiverged reports a follower whose state hash differs from the leader's.
const EventStateDiverged raft.EventKind = "state-diverged"

// DivergenceCause begins the stored recovery cause of a node whose state differed from the majority's.
const DivergenceCause = "the state has diverged"

// hashComparer detects a state that differs from the majority's (journal/state-comparison.md).
//
// Each response to an append carries the follower's applied index and state hash. A hash that a majority
// of the voters had at one index is agreed, and each append carries the newest such hash. A node discards
// its data only if its own hash at that index is another, so no node is judged by the leader's state alone.
// A leader serves only while its own hash is agreed: after it takes over, and after any follower differs.
type hashComparer struct {
	own hashHistory
	// newest is the last element that was added to own.
	newest indexedHash
	// changeIndex is the last index at which the state may have changed.
	changeIndex raft.Index
	// confirmed is the newest agreed hash that this node had too.
	confirmed indexedHash
	// awaited is an agreed hash whose index this node has yet to apply. A lagging follower keeps it until then.
	awaited indexedHash
	// leader is valid if this node leads leader.term.
	leader leaderHashes
}

type leaderHashes struct {
	term      raft.Term
	followers []*followerHashes
	// requiredIndex is the index that confirmed must reach before the leader serves.
	requiredIndex raft.Index
	// inheritedIndex is changeIndex at the election. Later entries are compared after they are served, as in the whole term.
	inheritedIndex raft.Index
	// hasTakenOver is true once an entry of term is applied.
	hasTakenOver bool
}

type followerHashes struct {
	id      raft.NodeID
	history hashHistory
	// differenceIndex is 0 if the last comparison with the leader succeeded, and otherwise the index of the first failure.
	differenceIndex raft.Index
}

// Divergence names a follower whose state hash differs from the leader's.
type Divergence struct {
	Peer raft.NodeID `json:"peer"`
	// Index is where the difference was first seen.
	Index raft.Index `json:"index"`
}

func (r *Replica) getCurrentHash() indexedHash {
	if r.isStateDropped {
		return r.hashes.newest
	}
	return indexedHash{r.core.GetStatus().AppliedIndex, r.state.GetHash()}
}

// getLeaderHashes returns nil unless this node leads.
func (r *Replica) getLeaderHashes() *leaderHashes {
	if !r.core.IsLeader() {
		return nil
	}
	if term := r.core.GetTerm(); r.hashes.leader.term != term {
		r.refreshHash()
		r.hashes.leader = leaderHashes{term: term, inheritedIndex: r.hashes.changeIndex}
	}
	return &r.hashes.leader
}

// refreshHash restarts the history if anything but an entry has changed the state, such as a snapshot.
func (r *Replica) refreshHash() {
	if comparer, current := &r.hashes, r.getCurrentHash(); current != comparer.newest {
		comparer.own, comparer.newest, comparer.changeIndex, comparer.confirmed = hashHistory{}, current, current.index, indexedHash{}
		comparer.own.addHash(current)
	}
}

// recordHash is called after entry is applied.
func (r *Replica) recordHash(entry *raft.Entry) {
	comparer, current := &r.hashes, r.getCurrentHash()
	if entry.Type == raft.EntryCommands || current.hash != comparer.newest.hash {
		comparer.changeIndex = current.index
	}
	comparer.newest = current
	comparer.own.addHash(current)
	if comparer.awaited.index == current.index {
		r.compareWithAgreed(comparer.awaited)
	}
	leader := r.getLeaderHashes()
	if leader == nil {
		return
	}
	if !leader.hasTakenOver && entry.Term == leader.term {
		// Followers that have applied inheritedIndex confirm it with the responses that commit or confirm entry.
		leader.hasTakenOver, leader.requiredIndex = true, max(leader.requiredIndex, leader.inheritedIndex)
	}
	r.tallyHash(leader, current, true)
}

func (r *Replica) attachHash(message *raft.Message) {
	switch message.Type {
	case raft.MessageAppend:
		message.Append.Applied, message.Append.StateHash = r.hashes.confirmed.index, r.hashes.confirmed.hash
	case raft.MessageAppendResponse:
		current := r.getCurrentHash()
		message.AppendResponse.Applied, message.AppendResponse.StateHash = current.index, current.hash
	}
}

// isComparable is false for an index of an earlier epoch, at which the logs may differ.
func (r *Replica) isComparable(index raft.Index) bool {
	return index != 0 && index >= r.core.GetTerm().GetEpoch().GetMinIndex() && !r.core.IsLogObsolete()
}

// receiveAgreedHash handles the hash in an append.
func (r *Replica) receiveAgreedHash(message *raft.Message) {
	// A state that differs because the log does is no corruption, and must not be discarded.
	if !r.isLoaded || message.Term != r.core.GetTerm() || message.From != r.core.GetLeader() || r.core.HasLogMismatch() {
		return
	}
	r.refreshHash()
	comparer, agreed := &r.hashes, indexedHash{message.Append.Applied, message.Append.StateHash}
	if agreed.index <= comparer.newest.index {
		r.compareWithAgreed(agreed)
	} else if comparer.awaited.index <= comparer.newest.index {
		comparer.awaited = agreed
	}
}

// compareWithAgreed confirms or invalidates this node's state, if it knows its own hash at the index.
func (r *Replica) compareWithAgreed(agreed indexedHash) {
	switch own, found := r.hashes.own.findHash(agreed.index); {
	case !found || !r.isComparable(agreed.index):
	case own != agreed:
		cause := fmt.Errorf("%s: its hash at index %d is %#x, but a majority has %#x", DivergenceCause, own.index, own.hash, agreed.hash)
		r.checkDataFailure(invalidDataError{cause, firstLogIndex})
	case agreed.index > r.hashes.confirmed.index:
		r.hashes.confirmed = agreed
	}
}

// receiveFollowerHash handles the hash in the response to an append.
func (r *Replica) receiveFollowerHash(response *raft.Message) {
	leader := r.getLeaderHashes()
	if leader == nil || response.Term != leader.term || !r.isComparable(response.AppendResponse.Applied) || !r.isMember(response.From) {
		return
	}
	r.refreshHash()
	offset, found := slices.BinarySearchFunc(leader.followers, response.From, func(f *followerHashes, id raft.NodeID) int { return cmp.Compare(f.id, id) })
	if !found {
		leader.followers = slices.Insert(leader.followers, offset, &followerHashes{id: response.From})
	}
	history, reported := &leader.followers[offset].history, indexedHash{response.AppendResponse.Applied, response.AppendResponse.StateHash}
	isNew := !history.containsHash(reported)
	history.addHash(reported)
	r.tallyHash(leader, reported, isNew)
}

// tallyHash draws the conclusions from a hash that was added to the history of the leader or of a follower.
func (r *Replica) tallyHash(leader *leaderHashes, added indexedHash, isNew bool) {
	members, _ := r.core.GetMembership()
	voterCount := 0
	if r.hashes.own.containsHash(added) && members.IsVoter(r.options.ID) {
		voterCount++
	}
	for _, follower := range leader.followers {
		if follower.history.containsHash(added) && r.core.IsFollowerCounted(follower.id) {
			voterCount++
		}
		r.compareFollower(leader, follower, added.index)
	}
	if voterCount >= members.CountQuorum() {
		r.compareWithAgreed(added)
	}
	r.core.SetStateConfirmed(r.isStateConfirmed())
	if isNew && leader.hasTakenOver && !r.isStateConfirmed() {
		// The log takes no writes now, so these rounds bring the members to one index. A deposed leader needs none.
		_, _ = r.core.RequestRound()
	}
}

func (r *Replica) compareFollower(leader *leaderHashes, follower *followerHashes, index raft.Index) {
	own, hasOwn := r.hashes.own.findHash(index)
	reported, hasReported := follower.history.findHash(index)
	switch {
	case !hasOwn || !hasReported:
	case own != reported && follower.differenceIndex == 0:
		follower.differenceIndex, leader.requiredIndex = index, max(leader.requiredIndex, index)
		r.reportEvent(raft.Event{Kind: EventStateDiverged, Term: leader.term, Peer: follower.id})
		r.options.Logger.Error("the state of a follower differs from the leader's", "peer", follower.id, "index", index,
			"peer_state_hash", reported.hash, "state_hash", own.hash)
	case own == reported && follower.differenceIndex != 0 && index >= follower.differenceIndex:
		follower.differenceIndex = 0
		r.options.Logger.Info("the state of a follower equals the leader's again", "peer", follower.id, "index", index)
	}
}

// isStateConfirmed is false if this node leads, and must not serve until a majority has its hash.
func (r *Replica) isStateConfirmed() bool {
	leader := r.getLeaderHashes()
	return leader == nil || r.hashes.confirmed.index >= leader.requiredIndex || defect.UnconfirmedState
}

// isStateDisputed reports whether this leader's state is unconfirmed and differs from a
// follower's. It then sends no snapshot, because that copy would count as a second opinion.
func (r *Replica) isStateDisputed() bool {
	return !r.isStateConfirmed() && len(r.listDivergences()) > 0
}

func (r *Replica) isMember(id raft.NodeID) bool {
	members, _ := r.core.GetMembership()
	_, found := members.FindMember(id)
	return found
}

// listDivergences returns the current members that differ from this node, if it leads.
func (r *Replica) listDivergences() (divergences []Divergence) {
	if leader := r.getLeaderHashes(); leader != nil {
		for _, follower := range leader.followers {
			if follower.differenceIndex != 0 && r.isMember(follower.id) {
				divergences = append(divergences, Divergence{Peer: follower.id, Index: follower.differenceIndex})
			}
		}
	}
	return divergences
}
