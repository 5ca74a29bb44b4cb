package sim

import (
	"math"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
	"github.com/bellhaven-pay/leasekv/internal/sys/schedule"
)

const pathDroppedStateReloaded Path = "memory/dropped-state-reloaded"

// trueClock is the clock of a host's schedule, which no fault disturbs.
type trueClock struct{ now *time.Duration }

func (c trueClock) Now() clock.Reading { return clock.Reading{Raw: clock.Instant(*c.now)} }

// getHost returns the schedule for the running process of n, or else for the next.
func (n *node) getHost() *schedule.Host {
	if n.host == nil {
		n.host = &schedule.Host{Table: new(schedule.Table), Clock: trueClock{&n.cluster.now}, CPUCount: 1}
	}
	return n.host
}

// occupyHost restarts target, sometimes, on a host whose other nodes take every turn for duration.
func (i *faultGenerator) occupyHost(target *node, duration time.Duration) bool {
	if i.random.drawBool(0.5) {
		target.endProcess(exitKill, 0)
	}
	i.occupyHosts([]*node{target}, duration, func() { i.scheduleWrites(2, schedule.RenewalInterval) })
	return true
}

// occupyHosts takes every turn on the hosts of nodes for duration, and calls onRenewal at each schedule.RenewalInterval.
func (c *cluster) occupyHosts(nodes []*node, duration time.Duration, onRenewal func()) {
	const ticketsPerHost = 4
	var hosts []*schedule.Host
	for _, n := range nodes {
		hosts = append(hosts, n.getHost())
	}
	tickets := make([]schedule.Ticket, ticketsPerHost*len(hosts))
	for endTime := c.now + duration; c.now < endTime; c.runFor(min(endTime-c.now, schedule.RenewalInterval)) {
		for index := range tickets {
			tickets[index].Submit(hosts[index/ticketsPerHost], schedule.Request{Resource: schedule.Resource(index % 2), Concurrency: math.MaxInt})
		}
		onRenewal()
	}
	for index := range tickets {
		tickets[index].Release()
	}
}

// leaveMemoryForOneCopy makes target miss writes that the leader then compacts, and leaves it too little memory for a second
// copy. If it drops its state, it or the leader may fail before the transfer ends.
func (i *faultGenerator) leaveMemoryForOneCopy(target *node, duration time.Duration) bool {
	const writeCount, valueSize = 40, 1 << 10
	leader, span := i.findLeader(), i.scaleTimeout(0.2)
	// Only with the smallest chunks is a simulated snapshot large enough to be scheduled.
	if i.settings.SnapshotChunkSize > 1 || leader == nil || leader == target || !target.isLoaded() {
		return false
	}
	// For an election timeout, the leader keeps the log for a silent follower.
	i.partitionSide([]*node{target}, i.scaleTimeout(1)+span)
	i.runFor(i.scaleTimeout(1))
	writer := i.startContinuousWrites(catchUpCase{keyCount: 1, valueSize: valueSize, writeRate: writeCount * valueSize / span.Seconds()})
	i.runFor(span * 3 / 4)
	leader.requestSnapshot()
	i.runFor(span / 4)
	writer.isStopped = true
	path := getEventPath(replica.EventStateDropped)
	previousCount := i.paths[path]
	// With this total, a transfer must leave 160 MiB.
	const totalSize, reservedSize = 1 << 30, 160 << 20
	if leader.isLoaded() {
		state := leader.process.replica.GetState()
		copySize := max(state.GetMemoryUsage()+state.GetFeedStatus().RetainedBytes, leader.process.store.GetSnapshotSize())
		target.setMemoryLimits(replica.MemoryLimit{Name: "host", TotalSize: totalSize, AvailableSize: reservedSize + copySize*9/8 - 64})
	}
	if i.runUntil(2*span, func() bool { return i.paths[path] > previousCount }) {
		if i.random.drawBool(0.5) {
			target.setMemoryLimits()
			i.runFor(i.random.drawUniform(0, 4*i.computeCommitTime()))
		}
		if victim := drawElement(i.random, nil, target, leader, leader); victim != nil {
			victim.endProcess(drawElement(i.random, exitKill, exitPowerLoss), i.drawDowntime(duration))
		}
		i.runUntil(duration, func() bool { return slices.ContainsFunc(i.nodes, (*node).isServing) })
	}
	target.setMemoryLimits()
	return true
}
