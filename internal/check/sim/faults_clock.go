package sim

import (
	"slices"
	"time"
)

// minDetectedStep exceeds the longest interval that log time counts. A smaller step of both clocks
// is equivalent to a brief acceleration.
const minDetectedStep = 501 * time.Millisecond

// isolateClockFault reports whether the process and the clocks of n run. If so, it ends any slew and
// has the process read the clocks, so that no interval between two readings contains two faults.
func (n *node) isolateClockFault() bool {
	isRunning := func() bool {
		return n.process != nil && max(n.laggingUntil, n.process.busyUntil, n.process.pausedUntil) <= n.cluster.now && !n.clock.isStopped()
	}
	if isRunning() {
		n.clock.setRate(n.clock.raw.rate)
		n.runIteration()
	}
	return isRunning()
}

// drawForwardSources returns the clocks of target that a fault moves forward. The raw clock times
// promises, so a follower's may be among them only if no read depends on a lease.
func (i *faultGenerator) drawForwardSources(target *node) []*oscillator {
	raw, boot := &target.clock.raw, &target.clock.boot
	if !target.isLeader() && !i.settings.IsQuorumRead {
		return []*oscillator{boot}
	}
	return drawElement(i.random, []*oscillator{raw}, []*oscillator{boot}, []*oscillator{raw, boot}, []*oscillator{raw, boot})
}

// stepClocks moves one or both clocks of target forward, under writes.
func (i *faultGenerator) stepClocks(target *node, duration time.Duration) bool {
	if !target.isolateClockFault() {
		return false
	}
	sources := i.drawForwardSources(target)
	step := drawElement(i.random, duration, duration/4, 25*time.Hour)
	if len(sources) > 1 {
		step = max(step, minDetectedStep)
	}
	for _, source := range sources {
		source.stepForward(step)
	}
	target.recordClockGain(sources...)
	target.isolateClockFault()
	if i.options.UsesSequencing {
		i.scheduleStreams(4, 0)
		i.runFor(i.computeCommitTime())
	}
	i.scheduleWrites(2, 0)
	return true
}

// accelerateClocks runs one or both clocks of target up to 100 times too fast, under writes, until
// its role changes. Responses to target may be held, and then confirm a long interval at once.
func (i *faultGenerator) accelerateClocks(target *node, duration time.Duration) bool {
	if !target.isolateClockFault() {
		return false
	}
	normalRate, rate, wasLeader := target.clock.raw.rate, drawElement(i.random, 1.1, 2, 10, 100), target.isLeader()
	sources := i.drawForwardSources(target)
	if wasLeader && len(sources) > 1 && !i.isClockFaultTolerated(target, nil) {
		return false
	}
	for _, source := range sources {
		source.setRate(i.now, rate)
	}
	target.postTask(func() {})
	if wasLeader && len(sources) > 1 {
		i.logTime.markFastTerm(target.process.wonTerm)
	}
	duration = min(duration, i.scaleTimeout(3/rate))
	if other := drawElement(i.random, i.nodes...); wasLeader && other != target && i.canAccelerateFollower(target, other) {
		defer func(normalRate float64) {
			other.setClockRate(normalRate)
			other.recordClockGain(&other.clock.raw)
			other.isolateClockFault()
		}(other.clock.raw.rate)
		other.setClockRate(rate)
	}
	if i.random.drawBool(0.3) {
		i.forEachLink(func(_, to *node, route *link) {
			if to == target {
				route.heldUntil = i.now + i.random.drawUniform(0, duration)
			}
		})
	}
	i.scheduleWrites(6, duration)
	i.runUntil(duration, func() bool { return target.isLeader() != wasLeader })
	target.setClockRate(normalRate)
	target.recordClockGain(sources...)
	target.isolateClockFault()
	return true
}

// recordClockGain is called at the end of a fault that has moved sources forward.
func (n *node) recordClockGain(sources ...*oscillator) {
	if slices.Contains(sources, &n.clock.raw) {
		n.clock.gainTerm, n.clock.gainEnd = n.maxSentTerm, n.clock.Now().Raw
	}
}

// isClockFaultTolerated reports whether the faulty clocks would be only the leader's, or leave a correct majority, if leader and
// follower ran fast. follower may be nil. An earlier gain counts until leader has received a reading from after it.
func (i *faultGenerator) isClockFaultTolerated(leader, follower *node) bool {
	members, _ := leader.process.replica.GetMembership()
	correctCount, faultyCount := 0, 0
	for _, n := range i.nodes {
		switch {
		case n == leader || !members.IsVoter(n.id):
		case n == follower || n.clock.gainTerm >= leader.process.wonTerm:
			faultyCount++
		default:
			correctCount++
		}
	}
	return faultyCount == 0 || correctCount >= members.CountQuorum()
}

// canAccelerateFollower reports whether the faulty clocks, with those of leader and follower, would be a minority, and no read depends on the follower's promise.
func (i *faultGenerator) canAccelerateFollower(leader, follower *node) bool {
	members, _ := leader.process.replica.GetMembership()
	if slices.ContainsFunc(i.nodes, func(n *node) bool { return n.clock.isStopped() }) {
		return false
	}
	return i.settings.IsQuorumRead && len(members) >= 5 && members.CountQuorum() > 2 && !follower.isLeader() &&
		i.isClockFaultTolerated(leader, follower) && follower.isolateClockFault()
}

// freezeWhileRunning stops both clocks of a running process, beyond max_clock_pause. It may be cut off meanwhile.
func (i *faultGenerator) freezeWhileRunning(target *node, duration time.Duration) bool {
	if !target.isolateClockFault() {
		return false
	}
	if i.random.drawBool(0.5) {
		i.partitionSide([]*node{target}, duration+i.scaleTimeout(0.5))
	}
	target.clock.freezeObservablyFor(duration)
	target.runIteration()
	i.scheduleReads(drawElement(i.random, 0, 3), duration)
	return true
}
