package raft

import (
	"cmp"
	"slices"
	"time"
)

// Role is the part that a node plays in its term.
type Role = string

// The roles.
const (
	RoleLoading   Role = "loading"
	RoleFollower  Role = "follower"
	RoleCandidate Role = "candidate"
	RoleLeader    Role = "leader"
)

// Status is a summary of a Core that is cheap to obtain.
type Status struct {
	Role                                 Role
	Term                                 Term
	IsRecovering                         bool
	LastIndex, CommitIndex, AppliedIndex Index
	// KnownCommit is that of the HardState while the log is older, and otherwise zero.
	KnownCommit Position
	// IsLagging is true on a follower that its leader last reported as lagging, whose log the leader's does not continue,
	// or whose heartbeat is overdue.
	IsLagging bool
}

// PeerStatus is a leader's view of one follower.
type PeerStatus struct {
	ID           NodeID `json:"id"`
	MatchIndex   Index  `json:"match_index"`
	IsLearner    bool   `json:"is_learner"`
	IsRecovering bool   `json:"is_recovering"`
	IsResponsive bool   `json:"is_responsive"`
	// IsLagging is true unless the follower is known to have acknowledged what was committed or sent 1.5 s ago.
	IsLagging bool `json:"is_lagging"`
	// IsFailedForMemory is true if the follower is out of memory, while a majority of the voters has memory.
	IsFailedForMemory bool `json:"is_failed_for_memory,omitempty"`
	// FeatureVersion is the highest that the follower has reported to support.
	FeatureVersion FeatureVersion `json:"feature_version"`
	// Generation is that of the only directory of the follower that counts.
	Generation Generation `json:"generation,omitzero"`
	// ClockDrift is the measured rate of the follower's clock relative to the leader's, minus 1.
	ClockDrift float64 `json:"clock_drift"`
	// RoundTrip is that of the last acknowledged round, which includes a sync if it carried entries.
	RoundTrip time.Duration `json:"round_trip_ns"`
}

// GetStatus returns the current status.
func (c *Core) GetStatus() Status {
	role := RoleFollower
	switch {
	case !c.isLoaded:
		role = RoleLoading
	case c.leader != nil:
		role = RoleLeader
	case c.election.hasCandidacy():
		role = RoleCandidate
	}
	var knownCommit Position
	if c.log.getLastPosition().IsBefore(c.state.KnownCommit) {
		knownCommit = c.state.KnownCommit
	}
	return Status{
		Role: role, Term: c.state.Term, IsRecovering: c.state.IsRecovering,
		LastIndex: c.log.getLastIndex(), CommitIndex: c.log.commit, AppliedIndex: c.log.applied, KnownCommit: knownCommit,
		IsLagging: c.follower.isLagging || c.follower.hasHint || c.follower.leader != None && c.outage.isHeartbeatOverdue(),
	}
}

// GetTerm returns the current term.
func (c *Core) GetTerm() Term { return c.state.Term }

// IsLeader reports whether this node leads its current term.
func (c *Core) IsLeader() bool { return c.leader != nil }

// GetSyncedIndex returns the last index on this node's stable storage.
func (c *Core) GetSyncedIndex() Index { return c.log.stable }

// GetUnsyncedSize returns the size of the entries that are not on this node's stable storage.
func (n *localNode) GetUnsyncedSize() int {
	return n.log.measureSize(n.log.stable, n.log.getLastIndex())
}

// GetPeers returns the followers of a leader, ordered by ID.
func (c *Core) GetPeers() []PeerStatus {
	if c.leader == nil {
		return nil
	}
	var peers []PeerStatus
	for _, follower := range c.leader.followers {
		peers = append(peers, c.leader.describePeer(follower))
	}
	slices.SortFunc(peers, func(a, b PeerStatus) int { return cmp.Compare(a.ID, b.ID) })
	return peers
}

func (l *leaderState) describePeer(follower *progress) PeerStatus {
	return PeerStatus{
		ID: follower.id, MatchIndex: follower.match, IsLearner: follower.isLearner, FeatureVersion: follower.featureVersion, IsRecovering: follower.isRecovering,
		IsResponsive: l.isResponsive(follower), IsLagging: l.isLagging(follower) || l.isStalled(follower), ClockDrift: follower.drift.drift, Generation: l.GetGeneration(follower.id),
		RoundTrip: follower.roundTrip, IsFailedForMemory: l.isFailedForMemory(follower),
	}
}
