package raft

import (
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// A voter that missed its removal, and one whose volume is rolled back, can be a majority of an old membership. So the
// members keep contacting former voters, and a node that learns of its removal durably stops voting
// (journal/bugs/rollback-across-promotion.md).

// These bound the connection attempts to machines that no longer exist.
const (
	maxFormerVoterCount  = 8
	formerVoterRetention = 30 * 24 * time.Hour
)

// FormerVoter is a voter whose removal a leader appended, or that a new epoch dropped, at RemovalTime. The removal may never have been committed.
type FormerVoter struct {
	Member
	RemovalTime LogTime
}

// EventReleaseOnRemoval means that a leader has learned of its own removal.
const EventReleaseOnRemoval EventKind = "release-on-removal"

// MarkRemoved reports that the removal of this node is committed. A node that has copied that entry
// in its restart check may have committed it as the leader.
func (c *Core) MarkRemoved() {
	if c.leader != nil {
		c.stepDown(None, EventReleaseOnRemoval)
	}
	c.DisableCampaigns()
	c.isRemoved = true
	if c.isLoaded {
		c.storeRemoval()
	}
}

// storeRemoval keeps this directory from voting after a restart. Only a majority without it can end a recovery.
func (c *Core) storeRemoval() {
	c.state.IsRecovering, c.follower.recoveryIndex = true, 0
	c.restart.endCheck()
}

// ListFormerVoters returns the voters that were removed within formerVoterRetention, oldest first.
func (n *localNode) ListFormerVoters() []FormerVoter {
	now := n.log.getEntry(n.log.getLastIndex()).Time
	return slices.DeleteFunc(slices.Clone(n.log.getRegistry().FormerVoters), func(voter FormerVoter) bool {
		return n.log.getMembership().IsVoter(voter.ID) || time.Duration(now-voter.RemovalTime) > formerVoterRetention
	})
}

// recordFormerVoter precedes the entry of next, so every log with a removal has the location of the removed voter.
func (c *Core) recordFormerVoter(next Membership) {
	for _, member := range c.log.getMembership() {
		if !member.IsLearner && !next.IsVoter(member.ID) && member.Location != "" {
			registry, voters := c.log.getRegistry(), append(c.ListFormerVoters(), FormerVoter{member, c.GetLogTime(c.now)})
			registry.FormerVoters = voters[max(0, len(voters)-maxFormerVoterCount):]
			c.leader.appendRegistry(registry)
		}
	}
}

// RecordDroppedMembers adds the nodes that the epoch of snapshot lacks to its former voters, and converts their times to
// snapshot.Time, which must be set. They are those of the log and of reported, which entries that this log lacks may have added.
// Learners count, because such an entry may have promoted them.
func (c *Core) RecordDroppedMembers(snapshot *SnapshotMetadata, reported Membership) {
	voters, offset := c.ListFormerVoters(), snapshot.Time-c.log.getEntry(c.log.getLastIndex()).Time
	for index := range voters {
		voters[index].RemovalTime = max(0, voters[index].RemovalTime+offset)
	}
	for _, member := range slices.Concat(c.log.getMembership(), reported) {
		if _, isKept := snapshot.Membership.FindMember(member.ID); !isKept && member.Location != "" {
			voters = slices.DeleteFunc(voters, func(voter FormerVoter) bool { return voter.ID == member.ID })
			voters = append(voters, FormerVoter{Member{ID: member.ID, Location: member.Location}, snapshot.Time})
		}
	}
	snapshot.Registry.FormerVoters = append([]FormerVoter(nil), voters[max(0, len(voters)-maxFormerVoterCount):]...)
}

// awaitFormerVoters delays the campaign of a node that has just loaded its log, by half an election timeout or until it hears a leader.
// The operator may have undone its epoch's removals, and the former voters are then the only nodes it knows that can report that.
func (e *election) awaitFormerVoters() {
	if e.log.getLastPosition().Term.GetEpoch() > 0 && len(e.ListFormerVoters()) > 0 {
		e.formerVoterDeadline = new(e.now.Raw.Add(e.scaleTimeout(2)))
	}
}

func (e *election) endFormerVoterWait() { e.formerVoterDeadline = nil }

func (e *election) getFormerVoterDeadline() clock.Instant {
	if e.formerVoterDeadline == nil {
		return beginning
	}
	return *e.formerVoterDeadline
}

// IsRemoved reports whether MarkRemoved was called.
func (c *Core) IsRemoved() bool { return c.isRemoved }

// IsPermitted limits a removed node to its own release and probes. Their answers name a committed entry
// that it lacks, which keeps it from voting even if it restarts without knowing of its removal.
func (c *Core) IsPermitted(message *Message) bool {
	if message.From == c.config.ID {
		return !c.isRemoved || message.Type == MessageProbe || message.Type == MessageRelease
	}
	return !c.isRemoved || message.Type == MessageProbeResponse || message.Type == MessageReleaseResponse
}
