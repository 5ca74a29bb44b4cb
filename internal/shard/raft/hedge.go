package raft

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// A leader sends entries at once only to the followers that its quorum needs. If a commit or its
// confirmation is overdue, it hedges: the deferred followers receive them too, and whichever answers
// first replaces the slow one (journal/slow-leaders.md).

const (
	minHedgeDelay = 2 * time.Millisecond
	// The delay is computed as TCP computes its retransmission timeout (RFC 6298). A fixed one would
	// double the syncs of a loaded host.
	hedgeDeviationFactor  = 4
	hedgeMeanDivisor      = 8
	hedgeDeviationDivisor = 4
)

// hedgeTimer times one phase of replication, for one index at a time.
type hedgeTimer struct {
	// index has been waiting since startTime. It is 0 if the phase is complete for all entries.
	index           Index
	startTime       clock.Instant
	mean, deviation time.Duration
}

func (t *hedgeTimer) getDelay() time.Duration {
	return max(minHedgeDelay, t.mean+hedgeDeviationFactor*t.deviation)
}

func (t *hedgeTimer) getDeadline() clock.Instant {
	if t.index == 0 {
		return clock.Never
	}
	return t.startTime.Add(t.getDelay())
}

// addSample limits duration, so that one stall of the whole shard at most doubles the delay.
func (t *hedgeTimer) addSample(duration time.Duration) {
	difference := min(duration-t.mean, t.getDelay())
	t.mean += difference / hedgeMeanDivisor
	t.deviation += (difference.Abs() - t.deviation) / hedgeDeviationDivisor
}

// advanceHedgeTimers must precede the selection of the followers that the quorum needs.
func (l *leaderState) advanceHedgeTimers() {
	l.advanceHedgeTimer(&l.commitTimer, l.log.commit, l.log.getLastIndex(), l.log.getDurableIndex(), func(follower *progress) Index { return follower.match })
	l.advanceHedgeTimer(&l.confirmationTimer, l.log.confirmed, l.log.commit, l.getCommitAck(), func(follower *progress) Index { return follower.commitAck })
}

// advanceHedgeTimer takes the last indexes that have completed and begun the phase, and each node's progress in it.
func (l *leaderState) advanceHedgeTimer(timer *hedgeTimer, completed, begun, own Index, getProgress func(*progress) Index) {
	if timer.index != 0 && completed >= timer.index {
		// A phase that needed the hedge is no sample, because its duration includes the delay.
		if l.isMajority(own >= timer.index, func(follower *progress) bool { return follower.isNeeded && getProgress(follower) >= timer.index }) {
			timer.addSample(l.now.Raw.Sub(timer.startTime))
		}
		timer.index = 0
	}
	if timer.index == 0 && begun > completed {
		timer.index, timer.startTime = begun, l.now.Raw
	}
}

// getHedgeDeadline returns when a commit or a confirmation is overdue, or clock.Never.
func (l *leaderState) getHedgeDeadline() clock.Instant {
	return min(l.commitTimer.getDeadline(), l.confirmationTimer.getDeadline())
}

// isOwnDiskSlow reports whether the quorum should not rely on this leader's sync.
func (l *leaderState) isOwnDiskSlow() bool {
	return l.diskLatency.getLatency(l.now.Raw) > l.commitTimer.getDelay()
}
