package sim

import (
	"slices"
	"time"
)

// leaderlessCheckProbability applies to the runs that retain as much of the log as a real node does. In the
// others, a follower that lacks a single entry needs a snapshot, which only a leader sends.
const leaderlessCheckProbability = 0.6

const pathLeaderlessReadInTime Path = "client/read-in-time-while-leader-silent"

// checkLeaderlessReads silences the leader of a converged shard at a random step of a burst of writes, and
// sometimes further voters. The remaining majority must answer every read of the written keys in time.
func (c *cluster) checkLeaderlessReads() {
	var leader *node
	var voters []*node
	if !c.pollUntil(c.scaleTimeout(2), func() bool {
		if leader = c.findLeader(); !c.hasConverged() {
			return false
		}
		voters, _ = c.splitFollowers(leader)
		return !slices.ContainsFunc(voters, func(n *node) bool { return !n.process.replica.CanReadWithoutLeader() })
	}) {
		c.reportViolation(CheckLiveness, "a voter of the converged shard cannot read without a leader:%s", c.describeNodes())
	}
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
			if err == nil && timer.advanceTo(c.now) <= deadline {
				answeredCount++
				c.countPath(pathLeaderlessReadInTime)
			}
		}})
	}
	// A handover that had begun before the silence makes reads wait for the takeover.
	if !c.runUntil(c.settings.RequestTimeout, func() bool { timer.advanceTo(c.now); return answeredCount == readCount }) && c.newestTerm == term {
		c.reportViolation(CheckLiveness, "%v answered %d of %d reads within %v without a leader:%s", survivors, answeredCount, readCount, timeout, c.describeNodes())
	}
	c.checkConvergence()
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
