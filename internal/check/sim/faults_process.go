package sim

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func (i *faultGenerator) killProcess(target *node, duration time.Duration) bool {
	target.endProcess(exitKill, i.drawDowntime(duration))
	return true
}

func (i *faultGenerator) rebootMachine(target *node, duration time.Duration) bool {
	target.endProcess(exitReboot, i.drawDowntime(duration))
	return true
}

func (i *faultGenerator) cutPower(target *node, duration time.Duration) bool {
	target.endProcess(exitPowerLoss, i.drawDowntime(duration))
	return true
}

// cutPowerOfMany affects all nodes, or all but target.
func (i *faultGenerator) cutPowerOfMany(target *node, duration time.Duration) bool {
	sparesTarget := i.random.drawBool(0.5)
	for _, n := range i.nodes {
		if n != target || !sparesTarget {
			i.cutPower(n, duration/4)
		}
	}
	return true
}

func (i *faultGenerator) pauseProcess(target *node, duration time.Duration) bool {
	target.pauseFor(duration)
	return target.process != nil
}

func (i *faultGenerator) pauseInsideRead(_ *node, duration time.Duration) bool {
	server := i.pickServer()
	// On a busy node the pause would begin later, possibly after the faults have ended.
	if p := server.process; p == nil || max(p.busyUntil, p.pausedUntil) > i.now {
		return false
	}
	i.sendRead(&read{node: server, pause: duration})
	server.runIteration()
	return true
}

// lagEventLoop uses the 300 ms of F1, or a smaller lag.
func (i *faultGenerator) lagEventLoop(target *node, duration time.Duration) bool {
	target.loopLag, target.laggingUntil = drawElement(i.random, reportedLoopLag, i.scaleTimeout(0.003)), i.now+2*duration
	return true
}

func (i *faultGenerator) transferLeadership(target *node, _ time.Duration) bool {
	server, successor := i.pickServer(), drawElement(i.random, raft.None, target.id)
	usesRanking := i.random.drawBool(0.3)
	if usesRanking {
		i.changeRanking()
	}
	server.postTask(func() {
		if successors := server.process.replica.ListSuccessors(); usesRanking && len(successors) > 0 {
			successor = successors[0]
			i.countPath(pathRankedSuccessor)
		}
		// A refused transfer changes nothing.
		_ = server.process.replica.TransferLeadership(successor)
	})
	return server.isLeader()
}

// changeClockRate favors the two ends of the drift bound.
func (i *faultGenerator) changeClockRate(target *node, _ time.Duration) bool {
	target.setClockRate(1 + i.settings.Timing.MaxClockDrift*drawElement(i.random, -1, 1, 2*i.random.Float64()-1))
	return true
}

// computeFreezeBudget returns the longest freeze of target's clocks that the fault model allows now.
func (i *faultGenerator) computeFreezeBudget(target *node) time.Duration {
	timing := i.settings.Timing
	switch {
	case target.clock.isStopped():
		return 0
	case i.settings.IsQuorumRead || i.settings.RequiresClientLease:
		// No read depends on the leader's clocks.
		return 2 * timing.ElectionTimeout
	case i.options.ExceedsClockPause:
		return timing.MaxClockPause + timing.ElectionTimeout/5
	}
	shortestPromise := i.scaleTimeout(1 / (1 + timing.MaxClockDrift))
	return timing.MaxClockPause - target.clock.measureFrozenTime(shortestPromise)
}

func (i *faultGenerator) freezeClock(target *node, duration time.Duration) bool {
	duration = min(duration, i.computeFreezeBudget(target))
	if duration <= 0 {
		return false
	}
	target.clock.freezeFor(duration)
	if i.random.drawBool(0.5) {
		target.pauseFor(duration)
	}
	return true
}

// disturbOneClock takes one of the two clocks outside every bound. It is always the same clock of
// a node, so that the other one stays within the bounds throughout each lease.
func (i *faultGenerator) disturbOneClock(target *node, duration time.Duration) bool {
	if target.clock.isStopped() {
		return false
	}
	if (i.seed+uint64(target.id))%2 == 0 {
		target.suspendFor(duration)
		return true
	}
	const maxSlew = 1.0 / 12
	target.clock.boot.setRate(i.now, 1+drawElement(i.random, -maxSlew, maxSlew))
	return true
}

// stretchLease is the edge of the clock model. The leader's clock is slow and all others are fast.
// The leader is cut off right after a renewal, whose acknowledgements may be late, and its clock
// freezes for the whole allowance.
func (i *faultGenerator) stretchLease(_ *node, duration time.Duration) bool {
	leader, timing := i.findLeader(), i.settings.Timing
	if leader == nil {
		return false
	}
	for _, n := range i.nodes {
		n.setClockRate(1 + timing.MaxClockDrift)
	}
	leader.setClockRate(1 - timing.MaxClockDrift)
	if i.random.drawBool(0.5) {
		i.forEachLink(func(_, to *node, route *link) {
			if to == leader {
				route.heldUntil = i.now + duration/2
			}
		})
	}
	i.runFor(timing.HeartbeatInterval)
	i.partitionSide([]*node{leader}, i.scaleTimeout(1.3))
	i.freezeClock(leader, never)
	i.scheduleWrites(drawElement(i.random, 0, 4), i.scaleTimeout(1.2))
	i.runFor(i.scaleTimeout(drawElement(i.random, 0.9, 1.1)))
	return true
}
