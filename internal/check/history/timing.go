package history

import (
	"cmp"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// checkServingIntervals checks P3.
func (c *shardChecker) checkServingIntervals() {
	run := c.report.Run
	if !run.HasServingIntervals {
		return
	}
	intervals := slices.SortedFunc(slices.Values(run.Shards[c.shard].ServingIntervals), func(a, b ServingInterval) int { return cmp.Compare(a.Start, b.Start) })
	for index, earlier := range intervals {
		for _, later := range intervals[index+1:] {
			if later.Start > earlier.End {
				break
			}
			if later.Node != earlier.Node {
				c.addFinding(P3, Violated, later.Start, "node %d (term %d) and node %d (term %d) both served lease reads for %s",
					earlier.Node, earlier.Term, later.Node, later.Term, formatDuration(min(earlier.End, later.End)-later.Start))
			}
		}
	}
	c.checkIntervalCoverage(intervals)
}

// checkIntervalCoverage compares the intervals, which the nodes write themselves, with the probes.
// A leader's answer outside its intervals is valid only if a majority confirmed it after it arrived.
// That is impossible while another node holds the lease. And a confirmation within half an election
// timeout renews the lease, so the next read is covered unless the node loses its term first.
// A quorum probe needs an interval only if its node has counted lease reads of other connections. So does an answer
// that the service of a paused follower may have confirmed, because that renews no lease.
func (c *shardChecker) checkIntervalCoverage(intervals []ServingInterval) {
	const maxUncoveredCount = 4
	type sequence struct {
		length int
		end    time.Duration
	}
	uncovered := map[raft.NodeID]sequence{} // quick answers, each sent after the previous one
	for index := range c.operations {
		probe := &c.operations[index]
		if !probe.isLeaderAnswer() {
			continue
		}
		tolerance := probe.End / 1000 // for the slewing of the recorder's clock against the raw clock
		start, end := probe.Start-tolerance, probe.End+tolerance
		if slices.ContainsFunc(intervals, func(interval ServingInterval) bool {
			return interval.Node == probe.Node && interval.Start <= end && start <= interval.End
		}) {
			delete(uncovered, probe.Node)
			continue
		}
		if other := slices.IndexFunc(intervals, func(interval ServingInterval) bool { return interval.Start <= start && end <= interval.End }); other >= 0 {
			c.addFinding(P3, Violated, probe.End, "%s, while node %d served lease reads", probe, intervals[other].Node)
			return
		}
		previous := uncovered[probe.Node]
		if (c.report.Run.HasQuorumProbes || c.mayBeConfirmedByService(probe)) && len(intervals) > 0 && !probe.FollowsLeaseRead {
			continue
		}
		if probe.Start < previous.end || probe.GetDuration() > c.report.Run.ElectionTimeout/2 {
			continue
		}
		if previous.length == maxUncoveredCount {
			c.addFinding(P3, Inconclusive, probe.End, "no serving interval covers %d consecutive answers of node %d", previous.length+1, probe.Node)
			return
		}
		uncovered[probe.Node] = sequence{previous.length + 1, probe.End}
	}
}

// mayBeConfirmedByService reports whether another node of the shard was paused beside its running service during probe.
func (c *shardChecker) mayBeConfirmedByService(probe *Operation) bool {
	run := c.report.Run
	return slices.ContainsFunc(run.Faults, func(fault Fault) bool {
		return fault.PausesBesideServices && fault.Start <= probe.End && probe.Start <= fault.End &&
			slices.ContainsFunc(run.Shards[c.shard].Nodes, func(node Node) bool { return node.ID != probe.Node && slices.Contains(fault.Nodes, node.ID) })
	})
}

// checkExclusions checks the spans in which P4 or P6 forbids a node to answer.
func (c *shardChecker) checkExclusions() {
	for _, exclusion := range c.report.Run.Exclusions {
		if exclusion.Shard != c.shard {
			continue
		}
		probeCount := 0
		for index := range c.operations {
			probe := &c.operations[index]
			if probe.Node != exclusion.Node || !exclusion.Contains(probe.Start) {
				continue
			}
			if !probe.IsReadOnly {
				probeCount++
			}
			if probe.Outcome == Answered && exclusion.Contains(probe.End) {
				c.addFinding(exclusion.Promise, Violated, probe.End, "%s, but that node must not answer from %s to %s", probe, formatTime(exclusion.Start), formatTime(exclusion.End))
				break
			}
		}
		if probeCount == 0 {
			c.addFinding(exclusion.Promise, Inconclusive, exclusion.Start, "node %d was not probed from then to %s", exclusion.Node, formatTime(exclusion.End))
		}
		c.totals.excludedProbes[exclusion.Promise] += probeCount
	}
}

// checkReadGaps checks P5, and returns the longest time between two answers of a leader that serves lease reads.
// Followers would hide a shard that elects no leader, and quorum reads a leader that gets no lease.
func (c *shardChecker) checkReadGaps() (longest Span) {
	run := c.report.Run
	answerTimes := []time.Duration{0, run.Duration}
	for index := range c.operations {
		if read := &c.operations[index]; read.isLeaderAnswer() && (read.FollowsLeaseRead || !c.expectsLeaseReads(read.End)) && read.End < run.Duration {
			answerTimes = append(answerTimes, read.End)
		}
	}
	slices.Sort(answerTimes)
	for index, end := range answerTimes[1:] {
		gap := Span{answerTimes[index], end}
		if gap.GetDuration() > longest.GetDuration() {
			longest = gap
		}
		if !run.IsExternal && gap.GetDuration() > 2*run.ElectionTimeout {
			c.checkLongGap(gap)
		}
	}
	return longest
}

// expectsLeaseReads is false if a leader's quorum read at instant counts for P5. P5 assumes round trips
// far shorter than the election timeout, which excludes a LoopLag of more than a tenth of it.
func (c *shardChecker) expectsLeaseReads(instant time.Duration) bool {
	run := c.report.Run
	return run.HasLeaseReadCounts && !slices.ContainsFunc(run.Faults, func(fault Fault) bool {
		return fault.LoopLag > run.ElectionTimeout/10 && fault.Contains(instant) && fault.affectsShard(c.shard)
	})
}

// checkLongGap divides gap wherever an outage starts or ends. Outside an outage a majority is
// connected, so no part may exceed two election timeouts.
func (c *shardChecker) checkLongGap(gap Span) {
	run := c.report.Run
	outages := slices.DeleteFunc(slices.Clone(run.Faults), func(fault Fault) bool { return !fault.IsOutage || !fault.affectsShard(c.shard) })
	readKind := "read"
	if run.HasLeaseReadCounts {
		readKind = "lease read"
	}
	boundaries := []time.Duration{gap.Start, gap.End}
	for _, outage := range outages {
		boundaries = append(boundaries, outage.Start, outage.End)
	}
	boundaries = slices.DeleteFunc(boundaries, func(instant time.Duration) bool { return !gap.Contains(instant) })
	slices.Sort(boundaries)
	for index, end := range boundaries[1:] {
		part := Span{boundaries[index], end}
		isOutage := slices.ContainsFunc(outages, func(outage Fault) bool { return outage.Contains(part.Start) && outage.Contains(part.End) })
		if !isOutage && part.GetDuration() > 2*c.findElectionTimeout(part) {
			c.addFinding(P5, Violated, part.Start, "a majority was connected, but no leader answered a %s for %s", readKind, formatDuration(part.GetDuration()))
		}
	}
}

// findElectionTimeout returns the election timeout that applies to gap. Adaptive promises grow with the delay of a leader's messages, or
// of those of every majority, and shrink a few seconds after it. A restarted node assumes the longest promise, which matters
// only if another node has a fault too.
func (c *shardChecker) findElectionTimeout(gap Span) time.Duration {
	const roundTripsPerPromise = 10
	run := c.report.Run
	isPossibleCause := func(start, end time.Duration) bool {
		return start <= gap.Start+2*run.ElectionTimeout && gap.Start <= end
	}
	shard := &run.Shards[c.shard]
	totalDelay, hasDelayedLeader, hasRestart, faultyNodes := time.Duration(0), false, false, map[raft.NodeID]bool{}
	for _, fault := range run.Faults {
		if !fault.affectsShard(c.shard) {
			continue
		}
		isRestart := fault.RestartsNodes && isPossibleCause(fault.End, fault.End+run.MaxElectionTimeout)
		isDelay := fault.RoundTripDelay > 0 && isPossibleCause(fault.Start, fault.End+5*run.ElectionTimeout)
		if hasRestart = hasRestart || isRestart; isDelay {
			totalDelay += fault.RoundTripDelay
		}
		for _, node := range shard.Nodes {
			if slices.Contains(fault.Nodes, node.ID) && (isRestart || isDelay || isPossibleCause(fault.Start, fault.End)) {
				faultyNodes[node.ID] = true
				hasDelayedLeader = hasDelayedLeader || isDelay && c.mayHaveLed(node.ID, Span{fault.Start, gap.End + run.ElectionTimeout})
			}
		}
	}
	switch longestTimeout := max(run.ElectionTimeout, run.MaxElectionTimeout); {
	case hasRestart && len(faultyNodes) > 1:
		return longestTimeout
	case hasDelayedLeader || 2*len(faultyNodes) >= len(shard.Nodes):
		return min(longestTimeout, run.ElectionTimeout+roundTripsPerPromise*totalDelay)
	}
	return run.ElectionTimeout
}

// mayHaveLed is false if the run has serving intervals, and none of node overlaps span.
func (c *shardChecker) mayHaveLed(node raft.NodeID, span Span) bool {
	run := c.report.Run
	return !run.HasServingIntervals || slices.ContainsFunc(run.Shards[c.shard].ServingIntervals, func(interval ServingInterval) bool {
		return interval.Node == node && interval.Start <= span.End && span.Start <= interval.End
	})
}
