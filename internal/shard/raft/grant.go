package raft

// Under a grant, the machine service stores and acknowledges entries for a follower, and sends entries and counts
// acknowledgements for a leader, while the node sleeps (journal/machine-service.md).

// GrantID is random, and never 0. A follower's ID is a capability: only the leader that it is sent to can use it.
type GrantID uint64

// MaxDelegatedSize bounds the entries of one Submission. Larger ones would delay the machine's other shards.
const MaxDelegatedSize = 48 << 10

// IsDelegable reports whether a service may store and commit e. Such an entry changes only the state machine.
func (e *Entry) IsDelegable() bool {
	return (e.Type == EntryCommands || e.Type == EntryEmpty && len(e.Data) == 0) && entryOverhead+len(e.Data) <= MaxDelegatedSize
}

// Submission asks the service to store Entries, unless it has them, and to send them to Targets.
type Submission struct {
	Entries           []Entry
	Commit, Confirmed Index
	// The remaining fields are a leader's. Quorum is the size of a majority, toward which the leader and each target count.
	Quorum  int
	Targets []Target
	// Round, unless 0, is a round that reads wait for.
	Round Round
}

// Target is the grant of a follower.
type Target struct {
	// Slot is the follower's index in the membership, which is constant under the leader's grant.
	Slot  int
	Node  NodeID
	Grant GrantID
}

// ServiceProgress is what the services of a follower have answered under one grant of the leader.
type ServiceProgress struct {
	Match, CommitAck Index
	Round            Round
	RefusalCount     uint64
}

// GetDelegatedRange returns the grant, if any, whose service may commit this leader's entries up to lastIndex.
func (c *Core) GetDelegatedRange() (id GrantID, lastIndex Index) { return 0, c.log.getLastIndex() }
