package sim

import (
	"fmt"
	"slices"
	"time"
)

// leaderlessCheckProbability applies to each check of this file. checkLeaderlessReads needs a run that retains as
// much of the log as a real node does, because it allows no survivor to need a snapshot.
const leaderlessCheckProbability = 0.6

const (
	pathLeaderlessReadInTime Path = "client/read-in-time-while-leader-silent"
	pathReadByBoundedQuery   Path = "client/read-without-leader-before-confirmation"
)

// waitForReadableVoters returns the leader and the other voters, once all of those can read without a leader.
func (c *cluster) waitForReadableVoters() (leader *node, voters []*node) {
	if !c.pollUntil(c.scaleTimeout(2), func() bool {
		if leader = c.findLeader(); !c.hasConverged() {
			return false
		}
		voters, _ = c.splitFollowers(leader)
		return !slices.ContainsFunc(voters, func(n *node) bool { return !n.process.replica.CanReadWithoutLeader() })
	}) {
		c.reportViolation(CheckLiveness, "a voter of the converged shard cannot read without a leader:%s", c.describeNodes())
	}
	return leader, voters
}

// checkLeaderlessReads silences the leader of a converged shard at a random step of a burst of writes, and
// sometimes further voters. The remaining majority must answer every read of the written keys in time.
func (c *cluster) checkLeaderlessReads() {
	leader, voters := c.waitForReadableVoters()
	term, span, writer := c.newestTerm, c.computeCommitTime(), &workload{cluster: c}
	writer.scheduleWrites(8, span)
	c.runUntil(2*span, func() bool { return leader.process.replica.HasPendingEntries() && c.random.drawBool(0.3) })
	c.writeTrace("FAULT silence of the leader %v", leader)
	c.cutLinks(never, func(from, _ *node) bool { return from == leader && c.random.drawBool(0.5) })
	c.runFor(drawElement(c.random, 0, c.random.drawUniform(0, span/2)))
	survivors := voters[c.random.IntN(len(voters)/2):]
	c.partitionSide(survivors, never)
	writer.isStopped = true

	const readCount = 12
	answeredCount, timeout := 0, c.computeLeaderlessReadTimeout()
	timer := readTimer{nodes: survivors, lastTime: c.now}
	for range readCount {
		c.runUntil(c.random.drawUniform(0, span/4), func() bool { timer.advanceTo(c.now); return false })
		deadline := timer.advanceTo(c.now) + timeout
		c.sendRead(&read{node: drawElement(c.random, survivors...), acceptsAnyNode: true, onReply: func(_ modelState, err error) {
			// A handover that had begun before the silence makes reads wait for the takeover.
			if err == nil && (timer.advanceTo(c.now) <= deadline || c.newestTerm != term) {
				answeredCount++
				c.countPath(pathLeaderlessReadInTime)
			}
		}})
	}
	if !c.runUntil(c.settings.RequestTimeout, func() bool { timer.advanceTo(c.now); return answeredCount == readCount }) {
		c.reportViolation(CheckLiveness, "%v answered %d of %d reads within %v without a leader:%s", survivors, answeredCount, readCount, timeout, c.describeNodes())
	}
	c.checkConvergence()
}

// checkDegradedReads silences the leader around a write that a minority cannot sync, because it is cut off or its disks
// are stalled. Each survivor must answer a read unless it needs a snapshot, and one must. If further voters fail,
// the write goes to a key that the reads omit.
func (c *cluster) checkDegradedReads() {
	leader, voters := c.waitForReadableVoters()
	span, degraded := c.computeCommitTime(), voters[:len(voters)/2]
	if c.random.drawBool(0.5) {
		c.partitionSide(degraded, never)
	} else {
		for _, n := range degraded {
			n.stallDiskFor(never)
		}
	}
	survivors, key := voters[:len(voters)-c.random.IntN(len(voters)/2)], "y"
	if len(survivors) < len(voters) {
		key = fillerPrefix + "0"
	}
	for range 3 {
		isAnswered := false
		request := c.registerWrite(newSetCommand(key, fmt.Appendf(nil, "degraded-%d", len(c.writes))))
		c.sendWrite(&writeAttempt{write: request, node: leader, onReply: func(outcome, error) { isAnswered = true }})
		c.runUntil(span, func() bool { return isAnswered || c.random.drawBool(0.02) })
	}
	c.writeTrace("FAULT silence of the leader %v with the degraded followers %v", leader, degraded)
	c.forEachLink(func(_, _ *node, route *link) { route.cutUntil = 0 })
	c.partitionSide(survivors, never)
	answeredCount := 0
	for _, n := range drawPermutation(c.random, survivors) {
		// A node learns from its next response that its cut has ended, and may notice the cut only just before.
		isIsolated := func() bool { return slices.Contains(degraded, n) && n.process.replica.GetRoute().IsIsolated }
		isAnswered := !isIsolated() && c.tryReadOnNode(n)
		if !isAnswered && isIsolated() {
			c.runUntil(c.settings.RequestTimeout, func() bool { return !isIsolated() })
			isAnswered = c.tryReadOnNode(n)
		}
		if isAnswered {
			answeredCount++
		} else if n.process.replica.CanReadWithoutLeader() {
			c.reportViolation(CheckLiveness, "%v, one of %v, answered no read without a leader:%s", n, survivors, c.describeNodes())
		}
	}
	if answeredCount == 0 {
		c.reportViolation(CheckLiveness, "none of %v can read without a leader:%s", survivors, c.describeNodes())
	}
	c.checkConvergence()
}

func (c *cluster) tryReadOnNode(n *node) (isAnswered bool) {
	isDecided := false
	c.sendRead(&read{node: n, acceptsAnyNode: true, onReply: func(_ modelState, err error) { isDecided, isAnswered = true, err == nil }})
	c.runUntil(c.settings.RequestTimeout, func() bool { return isDecided })
	return isAnswered
}

// computeLeaderlessReadTimeout allows two round trips each for the query in progress and for the read's own. The
// relayed entries need one sync, which may queue behind a write in flight.
func (c *cluster) computeLeaderlessReadTimeout() time.Duration {
	const roundTripCount, syncCount = 4, 2
	return scaleDuration(2*roundTripCount*c.settings.LinkLatency+syncCount*c.settings.DiskLatency, 1+c.settings.Jitter)
}

// readTimer stops while a log write of nodes waits for a new segment, which takes many disk operations.
// Only the small segments of the simulator make that frequent.
type readTimer struct {
	nodes             []*node
	lastTime, elapsed time.Duration
	isStopped         bool
}

// advanceTo must be called after every step. It returns the elapsed time.
func (t *readTimer) advanceTo(now time.Duration) time.Duration {
	if !t.isStopped {
		t.elapsed += now - t.lastTime
	}
	t.lastTime, t.isStopped = now, slices.ContainsFunc(t.nodes, func(n *node) bool {
		p := n.process
		return p.writeWithoutSync == nil && p.replica.GetSyncedIndex() < p.replica.GetStatus().LastIndex
	})
	return t.elapsed
}
