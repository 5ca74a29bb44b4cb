// Package chaos tests the promises P1 to P9 from outside. It runs a cluster of real processes under
// load, injects the faults of a scenario, and records a history for package history to check.
package chaos

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/check/bench"
	"github.com/bellhaven-pay/leasekv/internal/check/history"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// Options configures one run.
type Options struct {
	// OutputDirectory receives the history.
	OutputDirectory string
	Seed            uint64
	// Load configures the background load. Its addresses, duration, seed and warm-up are replaced.
	Load bench.Options
	// Duration applies to the random schedule, to the soak and to Observe.
	Duration time.Duration
	// TrialCount applies to the failover and availability measurements.
	TrialCount int
	// Events selects rows of those measurements by name. Empty means all.
	Events []string
	Logger *slog.Logger
	// OnStart, if set, is called once the load runs and faults may begin.
	OnStart func()
	// finalReadTimeout replaces defaultFinalReadTimeout in a test whose shard never serves again.
	finalReadTimeout time.Duration
	// shardDialInterval replaces defaultShardDialInterval in a test with few shards.
	shardDialInterval time.Duration
	// acceptsQuorumReads lets any answer of a leader count for P5, for tests on a loaded host.
	acceptsQuorumReads bool
	// omitsPayments and sealsIDs are those of the Scenario.
	omitsPayments, sealsIDs bool
	// paymentGroupSize replaces maxPaymentCount where the search for a linearization must be short.
	paymentGroupSize int

	// The remaining fields describe the cluster that RunScenario starts.

	Executable               string
	Environment              []string // NAME=VALUE pairs for the nodes, once they are initialized
	DataDirectory            string   // a new subdirectory holds the nodes' data, and is removed afterwards
	ShardCount, ReplicaCount int
	Profile, ReadMode        string
	LeaderZone               string // applies to the availability measurement
	UsesTLS, UsesGateways    bool
	RequestIDRetention       time.Duration // 0 selects the default of the scenario
}

// ValidateScenarioOptions checks the fields that RunScenario needs for scenarios and Observe does not.
func (o *Options) ValidateScenarioOptions(scenarios []Scenario) error {
	switch {
	case o.ShardCount < int(shardGroupCount) && slices.ContainsFunc(scenarios, func(scenario Scenario) bool { return scenario.isSoak }):
		return fmt.Errorf("shard count %d must be at least %d for the scenario soak", o.ShardCount, shardGroupCount)
	case o.Duration <= 0:
		return fmt.Errorf("duration %v must be positive", o.Duration)
	}
	return errors.Join(o.validateEvents(ListFailoverEvents()), o.validateCluster())
}

func (o *Options) validateEvents(knownEvents []string) error {
	for _, event := range o.Events {
		if !slices.Contains(knownEvents, event) {
			return fmt.Errorf("event %q must be one of %v", event, knownEvents)
		}
	}
	return nil
}

func (o *Options) validateCluster() error {
	switch {
	case o.ShardCount < 1 || o.TrialCount < 1:
		return fmt.Errorf("shard count %d and trial count %d must be positive", o.ShardCount, o.TrialCount)
	case o.ReplicaCount < 3 || o.ReplicaCount%2 == 0:
		return fmt.Errorf("replica count %d must be odd and at least 3", o.ReplicaCount)
	}
	if o.RequestIDRetention != 0 && o.RequestIDRetention < minRequestIDRetention {
		return fmt.Errorf("request ID retention %v must be at least %v, so that no repeated debit outlives its ID", o.RequestIDRetention, minRequestIDRetention)
	}
	_, err := topology.GenerateCluster(topology.Plan{ShardCount: o.ShardCount, ReplicaCount: o.ReplicaCount, Profile: o.Profile, ReadMode: o.ReadMode})
	return err
}

// session is one run: a cluster, its load, and the record of what was done to it.
type session struct {
	options               Options
	cluster               *topology.Cluster
	local                 *localCluster // nil for Observe
	load                  *bench.Load
	workload              *workload
	isPlanned, movesSlots bool // see Scenario
	startTime             time.Time
	random                *rand.Rand // used only by the scenario's own goroutine

	mutex sync.Mutex // guards run
	run   history.Run
}

// RunScenario starts a cluster, runs scenario on it under load, and writes the history. Ending ctx
// cuts the scenario short, which the history records as an error, and the final reads still follow.
func RunScenario(ctx context.Context, scenario Scenario, options Options) (err error) {
	if scenario.isSoak && options.RequestIDRetention == 0 {
		options.RequestIDRetention = max(options.Duration/soakRetentionCount, minRequestIDRetention)
	}
	if scenario.needsService && !supervisor.IsServiceEnabled(slices.Concat(os.Environ(), options.Environment)) {
		options.Environment = append(slices.Clip(options.Environment), supervisor.ServiceVariable+"=1")
	}
	options.sealsIDs = scenario.sealsIDs()
	local, err := startLocalCluster(ctx, &options, scenario.rebalanceDelay, scenario.localArguments...)
	if err != nil {
		return fmt.Errorf("start the cluster: %w", err)
	}
	defer func() { err = errors.Join(err, local.removeCluster()) }()
	if scenario.isIdle {
		options.Load.WriteRate = 0
	}
	options.omitsPayments = scenario.omitsPayments
	if scenario.needsClientDriver {
		options.Load.Driver = bench.DriverClient
	}
	s := newSession(scenario.Name, local.Topology, options)
	s.local, s.run.HasServingIntervals = local, !local.Topology.IsQuorumRead
	s.isPlanned, s.movesSlots, s.run.HasFeedConsumer = scenario.isPlanned, scenario.movesSlots, scenario.followsFeed
	return s.recordHistory(ctx, func() error {
		start := &script{session: s, ctx: ctx}
		if start.waitForGrants(s.cluster.GetMachineNames()); start.err != nil {
			return start.err
		}
		if options.sealsIDs {
			if waitForSealedIDs(start); start.err != nil {
				return start.err
			}
		}
		s.workload.areWritesPaused.Store(scenario.isIdle)
		defer s.workload.areWritesPaused.Store(false)
		if options.UsesGateways && !scenario.isPlanned {
			defer s.startGatewayFaults(ctx)()
		}
		return errors.Join(scenario.runSteps(ctx, s), context.Cause(ctx))
	})
}

// ObserveCluster runs the checking load on a cluster whose faults are injected by other means, until
// options.Duration has passed (unless it is 0) or ctx ends. The faults must be over by then.
func ObserveCluster(ctx context.Context, cluster *topology.Cluster, options Options) error {
	s := newSession("observe", cluster, options)
	s.run.IsExternal = true
	return s.recordHistory(ctx, func() error {
		if options.Duration > 0 {
			clock.SleepUntilDone(ctx, options.Duration)
		} else {
			<-ctx.Done()
		}
		return nil
	})
}

func newSession(name string, cluster *topology.Cluster, options Options) *session {
	s := &session{
		options: options, cluster: cluster, random: rand.New(rand.NewPCG(options.Seed, 0)),
		run: history.Run{Scenario: name, Seed: options.Seed, HasReadOnlyProbes: true},
	}
	s.run.ElectionTimeout, s.run.MaxElectionTimeout = cluster.Timing.GetMinElectionTimeout(), cluster.Timing.ElectionTimeout
	s.run.HasQuorumProbes = cluster.GetReadMode() != topology.ReadModeLease
	s.run.HasLeaseReadCounts = cluster.GetReadMode() != topology.ReadModeQuorum && !options.acceptsQuorumReads
	s.run.Shards = make([]history.Shard, cluster.ShardCount)
	for _, node := range cluster.Nodes {
		shard := &s.run.Shards[node.Shard]
		shard.Nodes = append(shard.Nodes, history.Node{ID: node.ID, Machine: node.Machine})
	}
	return s
}

func (s *session) readClock() time.Duration { return time.Since(s.startTime) }

// scaleTimeout returns factor election timeouts of a healthy shard.
func (s *session) scaleTimeout(factor float64) time.Duration {
	return time.Duration(factor * float64(s.cluster.Timing.GetMinElectionTimeout()))
}

func (s *session) updateRun(update func(run *history.Run)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	update(&s.run)
}

func (s *session) recordError(err error) {
	if err != nil {
		s.updateRun(func(run *history.Run) { run.Errors = append(run.Errors, err.Error()) })
	}
}

func (s *session) getLoadOptions() bench.Options {
	const maxIntervalCount = 2000 // half of what the timeline keeps, since a scenario may overrun
	options := s.options.Load
	options.Addresses = nil
	for _, node := range s.cluster.GetShardNodes(0) {
		options.Addresses = append(options.Addresses, node.GetClientAddress())
	}
	options.Seed, options.Duration, options.WarmUp = s.options.Seed, 0, 0
	options.SeriesInterval = max(min(s.scaleTimeout(0.1), 500*time.Millisecond), s.options.Duration/maxIntervalCount)
	return options
}

// recordHistory runs both loads around injectFaults.
func (s *session) recordHistory(ctx context.Context, injectFaults func() error) (err error) {
	recorder, err := history.NewRecorder(s.options.OutputDirectory, s.cluster.ShardCount)
	if err != nil {
		return err
	}
	defer recorder.Close()
	loadOptions := s.getLoadOptions()
	loadOptions.GetCredentials = adminclient.GetCredentialSource(s.cluster)
	s.options.Logger.Info("creating the keys of the background load", "keys", loadOptions.KeyCount)
	if s.load, err = bench.PrepareLoad(ctx, loadOptions); err != nil {
		return err
	}
	defer s.load.Close()
	if s.workload, err = newWorkload(ctx, s, recorder, loadOptions.Addresses); err != nil {
		return err
	}
	defer s.workload.client.Close()
	defer s.workload.gateways.closeConnections()

	checkContext := context.WithoutCancel(ctx)
	finishConsumer, err := s.workload.startFeedConsumer(checkContext)
	if err != nil {
		return err
	}
	startWorkload, stopWorkload := s.workload.connectClients(checkContext)
	var loadDone sync.WaitGroup
	loadDone.Go(func() {
		result, err := s.load.Run(checkContext)
		s.updateRun(func(run *history.Run) { run.Load = result })
		s.recordError(err)
	})
	s.startTime = s.load.WaitForStart()
	startWorkload()

	// Traffic before and after the faults gives the checks their reference values.
	margin := max(time.Second, s.scaleTimeout(0.2))
	time.Sleep(margin)
	if s.options.OnStart != nil {
		s.options.OnStart()
	}
	s.recordError(injectFaults())
	time.Sleep(margin)

	s.options.Logger.Info("reading all written keys back")
	duration := s.readClock()
	s.load.Stop()
	stopWorkload()
	s.workload.readFinalValues(checkContext)
	finishConsumer()
	loadDone.Wait()
	if s.run.Soak != nil {
		s.recordSoakLatencies(s.run.Soak)
	}
	if s.isPlanned {
		s.expectNoOutage()
	}
	if s.run.HasServingIntervals {
		s.recordError(s.collectServingIntervals())
	}
	s.run.StartTime, s.run.Duration = s.startTime, duration
	return recorder.Finish(&s.run)
}
