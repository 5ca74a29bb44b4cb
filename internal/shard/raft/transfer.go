package raft

import (
	"errors"
	"fmt"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// ErrNoTransferTarget means that no voter, or not the requested one, is able to take over.
var ErrNoTransferTarget = errors.New("no eligible transfer target")

const (
	// diskStallLimit is the duration of one disk operation after which a leader hands over (L8).
	diskStallLimit = 4 * time.Second
	// saturatedStallLimit replaces it while the followers sync slowly too. One write to a saturated disk
	// can take over 5 s, and an election on such disks interrupts reads for seconds (journal/write-overload.md).
	saturatedStallLimit = 10 * time.Second
	// slowSyncDelay, plus one heartbeat interval, is the time without a sync from which a follower is slow.
	slowSyncDelay = 250 * time.Millisecond
	// takeoverStallDivisor gives, from the election timeout, a lower limit for a leader that
	// cannot serve yet: the whole shard waits for that disk, and P5 leaves no more time.
	takeoverStallDivisor = 2
	// drainTimeoutDivisor gives, from the election timeout, the longest time for which a
	// transfer blocks writes.
	drainTimeoutDivisor = 10
)

// transfer is a handover of leadership that has not released yet, and so can still be abandoned.
// The target first catches up to catchUpIndex and acknowledges firstRound, which proves that it
// still runs, and a majority syncs probe. Then the leader drains: it takes no new writes until the
// target has its whole log. It serves reads throughout.
type transfer struct {
	target       NodeID
	catchUpIndex Index
	firstRound   Round
	probe        diskProbe
	isDraining   bool
	deadline     clock.Instant
}

// TransferLeadership starts a handover to target, or to the most up-to-date voter if target is None.
func (c *Core) TransferLeadership(now clock.Reading, target NodeID) error {
	c.now = now
	if c.leader == nil {
		return ErrNotLeader
	}
	if target == c.config.ID {
		return nil
	}
	var best *progress
	for _, follower := range c.leader.followers {
		if (target == None || target == follower.id) && c.isSyncing(follower) && !c.isBlockedByStall(follower) && (best == nil || c.isBetterTarget(follower, best)) {
			best = follower
		}
	}
	if best == nil {
		return fmt.Errorf("%w: target %d must be a voter that responds, syncs its log and is not recovering", ErrNoTransferTarget, target)
	}
	if c.GetLeaseRemaining(now) > 0 && !c.hasSyncingMajority() {
		return fmt.Errorf("%w: no majority of the voters responds and syncs its log, so no election can succeed", ErrNoTransferTarget)
	}
	if state := &c.leader.transfer; state.target == best.id {
		// A repeated request must not discard the progress of a slow transfer.
		if !state.isDraining {
			state.deadline = now.Raw.Add(c.config.Timing.ElectionTimeout)
		}
		return nil
	}
	best.needsHeartbeat = true
	c.leader.transfer = transfer{target: best.id, catchUpIndex: c.log.commit, firstRound: c.leader.round + 1, deadline: now.Raw.Add(c.config.Timing.ElectionTimeout)}
	return nil
}

// IsTransferring reports whether this node leads and has begun a handover.
func (c *Core) IsTransferring() bool { return c.leader != nil && c.leader.transfer.target != None }

func (c *Core) isSyncing(follower *progress) bool {
	return follower.isCounted() && c.isResponsive(follower) && follower.lastSync > c.now.Raw.Add(-diskStallLimit/2)
}

// hasSyncingMajority is false if too many disks are known to be stalled. On an idle shard, only
// verifyDisks can find that out.
func (c *Core) hasSyncingMajority() bool { return c.isMajority(!c.isDiskStalled(), c.isSyncing) }

// recordSync notes that follower has shown a working disk.
func (c *Core) recordSync(follower *progress) {
	if follower.lastSync != beginning && c.isSyncOverdue(follower) {
		follower.lastSlowSync = c.now.Raw
	}
	follower.lastSync = c.now.Raw
}

func (c *Core) isSyncOverdue(follower *progress) bool {
	return follower.lastSync < c.now.Raw.Add(-c.config.Timing.HeartbeatInterval-slowSyncDelay)
}

// isSyncingSlowly reports whether a sync of follower was overdue within the last diskStallLimit.
func (c *Core) isSyncingSlowly(follower *progress) bool {
	return c.isSyncOverdue(follower) || follower.lastSlowSync > c.now.Raw.Add(-diskStallLimit)
}

// isBlockedByStall reports whether a handover from a stalled disk cannot wait for follower, because
// it is not syncing or needs a snapshot from that disk.
func (c *Core) isBlockedByStall(follower *progress) bool {
	return c.isDiskStalled() && (!c.isSyncing(follower) || c.isBehindLog(follower))
}

// advanceTransfer runs at least once per heartbeat interval, which is precise enough for its timeouts.
func (c *Core) advanceTransfer() {
	state := &c.leader.transfer
	if state.target == None {
		c.handOverIfStalled()
		c.handOverIfNotVoter()
		return
	}
	target := c.leader.findProgress(state.target)
	if target == nil || !target.isCounted() || c.isBlockedByStall(target) || c.now.Raw >= state.deadline {
		c.emitEvent(EventTransferAbandoned, state.target)
		*state = transfer{}
		return
	}
	if !state.isDraining {
		if target.match >= state.catchUpIndex && c.verifyDisks(target) && target.round >= state.firstRound {
			state.isDraining, state.deadline = true, c.now.Raw.Add(c.scaleTimeout(drainTimeoutDivisor))
			// The response calls AdvanceTimers again, after the caller has proposed its last batch.
			target.needsHeartbeat = true
		}
		return
	}
	// With a stalled disk, the last entries may be unable to commit under this leader.
	if last := c.log.getLastIndex(); target.match == last && (c.log.applied == last || c.isDiskStalled()) && c.verifyDisks(target) {
		c.stepDown(target.id, EventReleaseForTransfer)
	}
}

// ReportSnapshotJob reports when the oldest disk job began that a snapshot for a follower is
// waiting for, or clock.Never if there is none. Such a stall shows in no log write.
func (c *Core) ReportSnapshotJob(start clock.Instant) {
	if c.leader != nil {
		c.leader.snapshotJobDuration = c.now.Raw.Sub(min(start, c.now.Raw))
	}
}

// ReportDiskProgress reports that the disk has completed an operation that the write in flight was
// waiting for. A write that needs a new segment takes about ten operations in series, which together
// can exceed diskStallLimit on a disk that is only slow (journal/write-overload.md).
func (c *Core) ReportDiskProgress(now clock.Reading) {
	if c.leader != nil {
		c.leader.diskProgressTime = now.Raw
	}
}

func (c *Core) isDiskStalled() bool { return c.isDiskStalledFor(diskStallLimit) }

// isDiskStalledFor applies writeLimit only to the log write of a leader that serves, because its
// followers commit without that write. Other stalls may stop the shard, and have fixed limits.
func (c *Core) isDiskStalledFor(writeLimit time.Duration) bool {
	writeDuration, snapshotDuration := c.getWriteDuration(), c.leader.snapshotJobDuration
	if !c.isStateCurrent() {
		return max(writeDuration, snapshotDuration) >= min(diskStallLimit, c.scaleTimeout(takeoverStallDivisor))
	}
	return min(writeDuration, c.now.Raw.Sub(c.leader.diskProgressTime)) >= writeLimit || snapshotDuration >= diskStallLimit
}

// handOverIfNotVoter ends the leadership of a learner once it has repaired the voters' logs.
func (c *Core) handOverIfNotVoter() {
	if c.countOwnVote() == 0 && c.isStateCurrent() && c.leader.transfer.target == None {
		// Without an eligible target, the next call tries again.
		_ = c.TransferLeadership(c.now, None)
	}
}

// handOverIfStalled starts a transfer if this node's disk is stalled while a majority without
// it is syncing (L8). Followers that sync slowly count only from saturatedStallLimit.
func (c *Core) handOverIfStalled() {
	if !c.isDiskStalled() {
		return
	}
	syncingCount, countsSlowFollowers := 0, c.isDiskStalledFor(saturatedStallLimit)
	for _, follower := range c.leader.followers {
		if c.isSyncing(follower) && (countsSlowFollowers || !c.isSyncingSlowly(follower)) {
			syncingCount++
		}
	}
	if syncingCount >= c.log.getMembership().CountQuorum() && c.TransferLeadership(c.now, None) == nil {
		c.emitEvent(EventDiskStalled, c.leader.transfer.target)
	}
}
