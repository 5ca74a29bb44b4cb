package routing

import (
	"math/bits"
	"time"
)

const (
	// attemptCost is the number of answered requests that pay for one attempt.
	attemptCost = 10
	// Without answered requests, each refillPeriod pays for one attempt, up to the burst.
	refillPeriod = 10 * time.Second
	// The back-off starts at maxDelay / firstDelayDivisor. Shorter delays would add to the burst.
	firstDelayDivisor = 4
	// After outageDelay without an answer, the few probes that must reach a live node need no budget. Otherwise a
	// false suspicion just before a failure would make requests miss their deadlines.
	outageDelay = 500 * time.Millisecond
)

// attemptBudget limits probes or retries to a burst and a tenth of the answered requests. Beyond that, attempts are spaced
// by an exponential back-off with jitter. The load that clients add in a failure is thus proportional to their normal load,
// however many they are (journal/probe-budget.md).
type attemptBudget struct {
	burstCount int
	maxDelay   time.Duration

	// balance is in answered requests. It includes the first resultCount results, and the time up to refillTime.
	balance, resultCount int
	refillTime           time.Duration
	// backOffDelay is the bound of the last delay, which ends at nextTime.
	backOffDelay, nextTime time.Duration
}

func newAttemptBudget(burstCount int, maxDelay time.Duration) attemptBudget {
	return attemptBudget{burstCount: burstCount, maxDelay: maxDelay, balance: burstCount * attemptCost}
}

// computeDelay returns the time from now until an attempt is allowed. resultCount is the total of answered requests.
func (b *attemptBudget) computeDelay(now time.Duration, resultCount int) time.Duration {
	const unitPeriod = refillPeriod / attemptCost
	elapsed := (now - b.refillTime).Truncate(unitPeriod)
	b.balance = min(b.balance+resultCount-b.resultCount+int(elapsed/unitPeriod), b.burstCount*attemptCost)
	b.resultCount, b.refillTime = resultCount, b.refillTime+elapsed
	if b.balance >= attemptCost {
		return 0
	}
	return max(0, b.nextTime-now)
}

// recordAttempt follows computeDelay.
func (b *attemptBudget) recordAttempt(now time.Duration) {
	if b.balance = max(0, b.balance-attemptCost); b.balance >= attemptCost {
		b.backOffDelay = 0
		return
	}
	b.backOffDelay = min(max(2*b.backOffDelay, b.maxDelay/firstDelayDivisor), b.maxDelay)
	b.nextTime = now + addJitter(b.backOffDelay, now)
}

// exhaustBalance follows an attempt that has made nothing better. It spends the balance, and begins the longest delay.
func (b *attemptBudget) exhaustBalance(now time.Duration) {
	b.balance, b.backOffDelay = 0, b.maxDelay
	b.recordAttempt(now)
}

// addJitter returns between half of delay and delay. Its randomness is a multiplicative hash of now, whose nanoseconds
// differ between clients.
func addJitter(delay, now time.Duration) time.Duration {
	const goldenRatio = 0x9e3779b97f4a7c15
	reduction, _ := bits.Mul64(uint64(now)*goldenRatio, uint64(delay/2))
	return delay - time.Duration(reduction)
}

func (r *Router[P]) countResults() int {
	return r.reads.resultCount + r.scans.resultCount + r.writes.resultCount + r.links.resultCount
}

// admitAttempt reports whether budget allows an attempt now, and if so records it.
func (r *Router[P]) admitAttempt(budget *attemptBudget) bool {
	now := r.host.ReadClock()
	if budget.computeDelay(now, r.countResults()) > 0 {
		return false
	}
	budget.recordAttempt(now)
	return true
}
