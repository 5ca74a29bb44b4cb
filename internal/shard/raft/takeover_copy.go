package raft

import (
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// A takeover may have to copy a snapshot or a long tail of entries to its majority. The messages of that copy delay the
// rounds, and the next term would send them again. Until one has arrived, a narrow link looks like a broken one, so
// the limits of such a takeover grow with the takeovers that have failed before it.

const (
	// MaxCopyTimeout bounds that growth, unless the election timeout is longer.
	MaxCopyTimeout = 30 * time.Second
	// minCopySilenceTimeout allows for the queue of a narrow link, which does not scale with the election timeout.
	minCopySilenceTimeout = 10 * time.Second
	// minFailedTakeoverCount lets the first leaders hand over, because only their own links may be narrow.
	minFailedTakeoverCount = 2
	maxCopyTimeoutShift    = 8
	// minLongTailSize is the size from which the entries that a follower lacks count as a copy.
	minLongTailSize = maxAppendSize / 8
)

// countUncommittedTerms returns the number of terms whose first entry is not known to be committed.
func (l *raftLog) countUncommittedTerms() (termCount int) {
	for index := l.commit; index < l.getLastIndex(); index++ {
		if l.getEntry(index).Term != l.getEntry(index+1).Term {
			termCount++
		}
	}
	return termCount
}

func (l *leaderState) needsSnapshotForTakeover() bool {
	return l.log.commit < l.firstIndex && slices.ContainsFunc(l.followers, l.isBehindLog) &&
		!l.isMajority(true, func(follower *progress) bool { return l.isResponsive(follower) && !l.isBehindLog(follower) })
}

// needsLongTailForTakeover reports whether earlier takeovers have failed, and this one waits for a long tail in flight.
func (l *leaderState) needsLongTailForTakeover() bool {
	if l.log.commit >= l.firstIndex || l.failedTakeoverCount < minFailedTakeoverCount {
		return false
	}
	lacksLongTail := func(follower *progress) bool {
		return follower.isCounted() && l.log.measureSize(follower.windowStart, l.log.getLastIndex()) >= minLongTailSize && !l.isBehindLog(follower)
	}
	return slices.ContainsFunc(l.followers, lacksLongTail) &&
		!l.isMajority(true, func(follower *progress) bool { return l.isResponsive(follower) && !lacksLongTail(follower) })
}

// getCopyTimeout returns for how long the copy of a takeover may deliver nothing, or 0 if there is no such copy.
func (l *leaderState) getCopyTimeout() time.Duration {
	var timeout time.Duration
	switch {
	case l.needsSnapshotForTakeover():
		// One chunk can take far longer than the round trips before it.
		timeout = l.config.Timing.ElectionTimeout
	case l.needsLongTailForTakeover():
		timeout = l.GetCurrentTimeout()
	default:
		return 0
	}
	shift := min(max(l.failedTakeoverCount-minFailedTakeoverCount, 0), maxCopyTimeoutShift)
	return max(timeout, min(timeout<<shift, MaxCopyTimeout))
}

func (l *leaderState) getRepeatedCopyTimeout() time.Duration {
	if l.failedTakeoverCount < minFailedTakeoverCount {
		return 0
	}
	return l.getCopyTimeout()
}

// getCopyDeadline replaces the quorum deadline during a copy. A delivery counts as an answer.
func (l *leaderState) getCopyDeadline() clock.Instant {
	timing, timeout := &l.config.Timing, l.getCopyTimeout()
	if timeout == 0 {
		return beginning
	}
	answerTime := computeQuorumValue(l, l.now.Raw, func(follower *progress) clock.Instant {
		return max(follower.lastResponse, follower.delivered.time)
	})
	// The first append of a long tail precedes every answer of the term.
	deadline := max(answerTime, l.quorum.time).Add(timing.scaleToPromise(timing.ComputeQuorumTimeout(), timeout))
	// A follower that waits for one large message still probes before its promise ends, so only a broken link is silent for longer.
	contactTime := computeQuorumValue(l, l.now.Raw, func(follower *progress) clock.Instant { return l.peers.getSignalTime(follower.id, signalHeard) })
	return min(deadline, max(contactTime, answerTime, l.quorum.time).Add(max(timing.ElectionTimeout, minCopySilenceTimeout)))
}

// getTakeoverTimeout returns for how long a takeover may make no progress.
func (l *leaderState) getTakeoverTimeout() time.Duration {
	return max(l.getCopyTimeout(), l.GetCurrentTimeout())
}
