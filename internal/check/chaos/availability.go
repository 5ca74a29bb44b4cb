package chaos

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/check/bench"
	"github.com/bellhaven-pay/leasekv/internal/cluster/faultapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
)

// A trial is steadyDuration without a fault, the fault until its leaders have moved, settleDuration,
// and steadyDuration again. The last two exceed requestDeadline, so every delayed request has ended.
const (
	// requestDeadline is that of a card authorization.
	requestDeadline = 2 * time.Second
	steadyDuration  = 2 * time.Second
	settleDuration  = time.Second
	// handoverTimeout, beyond one election timeout, ends the wait for leaders that do not move.
	handoverTimeout = 10 * time.Second
	trialResolution = 250 * time.Millisecond
)

// availabilityEvent is one row of the measurement.
type availabilityEvent struct {
	name         string
	kind         faultKind
	machineCount int
	// leaderFaultDuration, unless 0, limits the fault to this time and to the machine's leaders.
	leaderFaultDuration time.Duration
}

func listAvailabilityEvents() []availabilityEvent {
	slowLinks := faultapi.LinkRule{Direction: faultapi.DirectionOut, Delay: 150 * time.Millisecond, Loss: 0.05}
	return []availabilityEvent{
		{name: "machine-killed", kind: keepDown(), machineCount: 1},
		{name: "machine-paused", kind: pauseProcess(), machineCount: 1},
		{name: "machine-cut", kind: cutPeersAndClients(), machineCount: 1},
		{name: "two-machines-killed", kind: keepDown(), machineCount: 2},
		{name: "two-machines-cut", kind: cutPeersAndClients(), machineCount: 2},
		{name: "two-machines-paused", kind: pauseProcess(), machineCount: 2},
		{name: "inbound-cut", kind: cutLinks(faultapi.DirectionIn), machineCount: 2},
		{name: "outbound-cut", kind: cutLinks(faultapi.DirectionOut), machineCount: 2},
		{name: "disk-stalled", kind: stallDisk(), machineCount: 1},
		{name: "machine-lags", kind: lagLoop(reportedLoopLag), machineCount: 1},
		{name: "repeated-pauses", kind: repeatPauses(leaderPauseDuration), machineCount: 1},
		{name: "leaders-paused", kind: pauseProcess(), machineCount: 1, leaderFaultDuration: leaderPauseDuration},
		{name: "slow-links", kind: disturbLinks("delay and loss", slowLinks), machineCount: 1},
		{name: "slow-loops", kind: lagLoop(500 * time.Millisecond), machineCount: 1},
	}
}

// ListAvailabilityEvents returns the values of Options.Events that MeasureAvailability accepts.
func ListAvailabilityEvents() (names []string) {
	for _, event := range listAvailabilityEvents() {
		names = append(names, event.name)
	}
	return names
}

// availabilityTrial holds the measurements of one trial, over all shards.
type availabilityTrial struct {
	duration      time.Duration
	reads, writes *bench.Statistics
	// readsBefore covers the first steadyDuration, and readsAfter and writesAfter cover the last.
	readsBefore, readsAfter, writesAfter *bench.Statistics
	longestGap                           time.Duration
	// handoverDuration lasts until no faulty node leads. It is 0 for a fault that ends by itself, or noHandover.
	handoverDuration time.Duration
	// electionCount is the sum of the increases of all terms. A handover is an election too.
	electionCount int64
}

// MeasureAvailability starts a cluster, runs the trials of each event under a checked load through the Go
// client, and writes a table to output. It runs no probes, whose reads would make followers exchange
// commits. A wrong answer is an error, and a failed request is not.
func MeasureAvailability(ctx context.Context, options Options, output io.Writer) (err error) {
	if err := errors.Join(options.validateEvents(ListAvailabilityEvents()), options.validateCluster()); err != nil {
		return err
	}
	local, err := startLocalCluster(ctx, &options, 0)
	if err != nil {
		return fmt.Errorf("start the cluster: %w", err)
	}
	defer func() { err = errors.Join(err, local.removeCluster()) }()
	s := newSession("availability", local.Topology, options)
	s.local = local
	load := s.getLoadOptions()
	load.Driver, load.ReadTimeout, load.WriteTimeout, load.SeriesInterval = bench.DriverClient, requestDeadline, requestDeadline, trialResolution
	load.GetCredentials = adminclient.GetCredentialSource(s.cluster)
	options.Logger.Info("creating the keys of the load", "keys", load.KeyCount, "seed", options.Seed)
	if s.load, err = bench.PrepareLoad(ctx, load); err != nil {
		return err
	}
	defer s.load.Close()

	var rows []availabilityRow
	var trialErr error
	var trials sync.WaitGroup
	trialContext, cancelTrials := context.WithCancel(ctx)
	trials.Go(func() {
		defer s.load.Stop()
		s.startTime = s.load.WaitForStart()
		trialErr = s.runOnCluster(trialContext, func(s *script) { rows = s.measureEvents() })
	})
	result, err := s.load.Run(ctx)
	cancelTrials()
	trials.Wait()
	return errors.Join(trialErr, err, writeAvailabilityReport(output, s.cluster, rows, result), result.Check(true))
}

func (s *script) measureEvents() (rows []availabilityRow) {
	for _, event := range listAvailabilityEvents() {
		if len(s.options.Events) > 0 && !slices.Contains(s.options.Events, event.name) {
			continue
		}
		row := availabilityRow{event: event.name}
		for index := range s.options.TrialCount {
			// The preferred leaders of consecutive shards are on different machines.
			if trial := s.runTrial(event, index%s.cluster.ShardCount); s.err == nil {
				row.trials = append(row.trials, trial)
				s.options.Logger.Info("trial", "event", event.name, "index", index, "failed_reads", countLateRequests(trial.reads),
					"failed_debits", countLateRequests(trial.writes), "longest_gap", trial.longestGap, "elections", trial.electionCount)
			}
		}
		if len(row.trials) > 0 {
			rows = append(rows, row)
		}
	}
	return rows
}

// runTrial applies event to the machine that leads shard. Its result is invalid after an error.
func (s *script) runTrial(event availabilityEvent, shard int) (trial availabilityTrial) {
	s.restorePreferredLeaders()
	leaders, firstTerms := s.findLeaders()
	nodes := s.selectMachineNodes(leaders[shard].Machine, event.machineCount)
	if event.leaderFaultDuration > 0 {
		nodes = slices.DeleteFunc(nodes, func(node topology.Node) bool { return node.ID != leaders[node.Shard].ID })
	}
	start := s.sleepUntilInterval(settleDuration)
	// The random part varies the phase of the fault against the heartbeats that began with the transfers.
	s.sleepFor(steadyDuration + time.Duration(s.random.Int64N(int64(trialResolution))))
	fault := s.beginFault(event.kind, nodes...)
	if event.leaderFaultDuration > 0 {
		s.sleepFor(event.leaderFaultDuration)
		s.endFault(fault)
	} else {
		trial.handoverDuration = s.measureHandover(nodes, fault.record.Start)
	}
	end := s.sleepUntilInterval(settleDuration + steadyDuration)
	s.sleepFor(trialResolution) // The timeline shows an interval only once a later request has ended.
	s.endFault(fault)
	if s.waitForReads(s.listShards(), end) != nil {
		return trial
	}

	timeline := s.load.GetTimeline()
	trial.duration = end - start
	trial.reads, trial.writes = timeline.GetStatistics(nil, start, end)
	trial.readsBefore, _ = timeline.GetStatistics(nil, start, start+steadyDuration)
	trial.readsAfter, trial.writesAfter = timeline.GetStatistics(nil, end-steadyDuration, end)
	gaps := slices.DeleteFunc(timeline.GetGaps(nil), func(gap bench.Gap) bool { return gap.End < start || gap.Start > end })
	trial.longestGap = bench.FindLongestGap(gaps).GetDuration()
	for shard := range s.cluster.ShardCount {
		s.waitUntilHealthy(shard)
	}
	_, lastTerms := s.findLeaders()
	for shard, term := range lastTerms {
		trial.electionCount += int64(term - firstTerms[shard])
	}
	return trial
}

func (s *script) restorePreferredLeaders() {
	leaders, _ := s.findLeaders()
	s.holdFault(0, receiveLeadership(), slices.DeleteFunc(slices.Clone(s.cluster.Nodes), func(node topology.Node) bool {
		return node.ID != s.cluster.GetPreferredLeader(node.Shard) || node.ID == leaders[node.Shard].ID
	})...)
}

// sleepUntilInterval sleeps for at least duration, until an interval of the timeline starts, and returns that time.
func (s *script) sleepUntilInterval(duration time.Duration) time.Duration {
	start := (s.readClock() + duration + trialResolution).Truncate(trialResolution)
	s.sleepFor(start - s.readClock())
	return start
}

func (s *script) measureHandover(faultyNodes []topology.Node, faultTime time.Duration) time.Duration {
	ctx, cancel := context.WithTimeout(s.ctx, s.cluster.Timing.ElectionTimeout+handoverTimeout)
	defer cancel()
	if s.err != nil || s.local.WaitForSuccessors(ctx, faultyNodes) != nil {
		return noHandover
	}
	return s.readClock() - faultTime
}
