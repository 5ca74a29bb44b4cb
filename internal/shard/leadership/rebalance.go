package leadership

import (
	"fmt"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

const (
	// balanceCheckInterval is the least time between two checks.
	balanceCheckInterval = 200 * time.Millisecond
	// maxReturnBackoff bounds the factor by which repeated returns lengthen rebalance_delay.
	maxReturnBackoff = 16
)

// returnTimer decides when leadership returns to the preferred leader.
type returnTimer struct {
	delay time.Duration
	// readySince is clock.Never unless the preferred leader has been ready at every check since then.
	readySince clock.Instant
	// currentDelay starts at delay. It doubles with each return that follows the previous one closely,
	// so a preferred leader that keeps losing its leadership receives it ever more rarely.
	currentDelay time.Duration
	returnTime   clock.Instant
}

func newReturnTimer(delay time.Duration) returnTimer {
	return returnTimer{delay: delay, readySince: clock.Never, returnTime: beginning}
}

// recordCheck takes one observation of the preferred leader, and reports whether a return is due.
func (t *returnTimer) recordCheck(now clock.Instant, isReady bool) (isDue bool) {
	if !isReady {
		t.readySince = clock.Never
		return false
	}
	if t.readySince == clock.Never {
		t.readySince = now
		if now > t.returnTime.Add(2*t.currentDelay) {
			t.currentDelay = t.delay
		}
	}
	if now.Sub(t.readySince) < t.currentDelay {
		return false
	}
	t.readySince, t.returnTime, t.currentDelay = clock.Never, now, min(2*t.currentDelay, maxReturnBackoff*t.delay)
	return true
}

// balancer is the state of checkBalance.
type balancer struct {
	timer         returnTimer
	isStopped     bool
	nextCheckTime clock.Instant
	// preferred and isDrained are those of the last check.
	preferred raft.NodeID
	isDrained bool
}

func (b *balancer) restartChecks() { b.nextCheckTime, b.timer.readySince = beginning, clock.Never }

// StopBalancing leaves the choice of a successor to the caller, whose process is about to exit.
func (p *Policy) StopBalancing() { p.balancer.isStopped = true }

// checkBalance moves leadership off a drained node at once, and back to the preferred leader after rebalance_delay.
func (p *Policy) checkBalance() {
	state := &p.balancer
	preferred, isDrained := p.core.GetPreferredLeader(), p.core.IsAvoided(p.options.ID)
	if preferred != state.preferred || isDrained != state.isDrained {
		state.preferred, state.isDrained = preferred, isDrained
		state.restartChecks()
	}
	if state.isStopped || preferred == p.options.ID || p.now.Raw < state.nextCheckTime {
		return
	}
	state.nextCheckTime = p.now.Raw.Add(balanceCheckInterval)
	if isDrained {
		// After a failure, the next check tries again.
		if wasTransferring := p.isTransferring(); p.handOver(p.core.IsAvoided) == nil && !wasTransferring {
			p.reportHandover(EventLeaderDrained)
		}
		return
	}
	isReady := p.options.RebalanceDelay > 0 && p.isStableSuccessor(preferred) && p.isPreferredLeaderFast()
	if state.timer.recordCheck(p.now.Raw, isReady) && p.startTransfer(preferred) == nil {
		p.urgency = urgencyLow
		p.reportHandover(EventReturnStarted)
	}
}

func (p *Policy) isStableSuccessor(id raft.NodeID) bool {
	return containsVoter(p.listSuccessors(), id) && p.options.GetConnectionAge(id) >= stableConnectionAge
}

// ReturnLeadership starts the transfer to the preferred leader without rebalance_delay.
func (p *Policy) ReturnLeadership(now clock.Reading) error {
	preferred := p.core.GetPreferredLeader()
	if preferred == p.options.ID {
		return nil
	}
	if !p.observeLeader(now) || !p.isStableSuccessor(preferred) {
		return fmt.Errorf("preferred leader %d is not caught up and stable", preferred)
	}
	return p.startTransfer(preferred)
}
