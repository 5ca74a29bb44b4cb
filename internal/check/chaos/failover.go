package chaos

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/check/bench"
	"github.com/bellhaven-pay/leasekv/internal/check/history"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// noGapTarget is the longest time between two reads that still counts as no gap. Scheduling alone causes shorter ones.
const noGapTarget = 50 * time.Millisecond

// failoverEvent is one row of the measurement.
type failoverEvent struct {
	name            string
	target          time.Duration
	forbidsFailures bool
	// shardSteps is one trial on one shard. A quarter of the shards run theirs at once.
	shardSteps func(*script)
	// clusterSteps is one trial, whose gap is the longest of the shards that it returns.
	clusterSteps func(*script) (shards []int)
	// isTimedFromOutageEnd counts only the part of a gap after the majority has returned.
	isTimedFromOutageEnd bool
}

func listFailoverEvents(electionTimeout time.Duration) []failoverEvent {
	silentLeaderTarget := electionTimeout + min(500*time.Millisecond, 3*electionTimeout/10)
	onFollower := func(kind faultKind) func(*script) {
		return func(s *script) { s.holdFault(1.2, kind, s.followers[0]) }
	}
	return []failoverEvent{
		{name: "transfer", target: 50 * time.Millisecond, forbidsFailures: true, shardSteps: func(s *script) { s.holdFault(0, receiveLeadership(), s.followers[0]) }},
		{name: "leader-killed", target: 300 * time.Millisecond, shardSteps: func(s *script) { s.holdFault(0, killProcess(), s.leader) }},
		{name: "high-term", target: 100 * time.Millisecond, shardSteps: returnWithHighTerm},
		{name: "follower-killed", target: noGapTarget, shardSteps: onFollower(keepDown())},
		{name: "follower-paused", target: noGapTarget, shardSteps: onFollower(pauseProcess())},
		{name: "follower-cut", target: noGapTarget, shardSteps: onFollower(isolateNodes())},
		{name: "replication-paused", target: noGapTarget, shardSteps: func(s *script) { s.holdFault(briefPauseFactor, pauseProcess(), s.followers...) }},
		{name: "leader-paused", target: silentLeaderTarget, shardSteps: func(s *script) { s.holdFault(1.5, pauseProcess(), s.leader) }},
		{name: "machine-cut", target: silentLeaderTarget, clusterSteps: cutMachineOfRandomLeader},
		{name: "machine-cut-all-leases", target: silentLeaderTarget, clusterSteps: func(s *script) []int {
			nodes := s.pickMachine()
			s.holdFault(0.1, receiveLeadership(), nodes...)
			s.holdFault(1.5, isolateNodes(), nodes...)
			return s.listShards()
		}},
		{name: "outage-ends", target: 2 * electionTimeout, isTimedFromOutageEnd: true, shardSteps: func(s *script) {
			s.holdFault(0.8+0.9*s.random.Float64(), markOutage(isolateNodes()), s.cluster.GetShardNodes(s.shard)...)
		}},
		{name: "all-restart", target: 2 * electionTimeout, clusterSteps: func(s *script) []int {
			killAll(s)
			return s.listShards()
		}},
	}
}

// ListFailoverEvents returns the values that Options.Events accepts.
func ListFailoverEvents() (names []string) {
	for _, event := range listFailoverEvents(time.Second) {
		names = append(names, event.name)
	}
	return names
}

func cutMachineOfRandomLeader(s *script) (shards []int) {
	var leaders []topology.Node
	for s.shard = range s.cluster.ShardCount {
		s.findRoles()
		leaders = append(leaders, s.leader)
	}
	machine := pickRandom(s.random, leaders).Machine
	for shard, leader := range leaders {
		if leader.Machine == machine {
			shards = append(shards, shard)
		}
	}
	s.holdFault(1.5, isolateNodes(), s.cluster.GetMachineNodes(machine)...)
	return shards
}

func measureFailovers(ctx context.Context, s *session) error {
	return s.measureFailoverEvents(ctx, listFailoverEvents(s.cluster.Timing.ElectionTimeout))
}

func (s *session) measureFailoverEvents(ctx context.Context, events []failoverEvent) error {
	for _, event := range events {
		if len(s.options.Events) > 0 && !slices.Contains(s.options.Events, event.name) {
			continue
		}
		s.options.Logger.Info("measuring failovers", "event", event.name)
		row := history.FailoverRow{Event: event.name, Target: event.target, ForbidsFailures: event.forbidsFailures}
		var unaffected bench.Histogram
		for len(row.Gaps) < s.options.TrialCount {
			if err := s.measureRound(ctx, &event, &row, &unaffected); err != nil {
				return fmt.Errorf("%s: %w", event.name, err)
			}
		}
		slices.Sort(row.Gaps)
		row.UnaffectedP99 = unaffected.GetPercentile(99)
		s.updateRun(func(run *history.Run) { run.Failovers = append(run.Failovers, row) })
	}
	return nil
}

func (s *session) measureRound(ctx context.Context, event *failoverEvent, row *history.FailoverRow, unaffected *bench.Histogram) (err error) {
	// A collection of this process's history buffers delays its load by 10 ms or more, so one precedes
	// the round. A round covers whole intervals of the timeline.
	interval := s.getLoadOptions().SeriesInterval
	runtime.GC()
	clock.SleepUntilDone(ctx, (s.readClock()+interval*3/2).Truncate(interval)-s.readClock())
	start := s.readClock().Truncate(interval)
	var shards []int
	if event.shardSteps != nil {
		shards = s.random.Perm(s.cluster.ShardCount)[:max(1, s.cluster.ShardCount/4)]
		err = s.runOnShards(ctx, shards, event.shardSteps)
	} else {
		err = s.runOnCluster(ctx, func(s *script) { shards = event.clusterSteps(s) })
	}
	if err != nil {
		return err
	}
	// The timeline shows a gap or an interval only once a later read has ended.
	end := (s.readClock() + 2*interval).Truncate(interval)
	timeline := s.load.GetTimeline()
	if err := s.newScript(ctx).waitForReads(shards, end); err != nil {
		return err
	}

	var gaps []time.Duration
	for _, shard := range shards {
		gaps = append(gaps, s.findLongestGap(shard, start, event.isTimedFromOutageEnd))
	}
	if event.shardSteps == nil {
		gaps = []time.Duration{slices.Max(gaps)}
	}
	row.Gaps = append(row.Gaps, gaps...)
	reads, writes := timeline.GetStatistics(shards, start, end)
	row.FailedCount += reads.FailedCount + writes.FailedCount
	if others := slices.DeleteFunc(s.listShards(), func(shard int) bool { return slices.Contains(shards, shard) }); len(others) > 0 {
		reads, _ = timeline.GetStatistics(others, start, end)
		unaffected.Merge(&reads.Latency)
	}
	return nil
}

// waitForReads waits until the load has had a read of each shard answered after start, so that no gap is still open.
func (s *script) waitForReads(shards []int, start time.Duration) error {
	for _, shard := range shards {
		s.retryStep("wait for the load's reads", func(context.Context) error {
			if reads, _ := s.load.GetTimeline().GetStatistics([]int{shard}, start, s.readClock()); reads.CountSuccesses() == 0 {
				return fmt.Errorf("shard %d has answered none", shard)
			}
			return nil
		})
	}
	return s.err
}

func (s *session) findLongestGap(shard int, start time.Duration, isTimedFromOutageEnd bool) (longest time.Duration) {
	var origin time.Duration
	s.updateRun(func(run *history.Run) {
		for _, fault := range run.Faults {
			if isTimedFromOutageEnd && fault.IsOutage && slices.Contains(fault.Shards, shard) {
				origin = fault.End
			}
		}
	})
	for _, gap := range s.load.GetTimeline().GetGaps([]int{shard}) {
		if gap.End > start {
			longest = max(longest, gap.End-max(gap.Start, origin))
		}
	}
	return longest
}
