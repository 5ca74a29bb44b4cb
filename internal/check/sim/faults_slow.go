package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

const (
	slowLeaderCheckProbability = 0.1
	// maxSlowLeaderDuration is the time within which a slow leader must have a serving successor.
	maxSlowLeaderDuration = 5 * time.Second
	// throttleRunDuration is the default time for which a throttled process runs between two pauses.
	throttleRunDuration = 5 * time.Millisecond
)

// slowdown describes a machine that works, but slowly.
type slowdown struct {
	loopLag, linkDelay, diskDelay, throttlePause, throttleRun time.Duration
	lossProbability                                           float64
}

var slowdowns = []slowdown{
	{loopLag: 500 * time.Millisecond},
	{linkDelay: 150 * time.Millisecond, lossProbability: 0.05},
	{linkDelay: 800 * time.Millisecond},
	{diskDelay: 200 * time.Millisecond},
	{throttlePause: 400 * time.Millisecond},
}

func (i *faultGenerator) slowDownMachine(target *node, duration time.Duration) bool {
	target.slowDownFor(drawElement(i.random, slowdowns...), maxSlowLeaderDuration/2+duration)
	return true
}

// slowDownFor applies fault for duration, or until endFaults.
func (n *node) slowDownFor(fault slowdown, duration time.Duration) {
	c := n.cluster
	c.writeTrace("FAULT %+v on %v", fault, n)
	endTime := min(never, c.now+duration)
	n.slowUntil, n.diskDelay = endTime, fault.diskDelay
	if fault.loopLag > 0 {
		n.loopLag, n.laggingUntil = fault.loopLag, endTime
	}
	c.forEachLink(func(from, to *node, route *link) {
		if from != n && to != n {
			return
		}
		route.delay, route.delayedUntil = fault.linkDelay, endTime
		if fault.lossProbability > 0 {
			route.unreliability, route.unreliableUntil = unreliability{lossProbability: fault.lossProbability}, endTime
		}
	})
	if fault.throttlePause > 0 {
		n.throttleUntil(endTime, fault.throttlePause, cmp.Or(fault.throttleRun, throttleRunDuration))
	}
}

func (n *node) throttleUntil(endTime, pause, run time.Duration) {
	if c := n.cluster; n.slowUntil == endTime && c.now < endTime {
		if p := n.process; p != nil {
			p.pausedUntil = max(p.pausedUntil, c.now+pause)
		}
		c.scheduleTask(pause+run, func() { n.throttleUntil(endTime, pause, run) })
	}
}

func (n *node) getDiskDelay() time.Duration {
	if n.cluster.now >= n.slowUntil {
		return 0
	}
	return n.diskDelay
}

// startIncrements sends a write to the leader in each interval, until the result is stopped.
func (c *cluster) startIncrements(interval time.Duration) *workload {
	writer := &workload{cluster: c}
	var sendNext func()
	sendNext = func() {
		if leader := c.findLeader(); leader != nil {
			command := kv.Command{Op: kv.OpIncrBy, Keys: [][]byte{[]byte("counter")}, Amount: int64(len(c.writes) + 1)}
			c.sendWrite(&writeAttempt{write: c.registerWrite(command), node: leader})
		}
		writer.scheduleRequest(interval, sendNext)
	}
	sendNext()
	return writer
}

// prepareFastShard makes the links and disks of a converged shard fast, and its leader the preferred
// one. It returns that leader, or nil if fewer than three voters remain.
func (c *cluster) prepareFastShard() *node {
	c.settings.LinkLatency, c.settings.DiskLatency = min(c.settings.LinkLatency, time.Millisecond), min(c.settings.DiskLatency, 3*time.Millisecond)
	c.interceptMessage = nil
	c.setRanking(raft.None)
	c.runFor(2 * maxSlowLeaderDuration)
	leader := c.findLeader()
	if leader == nil {
		return nil
	}
	members, _ := leader.process.replica.GetMembership()
	if len(slices.DeleteFunc(slices.Clone(members), func(member raft.Member) bool { return member.IsLearner })) < 3 {
		return nil
	}
	c.setRanking(leader.id)
	return leader
}

// checkSlowLeader slows the preferred leader of a converged shard. Another node must serve within
// maxSlowLeaderDuration, and then keep its term. It returns the time until that node served.
func (c *cluster) checkSlowLeader(fault slowdown) time.Duration {
	slow := c.prepareFastShard()
	// A leader whose round trip nears the election timeout loses its quorum instead.
	if slow == nil || c.scaleTimeout(1) < 2*maxSlowLeaderDuration {
		return 0
	}
	writer, timeout := c.startIncrements(c.random.drawLogUniform(20*time.Millisecond, time.Second)), maxSlowLeaderDuration
	if fault.lossProbability > 0 {
		// Each lost message can cost a further round trip, so loss allows no exact bound.
		timeout *= 2
	}
	c.runFor(c.random.drawUniform(0, time.Second))
	startTime := c.now
	slow.slowDownFor(fault, never)
	hasSuccessor := func() bool {
		leader := c.findLeader()
		return leader != nil && leader != slow && leader.process.replica.GetStatus().LeaseRemaining > 0
	}
	if !c.runUntil(timeout, hasSuccessor) {
		c.reportViolation(CheckLiveness, "%v has no serving successor after %v with %+v:%s", slow, timeout, fault, c.describeNodes())
	}
	duration, term := c.now-startTime, c.newestTerm
	c.runFor(maxSlowLeaderDuration / 2)
	writer.isStopped = true
	if c.runFor(c.settings.RebalanceDelay + maxSlowLeaderDuration); c.newestTerm != term {
		c.reportViolation(CheckLiveness, "the successor of %v has not kept term %d with %+v:%s", slow, term, fault, c.describeNodes())
	}
	c.checkConvergence()
	return duration
}
