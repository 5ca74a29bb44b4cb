package raft

import (
	"errors"
	"fmt"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// ErrNoTransferTarget means that no voter, or not the requested one, is able to take over.
var ErrNoTransferTarget = errors.New("no eligible transfer target")

// TransferOptions are the conditions under which a transfer releases. Package leadership chooses them.
type TransferOptions struct {
	// MaxProbeAge is the time within which a majority must sync the disk probe.
	MaxProbeAge time.Duration
	// ProbeExemptions lists the followers that count as having synced the probe.
	ProbeExemptions []NodeID
	// DrainTimeout is the longest time for which the transfer blocks writes.
	DrainTimeout time.Duration
	// ReleasesOnTimeout then releases without a successor, instead of abandoning the transfer.
	ReleasesOnTimeout bool
	// SkipsCommit leaves the commit of the last entries to the target.
	SkipsCommit bool
	// SkipsPreparation drains at once, because the caller knows that the target can win an election.
	SkipsPreparation bool
	// SkipsAcknowledgement sends the release directly behind the last entries. If they are lost, the
	// target cannot win, and the shard has no leader for the backoff of an election.
	SkipsAcknowledgement bool
}

// transfer is a handover of leadership that has not released yet, and so can still be abandoned.
// The target first syncs and nearly applies the log up to catchUpIndex, and acknowledges firstRound, which proves that it
// still runs, and passes a check of electability.go, while a majority syncs probe. Then the leader
// drains: it takes no new writes until the target has its whole log. It serves reads throughout.
type transfer struct {
	target            NodeID
	options           TransferOptions
	catchUpIndex      Index
	firstRound        Round
	probe             diskProbe
	isTargetElectable bool
	isDraining        bool
	deadline          clock.Instant
}

// StartTransfer starts a handover to target. SetTransferOptions must precede the next AdvanceTimers.
func (c *Core) StartTransfer(now clock.Reading, target NodeID) error {
	if c.leader == nil {
		return ErrNotLeader
	}
	follower := c.leader.findProgress(target)
	if follower == nil || !follower.isCounted() {
		return fmt.Errorf("%w: target %d must be another voter that is not recovering", ErrNoTransferTarget, target)
	}
	state := &c.leader.transfer
	// A repeated request must not discard the progress of a slow transfer.
	if state.target != target {
		follower.needsHeartbeat = true
		*state = transfer{target: target, catchUpIndex: c.log.commit, firstRound: c.leader.round + 1}
	}
	if !state.isDraining {
		state.deadline = now.Raw.Add(c.config.Timing.ElectionTimeout)
	}
	return nil
}

// SetTransferOptions replaces the options of the transfer in progress. The node must lead.
func (c *Core) SetTransferOptions(options TransferOptions) { c.leader.transfer.options = options }

// AbandonTransfer ends the transfer in progress. The node must lead.
func (c *Core) AbandonTransfer() {
	c.emitEvent(EventTransferAbandoned, c.leader.transfer.target)
	c.leader.transfer = transfer{}
}

// ReleaseLeadership steps down at once, and emits cause. The node must lead. successor may be None.
func (c *Core) ReleaseLeadership(successor NodeID, cause EventKind) { c.stepDown(successor, cause) }

// GetTransferTarget returns None unless this node leads and has begun a handover.
func (c *Core) GetTransferTarget() NodeID {
	if c.leader == nil {
		return None
	}
	return c.leader.transfer.target
}

// advanceTransfer runs at least once per heartbeat interval, which is precise enough for its timeouts.
func (c *Core) advanceTransfer() {
	state := &c.leader.transfer
	if state.target == None {
		return
	}
	if state.isDraining && state.options.ReleasesOnTimeout && c.now.Raw >= state.deadline {
		c.stepDown(None, EventReleaseForTransfer)
		c.election.postponeCampaign()
		return
	}
	target := c.leader.findProgress(state.target)
	if target == nil || !target.isCounted() || c.now.Raw >= state.deadline {
		c.AbandonTransfer()
		return
	}
	if !state.isDraining {
		// A leader that cannot serve has nothing to lose.
		state.isTargetElectable = state.isTargetElectable || c.leader.isElectable(target) || !c.isStateCurrent()
		hasApplied := !c.leader.hasApplyBacklog(target) || target.applied >= state.catchUpIndex || !c.isStateCurrent()
		isPrepared := state.options.SkipsPreparation ||
			target.match >= state.catchUpIndex && hasApplied && c.verifyDisks(target) && target.round >= state.firstRound && state.isTargetElectable
		if !isPrepared {
			return
		}
		state.isDraining, state.deadline = true, c.now.Raw.Add(state.options.DrainTimeout)
		// The response calls AdvanceTimers again, after the caller has proposed its last batch.
		if target.needsHeartbeat = true; !state.options.SkipsAcknowledgement {
			return
		}
	}
	last := c.log.getLastIndex()
	if !c.leader.isDrained(target) || !state.options.SkipsPreparation && !c.verifyDisks(target) {
		return
	}
	if target.match < last {
		// One message repeats every unacknowledged entry, so that no earlier loss matters.
		target.sent = target.match
		c.leader.sendAppend(target, c.log.getEntriesAfter(target.sent, maxAppendSize))
	}
	c.stepDown(target.id, EventReleaseForTransfer)
}

func (l *leaderState) isDrained(target *progress) bool {
	options, last := l.transfer.options, l.log.getLastIndex()
	if l.log.applied < last && !options.SkipsCommit {
		return false
	}
	return target.match == last || options.SkipsAcknowledgement && target.match >= l.log.base.Index && l.log.measureSize(target.match, last) < maxAppendSize
}
