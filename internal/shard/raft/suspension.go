package raft

import (
	"fmt"
	"maps"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// A node is suspended while it has evidence that its directory is not the shard's current one, although
// no leader has replaced it. It keeps its data, but does not lead, follow, vote or answer reads. So a majority
// on such directories serves nothing until the operator has chosen.

// EventSuspended reports the start of a suspension, and EventReleaseOnSuspension the end of a leadership by it.
const (
	EventSuspended           EventKind = "suspended"
	EventReleaseOnSuspension EventKind = "release-on-suspension"
)

type suspension struct {
	// laterEpochs holds the epochs of the members whose logs do not continue this node's. An element outlasts
	// the member's silence, because that does not take back the writes of its epoch.
	laterEpochs map[NodeID]Epoch
	// leaderEpoch is the highest argument of ReportLeaderEpoch.
	leaderEpoch Epoch
	// originCause is that of SetForeignOrigin.
	originCause error
	// originDeadline, unless nil, ends the wait of AwaitOrigin.
	originDeadline *clock.Instant
}

func (n *localNode) isSuspended() bool {
	state := &n.directory.suspension
	return len(state.laterEpochs) > 0 || state.originCause != nil || state.leaderEpoch > n.state.Term.GetEpoch()
}

// CheckSuspension returns ErrForeignHistory while this node is suspended.
func (c *Core) CheckSuspension() error {
	state := &c.directory.suspension
	if len(state.laterEpochs) == 0 {
		if epoch := c.state.Term.GetEpoch(); state.leaderEpoch > epoch {
			return DescribeLaterLeaderEpoch(state.leaderEpoch, epoch)
		}
		return state.originCause
	}
	peer := slices.Min(slices.Collect(maps.Keys(state.laterEpochs)))
	return fmt.Errorf("%w: node %d holds epoch %d, which does not continue this node's epoch %d: start the nodes whose data you give up on empty directories",
		ErrForeignHistory, peer, state.laterEpochs[peer], c.state.Term.GetEpoch())
}

// DescribeLaterLeaderEpoch returns the ErrForeignHistory of a node in epoch whose shard has had a leader in leaderEpoch.
func DescribeLaterLeaderEpoch(leaderEpoch, epoch Epoch) error {
	return fmt.Errorf("%w: the shard has had a leader in epoch %d, but this node is in epoch %d: "+
		"start the members on their current directories, or give up the later epoch with leasekv recover", ErrForeignHistory, leaderEpoch, epoch)
}

// SetForeignOrigin suspends this node if cause is not nil, because its machine or the rest of the cluster has another history.
func (c *Core) SetForeignOrigin(cause error) {
	wasSuspended := c.isSuspended()
	c.directory.suspension.originCause = cause
	c.beginSuspension(None, wasSuspended)
}

// ReportLeaderEpoch suspends this node until it reaches epoch, in which its shard has elected a leader.
// It is ignored without an origin, because that leader may then belong to another init.
func (c *Core) ReportLeaderEpoch(epoch Epoch) {
	if c.state.Term == 0 || c.state.History.Origin == 0 {
		return
	}
	wasSuspended := c.isSuspended()
	c.directory.suspension.leaderEpoch = max(c.directory.suspension.leaderEpoch, epoch)
	c.beginSuspension(None, wasSuspended)
}

// AwaitOrigin delays the campaign of a node that has started with data until ConfirmOrigin, for at most half an
// election timeout. A shard on foreign directories would otherwise serve before it has heard the others.
func (c *Core) AwaitOrigin() {
	if c.state.Term > 0 {
		c.directory.suspension.originDeadline = new(c.now.Raw.Add(c.scaleTimeout(2)))
	}
}

// ConfirmOrigin reports that a node of another shard has this node's origin.
func (c *Core) ConfirmOrigin() { c.directory.suspension.originDeadline = nil }

func (n *localNode) getOriginDeadline() clock.Instant {
	if deadline := n.directory.suspension.originDeadline; deadline != nil {
		return *deadline
	}
	return beginning
}

func (c *Core) recordLaterEpoch(peer NodeID, epoch Epoch) {
	state, wasSuspended := &c.directory.suspension, c.isSuspended()
	if state.laterEpochs == nil {
		state.laterEpochs = map[NodeID]Epoch{}
	}
	state.laterEpochs[peer] = epoch
	c.beginSuspension(peer, wasSuspended)
}

// beginSuspension is called after a cause is stored, because the handler of EventSuspended logs that cause.
func (c *Core) beginSuspension(peer NodeID, wasSuspended bool) {
	if wasSuspended || !c.isSuspended() {
		return
	}
	if c.leader != nil {
		c.stepDown(None, EventReleaseOnSuspension)
	}
	c.follower = followerState{}
	c.election.cancelCampaign()
	c.emitEvent(EventSuspended, peer)
}
