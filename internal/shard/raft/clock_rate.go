package raft

// A follower whose clock runs faster than the leader's, beyond the drift bound, ends its promise before the
// lease ends. So a follower that was measured as too fast does not count toward the lease. It still counts
// toward commits and quorum reads, which need no clock.

const (
	// rateIntervalDivisor gives, from the election timeout, the shortest interval that is judged.
	rateIntervalDivisor = 10
	// rateTolerance covers the resolution of the clocks.
	rateTolerance = 1e-4
	// minFastIntervalCount is 2, because a single interval may contain a pause within max_clock_pause.
	minFastIntervalCount = 2
	// handoverIntervalCount is the number of intervals after which a leader without a lease hands over.
	handoverIntervalCount = 5
)

// rateCheck compares a follower's raw clock with the leader's, over intervals that are just long enough to decide.
type rateCheck struct {
	nonce uint64
	first driftSample
	// fastIntervalCount is the number of consecutive intervals in which the follower's clock was provably too fast.
	fastIntervalCount int
}

func (l *leaderState) checkClockRate(follower *progress, nonce uint64, sample driftSample) {
	check := &follower.rate
	if check.nonce != nonce {
		check.nonce, check.first = nonce, sample
		return
	}
	elapsed := sample.peer.Sub(check.first.peer)
	// minElapsed is the least time that the leader's clock counts meanwhile, if both clocks are within the bound.
	minElapsed := float64(elapsed) / l.config.Timing.computeMaxRateRatio() * (1 - rateTolerance)
	switch shortest, longest := sample.measureSince(check.first); {
	case elapsed < l.scaleTimeout(rateIntervalDivisor):
		return
	case float64(longest) < minElapsed:
		if check.fastIntervalCount++; check.fastIntervalCount == minFastIntervalCount {
			l.renewLease()
			l.emitEvent(EventDriftExceeded, follower.id)
		}
	case float64(shortest) >= minElapsed || shortest >= l.config.Timing.ElectionTimeout:
		check.fastIntervalCount = 0
	default:
		return
	}
	check.first = sample
}

// computeLeaseRound returns the newest round that a majority has acknowledged, without the followers that
// were too fast in the last intervalCount intervals. It is 0 if no such majority exists.
func (l *leaderState) computeLeaseRound(intervalCount int) Round {
	return computeQuorumValue(l, l.round, func(follower *progress) Round {
		if follower.rate.fastIntervalCount >= intervalCount {
			return 0
		}
		return follower.round
	})
}

// isClockTooSlow reports whether this leader has lastingly lost its lease to the rate of its running clock.
func (l *leaderState) isClockTooSlow() bool {
	return !l.clockStop.isActive && l.confirmedRound != 0 && l.computeLeaseRound(handoverIntervalCount) == 0
}
