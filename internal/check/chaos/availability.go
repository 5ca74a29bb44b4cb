package chaos

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/bellhaven-pay/leasekv/internal/check/bench"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
)

// A trial is steadyDuration without a fault, the fault until its leaders have moved, settleDuration,
// and steadyDuration again. The last two exceed requestDeadline, so every delayed request has ended.
const (
	// requestDeadline is that of a card authorization.
	requestDeadline = 2 * time.Second
	steadyDuration  = 2 * time.Second
	// settleDuration makes the last steadyDuration begin within 2 s of the end of an event.
	settleDuration = 1750 * time.Millisecond
	// handoverTimeout, beyond one election timeout, ends the wait for leaders that do not move.
	handoverTimeout = 10 * time.Second
	trialResolution = 250 * time.Millisecond
)

// availabilityTrial holds the measurements of one trial, over all shards.
type availabilityTrial struct {
	// machine is the first that the event affects, and leaders are those before the event.
	machine string
	leaders []topology.Node

	duration      time.Duration
	reads, writes *bench.Statistics
	// readsBefore covers the first steadyDuration, and readsAfter and writesAfter cover the last.
	readsBefore, readsAfter, writesAfter *bench.Statistics
	longestGap                           time.Duration
	// handoverDuration lasts until no faulty node leads. It is 0 for a fault that ends by itself, or noHandover.
	handoverDuration time.Duration
	// electionCount is the sum of the increases of all terms. A handover is an election too.
	electionCount int64
	// quorumReadCount covers the nodes that led before the event.
	quorumReadCount int64
	// stealFraction is the part of all CPUs' time for which the hypervisor withheld them.
	stealFraction float64
	// secondLoad is nil unless the event runs one.
	secondLoad *bench.Result
}

// MeasureAvailability starts a cluster, runs the trials of each event under a checked load through the Go
// client or the gateways, and writes a table to output. It runs no probes, whose reads would make followers exchange
// commits. A wrong answer is an error, and a failed request is not.
func MeasureAvailability(ctx context.Context, options Options, output io.Writer) (err error) {
	if err := errors.Join(options.validateEvents(ListAvailabilityEvents()), options.validateCluster()); err != nil {
		return err
	}
	arguments := []string{"--zones", "3"}
	if options.LeaderZone != "" {
		arguments = append(arguments, "--leader-zone", options.LeaderZone)
	}
	local, err := startLocalCluster(ctx, &options, 0, arguments...)
	if err != nil {
		return fmt.Errorf("start the cluster: %w", err)
	}
	defer func() { err = errors.Join(err, local.removeCluster()) }()
	s := newSession("availability", local.Topology, options)
	s.local = local
	load := s.getTrialLoadOptions()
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

func (s *session) getTrialLoadOptions() bench.Options {
	load := s.getLoadOptions()
	load.Driver, load.ReadTimeout, load.WriteTimeout, load.SeriesInterval = bench.DriverClient, requestDeadline, requestDeadline, trialResolution
	load.GetCredentials = adminclient.GetCredentialSource(s.cluster)
	if s.options.UsesGateways {
		// The load cannot switch gateways, so it uses those of the machines that never fail.
		load.Driver = bench.DriverLoop
		for _, name := range s.cluster.GetMachineNames()[s.cluster.ReplicaCount/2:] {
			address, _ := s.cluster.FindGatewayAddress(name)
			load.Gateways = append(load.Gateways, address)
		}
	}
	return load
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

// runTrial applies event to the machine that leads shard, or with gateways to the first machine. Its result is invalid after an error.
func (s *script) runTrial(event availabilityEvent, shard int) (trial availabilityTrial) {
	s.restorePreferredLeaders()
	leaders, firstTerms := s.findLeaders()
	if trial.leaders, trial.machine = leaders, leaders[shard].Machine; s.options.UsesGateways {
		trial.machine = s.cluster.Machines[0].Name
	}
	firstReadCounts, firstStealTime, stealStart := s.listQuorumReadCounts(leaders), s.readStealTime(), s.readClock()
	start := s.sleepUntilInterval(settleDuration)
	// The random part varies the phase of the fault against the heartbeats that began with the transfers.
	s.sleepFor(steadyDuration + time.Duration(s.random.Int64N(int64(trialResolution))))
	event.run(s, &trial)
	end := s.sleepUntilInterval(settleDuration + steadyDuration)
	s.sleepFor(trialResolution) // The timeline shows an interval only once a later request has ended.
	trial.stealFraction = float64(s.readStealTime()-firstStealTime) / float64(s.readClock()-stealStart)
	s.endAllFaults()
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
	for index, count := range s.listQuorumReadCounts(leaders) {
		trial.quorumReadCount += max(0, count-firstReadCounts[index]) // A restart resets the counter.
	}
	return trial
}

func (s *script) listQuorumReadCounts(nodes []topology.Node) (counts []int64) {
	for _, node := range nodes {
		counts = append(counts, int64(s.getStatus(node).Counters["quorum_reads"]))
	}
	return counts
}

// readStealTime returns the mean steal time of the host's CPUs since its boot.
func (s *script) readStealTime() (stealTime time.Duration) {
	s.runStep("read the steal time", func(context.Context) error {
		files, err := procfs.NewDefaultFS()
		if err != nil {
			return err
		}
		statistics, err := files.Stat()
		stealTime = time.Duration(statistics.CPUTotal.Steal / float64(max(len(statistics.CPU), 1)) * float64(time.Second))
		return err
	})
	return stealTime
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
