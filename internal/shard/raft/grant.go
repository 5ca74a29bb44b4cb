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
	Round  Round
	Permit Permit
	// IsRenewal is true if only Permit is set.
	IsRenewal bool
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

// Grant is what the core needs of the node's open grant, if there is one. Storage opens grants, and may close them at any time.
type Grant interface {
	// TakeProgress returns what the service has published since the last call, also under a grant that has closed
	// meanwhile. The result is valid until the next call.
	TakeProgress() *GrantProgress
	// GetCommit returns the GrantProgress.Commit of the next TakeProgress.
	GetCommit() Index
	// CloseGrant never waits. The service vouches for nothing that the next TakeProgress lacks.
	CloseGrant()
	// SubmitEntries copies submission, and reports whether the grant had space for it.
	SubmitEntries(submission *Submission) bool
	// SetWakeMode replaces the mode, which is WakeOnProgress in a new grant.
	SetWakeMode(mode WakeMode)

	// TakeSequenced returns the entries that the service has appended since the last call, also under a grant that has
	// closed meanwhile. They cover the last TakeProgress and GetCommit. The result is valid until the next call of a method.
	TakeSequenced() []Entry
	// RevokePermit never waits. Under the earlier permits, the service appends nothing that the next TakeSequenced lacks.
	RevokePermit()
	// PublishResults passes a sequence of grant.Result to the service of the open grant, if any.
	PublishResults(results []byte)
}

// GrantProgress is the result of Grant.TakeProgress.
type GrantProgress struct {
	// ID is that of the open grant, or 0. The grant continues the synced log after Start, in that term.
	ID    GrantID
	Start Position
	// Entries are synced.
	Entries           []Entry
	Commit, LeaderAck Index
	// Followers is indexed by Target.Slot.
	Followers []ServiceProgress
}

// GetDelegatedRange returns the grant, if any, whose service may commit this leader's entries up to lastIndex.
func (c *Core) GetDelegatedRange() (id GrantID, lastIndex Index) {
	if c.leader == nil {
		return 0, 0
	}
	return c.delegation.id, c.log.getLastIndex()
}

// WakeMode selects the events for which the service wakes a leader.
type WakeMode uint8

const (
	// WakeOnProgress selects every sequenced entry, sync and answer.
	WakeOnProgress WakeMode = iota
	// WakeOnConfirmation selects confirmations, confirmed rounds and refusals.
	WakeOnConfirmation
	// WakeOnOwnSync adds the sync of each entry that the leader knows of, so that it can time its disk.
	WakeOnOwnSync
)

// IsCommitDelegated reports whether this node leads, and a new entry would need neither a follower's process nor a sync of its own.
func (c *Core) IsCommitDelegated() bool { return c.delegation.routing.hasQuorum }
