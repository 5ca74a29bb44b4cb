package sim

import (
	"strconv"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// CheckConfirmation fails in a state from which a suitable partition would produce a stale read without a
// leader. Like CheckLeaseOverlap, it does not wait for that read.
const CheckConfirmation Check = "confirmation"

// confirmationChecker records which nodes know of each commit.
type confirmationChecker struct {
	// commitAcks holds, by node ID, the highest index that was both synced and known to be committed.
	commitAcks [maxNodeCount + 1]raft.Index
	// members is from the last applied membership entry.
	members raft.Membership
	// raiseIndex, unless 0, is an index of this epoch from which raft.FeatureVersionConfirmedCommits applies.
	raiseIndex raft.Index
}

// unaffectedKeys lists existing keys that, according to a leader, no entry up to commitIndex affects.
type unaffectedKeys struct {
	commitIndex raft.Index
	keys        [][]byte
	balances    []coveredBalance
}

// checkCommitReport observes a message that n sends.
func (c *cluster) checkCommitReport(n *node, message *raft.Message) {
	var acknowledged raft.Index
	switch message.Type {
	case raft.MessageAppend:
		acknowledged = max(message.Append.LeaderAck.Index, message.Append.Confirmed)
	case raft.MessageAppendResponse:
		acknowledged = message.AppendResponse.CommitAck
	case raft.MessageQuery, raft.MessageQueryResponse:
		acknowledged = max(message.Report.CommitAck, message.Report.LeaderAck.Index, message.Report.Confirmed)
	}
	if acknowledged > c.confirmation.commitAcks[n.id] {
		c.recordCommitAck(n)
	}
	if message.Type == raft.MessageQueryResponse && message.Report.Committed.Term > message.Term {
		c.reportViolation(CheckConfirmation, "%v is in term %d, whose leader may overwrite its committed entry %+v", n, message.Term, message.Report.Committed)
	}
}

func (c *cluster) recordCommitAck(n *node) {
	if commitAck := &c.confirmation.commitAcks[n.id]; !n.isForeign {
		*commitAck = max(*commitAck, min(n.process.replica.GetStatus().CommitIndex, n.process.replica.GetSyncedIndex()))
	}
}

// checkConfirmation runs when n is the first node to apply entry.
func (c *cluster) checkConfirmation(n *node, entry *raft.Entry) {
	state, status := &c.confirmation, n.process.replica.GetStatus()
	if len(c.committed) > 0 && state.raiseIndex < c.committed[0].Index {
		state.raiseIndex = 0
	}
	c.requireConfirmation(n, entry.Index, "applies")
	if state.raiseIndex == 0 && status.FeatureVersion >= raft.FeatureVersionConfirmedCommits {
		state.raiseIndex = status.CommitIndex
	}
	if entry.Type == raft.EntryMembership {
		state.members, _ = raft.DecodeMembership(entry.Data) // n has decoded it.
	}
}

// requireConfirmation verifies that every majority includes a voter that knew of the commit of index.
func (c *cluster) requireConfirmation(n *node, index raft.Index, action string) {
	state := &c.confirmation
	if state.raiseIndex == 0 || index <= state.raiseIndex {
		return
	}
	c.recordCommitAck(n)
	var uninformed []raft.NodeID
	for _, member := range state.members {
		if !member.IsLearner && state.commitAcks[member.ID] < index {
			uninformed = append(uninformed, member.ID)
		}
	}
	if len(uninformed) >= state.members.CountQuorum() {
		c.reportViolation(CheckConfirmation, "%v %s index %d, whose commit the majority %v has not acknowledged", n, action, index, uninformed)
	}
}

// recordUnaffectedKeys notes which of the keys that may expire the lease of p covers.
func (p *process) recordUnaffectedKeys() {
	if !p.replica.HasPendingEntries() {
		return
	}
	p.unaffected = unaffectedKeys{commitIndex: p.replica.GetStatus().CommitIndex, balances: p.listUnaffectedBalances()}
	for number := range fillerCount {
		key := []byte(fillerPrefix + strconv.Itoa(number))
		if _, exists := p.replica.GetState().GetValue(key); exists && !p.replica.IsKeyPending(key) {
			p.unaffected.keys = append(p.unaffected.keys, key)
		}
	}
}

// checkUnaffectedKeys runs after n has applied index.
func (c *cluster) checkUnaffectedKeys(n *node, index raft.Index) {
	if index > n.process.unaffected.commitIndex {
		return
	}
	c.checkUnaffectedBalances(n, index)
	state := n.process.replica.GetState()
	for _, key := range n.process.unaffected.keys {
		// A lookup is void once the state has detected an injected bit flip.
		if _, exists := state.GetValue(key); !exists && (n != c.corrupted || state.CheckIntegrity() == nil) {
			c.reportViolation(CheckConfirmation, "the lease of %v covered %q although the committed index %d expires it", n, key, index)
		}
	}
}
