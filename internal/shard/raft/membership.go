package raft

import (
	"errors"
	"fmt"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

var (
	// ErrInvalidMembership means that a membership change can never be made as requested.
	ErrInvalidMembership = errors.New("invalid membership change")
	// ErrMembershipNotReady means that a membership change may succeed later.
	ErrMembershipNotReady = errors.New("membership change is not possible yet")
)

// GetMembership returns the newest membership in the log, and whether it is committed.
func (c *Core) GetMembership() (membership Membership, isCommitted bool) {
	return c.log.getMembership(), c.log.getMembershipIndex() <= c.log.confirmed
}

// GetMembershipPosition returns the entry or snapshot that holds the newest membership, or zero for Config.Members.
func (c *Core) GetMembershipPosition() Position {
	newest := c.log.memberships.getNewest()
	return Position{Index: newest.index, Term: newest.term}
}

// ChangeMembership appends next, which takes effect at once. It may add and remove learners,
// and either promote one learner or remove one voter other than the leader (L9).
func (c *Core) ChangeMembership(now clock.Reading, next Membership) error {
	c.now = now
	if c.leader == nil {
		return ErrNotLeader
	}
	if err := c.validateMembership(next); err != nil {
		return err
	}
	if err := c.leader.checkMembershipReady(next); err != nil {
		return err
	}
	c.recordFormerVoter(next)
	c.appendEntry(EntryMembership, EncodeMembership(next))
	c.leader.updateFollowers()
	c.leader.updateLease()
	c.leader.heartbeatTime = now.Raw
	c.emitEvent(EventMembershipChanged, None)
	return nil
}

func (c *Core) validateMembership(next Membership) error {
	current := c.log.getMembership()
	if len(next) > MaxMemberCount {
		return fmt.Errorf("%w: %d members exceed the limit of %d", ErrInvalidMembership, len(next), MaxMemberCount)
	}
	if !next.IsVoter(c.config.ID) {
		return fmt.Errorf("%w: node %d leads and must transfer leadership before it is removed", ErrInvalidMembership, c.config.ID)
	}
	changedVoterCount := 0
	for index, member := range next {
		previous, wasMember := current.FindMember(member.ID)
		_, isDuplicate := next[:index].FindMember(member.ID)
		switch {
		case member.ID == None || isDuplicate:
			return fmt.Errorf("%w: node ID %d is zero or repeated", ErrInvalidMembership, member.ID)
		case !wasMember && !member.IsLearner:
			return fmt.Errorf("%w: node %d must join as a learner", ErrInvalidMembership, member.ID)
		case wasMember && !previous.IsLearner && member.IsLearner:
			return fmt.Errorf("%w: voter %d cannot become a learner", ErrInvalidMembership, member.ID)
		case previous.IsLearner && !member.IsLearner:
			changedVoterCount++
		}
	}
	for _, member := range current {
		if !member.IsLearner && !next.IsVoter(member.ID) {
			changedVoterCount++
		}
	}
	if changedVoterCount > 1 {
		return fmt.Errorf("%w: %d voters change, but only one may at a time", ErrInvalidMembership, changedVoterCount)
	}
	return nil
}

func (l *leaderState) checkMembershipReady(next Membership) error {
	if required := max(l.firstIndex, l.log.getMembershipIndex()); l.log.confirmed < required && (!defect.MembersChangeAtCommit || l.log.commit < required) {
		return fmt.Errorf("%w: entry %d is not committed", ErrMembershipNotReady, required)
	}
	if l.transfer.target != None {
		return fmt.Errorf("%w: leadership is moving to node %d", ErrMembershipNotReady, l.transfer.target)
	}
	availableCount := 1
	for _, follower := range l.followers {
		if !next.IsVoter(follower.id) {
			continue
		}
		if follower.isLearner && l.isUpgradeRequired(follower) {
			return fmt.Errorf("%w: node %d cannot become a voter: %w", ErrInvalidMembership, follower.id, follower.featureVersion.CheckSupport(l.log.getRegistry().FeatureVersion))
		}
		isAvailable := l.isCaughtUp(follower)
		if follower.isLearner && (!isAvailable || follower.match < l.log.getMembershipIndex()) {
			return fmt.Errorf("%w: learner %d has not caught up: it has index %d of %d", ErrMembershipNotReady, follower.id, follower.match, l.log.commit)
		}
		if isAvailable {
			availableCount++
		}
	}
	if availableCount < next.CountQuorum() {
		return fmt.Errorf("%w: %d voters would be available, and a quorum needs %d", ErrMembershipNotReady, availableCount, next.CountQuorum())
	}
	return nil
}

// updateFollowers matches the leader's progress records to the newest membership. A removed
// node never receives its own removal: holding it uncommitted, it would refuse to campaign
// while its longer log kept it from voting.
func (l *leaderState) updateFollowers() {
	membership := l.log.getMembership()
	l.followers = slices.DeleteFunc(l.followers, func(follower *progress) bool {
		_, isMember := membership.FindMember(follower.id)
		return !isMember
	})
	for _, member := range membership {
		if follower := l.findProgress(member.ID); follower != nil {
			follower.isLearner = member.IsLearner
		} else if member.ID != l.config.ID {
			l.followers = append(l.followers, new(l.newProgress(member.ID)))
		}
	}
}
