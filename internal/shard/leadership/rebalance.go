package leadership

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

const (
	// balanceCheckInterval is the least time between two checks.
	balanceCheckInterval = 200 * time.Millisecond
	// maxReturnBackoff bounds the factor by which repeated returns lengthen rebalance_delay.
	maxReturnBackoff = 16
	// maxRequestedReturnLatency is the latency up to which ReturnLeadership accepts a node that is slower
	// than the leader, so that the scheduling delays of a busy host do not leave the leaders uneven.
	maxRequestedReturnLatency = 200 * time.Millisecond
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
	// displacedSince is clock.Never unless other nodes than the preferred one have led since then.
	displacedSince clock.Instant
}

func newReturnTimer(delay time.Duration) returnTimer {
	return returnTimer{delay: delay, readySince: clock.Never, returnTime: beginning, displacedSince: clock.Never}
}

// recordCheck takes one observation of the preferred leader, and reports whether a return is due.
func (t *returnTimer) recordCheck(now clock.Instant, isReady bool) (isDue bool) {
	if !isReady {
		t.readySince = clock.Never
		return false
	}
	if t.readySince == clock.Never {
		t.readySince = now
		t.expireBackoff(now)
	}
	if now.Sub(t.readySince) < t.currentDelay {
		return false
	}
	t.recordReturn(now)
	return true
}

// expireBackoff resets currentDelay if the wait that begins at startTime does not follow the last return closely.
func (t *returnTimer) expireBackoff(startTime clock.Instant) {
	if startTime > t.returnTime.Add(2*t.currentDelay) {
		t.currentDelay = t.delay
	}
}

func (t *returnTimer) recordReturn(now clock.Instant) {
	t.readySince, t.displacedSince = clock.Never, clock.Never
	t.returnTime, t.currentDelay = now, min(2*t.currentDelay, maxReturnBackoff*t.delay)
}

// recordLeader counts the returns that other nodes start, so that every later leader continues the backoff.
// A return before delay was an operator's.
func (t *returnTimer) recordLeader(now clock.Instant, isPreferred bool) {
	if !isPreferred {
		t.displacedSince = min(t.displacedSince, now)
		return
	}
	if t.displacedSince <= now.Add(-t.delay) {
		t.expireBackoff(t.displacedSince)
		t.recordReturn(now)
	}
	t.displacedSince = clock.Never
}

// observeReturns runs on every node, whether it leads or not.
func (p *Policy) observeReturns(now clock.Instant) {
	if leader := p.core.GetLeader(); leader != raft.None {
		p.balancer.timer.recordLeader(now, leader == p.core.GetPreferredLeader())
	}
}

// balancer is the state of checkBalance.
type balancer struct {
	timer         returnTimer
	isStopped     bool
	nextCheckTime clock.Instant
	// preferred and isDrained are those of the last check.
	preferred raft.NodeID
	isDrained bool
	// alternate, unless raft.None, replaces the preferred leader as the target of a return.
	alternate raft.NodeID
}

func (b *balancer) restartChecks() {
	b.nextCheckTime, b.timer.readySince, b.alternate = beginning, clock.Never, raft.None
}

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
	if isDrained {
		p.core.RequestElectability()
	}
	if state.isStopped || preferred == p.options.ID || p.now.Raw < state.nextCheckTime {
		return
	}
	state.nextCheckTime = p.now.Raw.Add(balanceCheckInterval)
	if isDrained {
		p.handOverFromDrained()
		return
	}
	if alternate := p.findAlternateTarget(); alternate != state.alternate {
		state.alternate, state.timer.readySince = alternate, clock.Never
	}
	target := p.getReturnTarget()
	isReady := p.options.RebalanceDelay > 0 && p.isStableSuccessor(target) && p.isReturnTargetFast()
	if state.timer.recordCheck(p.now.Raw, isReady) && p.startTransfer(target) == nil {
		p.urgency = urgencyLow
		p.reportHandover(EventReturnStarted)
	}
}

// findAlternateTarget returns a voter in leader_zone if this node is outside it and the preferred leader is unavailable.
func (p *Policy) findAlternateTarget() raft.NodeID {
	if !p.core.IsRemote(p.options.ID) || p.isStableSuccessor(p.core.GetPreferredLeader()) {
		return raft.None
	}
	for _, voter := range p.listSuccessors() {
		if !p.core.IsRemote(voter.ID) && !p.core.IsAvoided(voter.ID) {
			return voter.ID
		}
	}
	return raft.None
}

func (p *Policy) getReturnTarget() raft.NodeID {
	return cmp.Or(p.balancer.alternate, p.core.GetPreferredLeader())
}

// handOverFromDrained keeps no transfer open while no other node can be elected, because a transfer delays
// changes of the membership. After a failure, the next check tries again.
func (p *Policy) handOverFromDrained() {
	wasTransferring := p.isTransferring()
	err := p.handOver(func(voter raft.VoterView) bool {
		return p.core.IsAvoided(voter.ID) || voter.IsFailedForMemory || p.isCheckOverdue(voter)
	})
	switch {
	case err == nil && !wasTransferring:
		p.reportHandover(EventLeaderDrained)
	case err != nil && p.isTargetOverdue() && !p.isDiskStalled():
		p.core.AbandonTransfer()
	}
}

func (p *Policy) isStableSuccessor(id raft.NodeID) bool {
	isSuccessor := slices.ContainsFunc(p.listSuccessors(), func(voter raft.VoterView) bool {
		return voter.ID == id && !voter.IsClockSlow && !voter.IsFailedForMemory
	})
	return isSuccessor && p.options.GetConnectionAge(id) >= stableConnectionAge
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
	if isFast := p.getReturnTarget() == preferred && p.isReturnTargetFast(); !isFast && !p.latencies.followers[preferred].isMostlyWithin(maxRequestedReturnLatency) {
		return fmt.Errorf("preferred leader %d is slow, or has not reported its latency", preferred)
	}
	return p.startTransfer(preferred)
}
