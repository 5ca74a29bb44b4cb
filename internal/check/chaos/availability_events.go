package chaos

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/check/bench"
	"github.com/bellhaven-pay/leasekv/internal/check/injector"
	"github.com/bellhaven-pay/leasekv/internal/cluster/faultapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

const (
	// conditionDuration is that of an event that should move no leader.
	conditionDuration = 8 * time.Second
	noFaultDuration   = 25 * time.Second
	burstDuration     = 3 * time.Second
	burstFactor       = 10
)

// availabilityEvent is one row of the measurement.
type availabilityEvent struct {
	name string
	// run may leave faults active, which then last until the end of the trial.
	run func(s *script, trial *availabilityTrial)
}

func listAvailabilityEvents() []availabilityEvent {
	killed, paused, cut := faultapi.GatewayFaults{IsKilled: true, IsHeld: true}, faultapi.GatewayFaults{IsPaused: true}, faultapi.GatewayFaults{IsCut: true}
	var intact faultapi.GatewayFaults
	slowLinks := faultapi.LinkRule{Direction: faultapi.DirectionOut, Delay: 150 * time.Millisecond, Loss: 0.05}
	const slowLoopLag = 500 * time.Millisecond
	return []availabilityEvent{
		{"machine-killed", failMachines(1, keepDown(), killed)},
		{"machine-paused", failMachines(1, pauseProcess(), paused)},
		{"machine-cut", failMachines(1, cutPeersAndClients(), cut)},
		{"two-machines-killed", failMachines(2, keepDown(), killed)},
		{"two-machines-cut", failMachines(2, cutPeersAndClients(), cut)},
		{"two-machines-paused", failMachines(2, pauseProcess(), paused)},
		{"inbound-cut", failMachines(2, cutLinks(faultapi.DirectionIn), intact)},
		{"outbound-cut", failMachines(2, cutLinks(faultapi.DirectionOut), intact)},
		{"disk-stalled", failMachines(1, stallDisk(), intact)},
		{"machine-lags", failMachines(1, lagLoop(reportedLoopLag), faultapi.GatewayFaults{LoopLag: reportedLoopLag})},
		{"repeated-pauses", failMachines(1, repeatPauses(leaderPauseDuration), intact)},
		{"leaders-paused", pauseMachineLeaders},
		{"slow-links", failMachines(1, disturbLinks("delay and loss", slowLinks), intact)},
		{"slow-loops", failMachines(1, lagLoop(slowLoopLag), faultapi.GatewayFaults{LoopLag: slowLoopLag})},
		{"no-fault", func(s *script, _ *availabilityTrial) { s.sleepFor(noFaultDuration) }},
		{"all-lag", lagCluster},
		{"cut-under-lag", func(s *script, trial *availabilityTrial) {
			lagCluster(s, trial)
			failMachines(1, cutPeersAndClients(), cut)(s, trial)
		}},
		{"burst", sendBurst},
		{"zones-1ms", func(s *script, _ *availabilityTrial) {
			s.separateZones(time.Millisecond)
			s.sleepFor(conditionDuration)
		}},
		{"zones-30ms", func(s *script, trial *availabilityTrial) {
			s.separateZones(30 * time.Millisecond)
			options := s.getTrialLoadOptions()
			options.ReadRate, options.WriteRate, options.Duration = options.ReadRate/10, 0, conditionDuration
			trial.secondLoad = s.runSecondLoad(options)
		}},
	}
}

// ListAvailabilityEvents returns the values of Options.Events that MeasureAvailability accepts.
func ListAvailabilityEvents() (names []string) {
	for _, event := range listAvailabilityEvents() {
		names = append(names, event.name)
	}
	return names
}

// failMachines applies kind to the nodes of machineCount machines and gatewayFaults to their gateways, and times the handover.
func failMachines(machineCount int, kind faultKind, gatewayFaults faultapi.GatewayFaults) func(*script, *availabilityTrial) {
	return func(s *script, trial *availabilityTrial) {
		nodes, startTime := s.selectMachineNodes(trial.machine, machineCount), s.readClock()
		// The wait runs beside beginFault, which takes several iterations of a lagging node to confirm the fault.
		observer, handover := s.newScript(s.ctx), make(chan time.Duration, 1)
		go func() { handover <- observer.measureHandover(nodes, startTime) }()
		s.beginFault(includeGateways(kind, gatewayFaults), nodes...)
		trial.handoverDuration = <-handover
	}
}

// includeGateways extends kind to the gateway beside each node of shard 0.
func includeGateways(kind faultKind, faults faultapi.GatewayFaults) faultKind {
	begin, end := kind.begin, kind.end
	kind.begin = func(ctx context.Context, cluster *localCluster, node topology.Node) (err error) {
		if node.Shard == 0 {
			err = cluster.Faults.ChangeGateways(ctx, []string{node.Machine}, func(current *faultapi.GatewayFaults) { *current = faults })
		}
		return errors.Join(err, begin(ctx, cluster, node))
	}
	kind.end = func(ctx context.Context, cluster *localCluster, node topology.Node) (err error) {
		if node.Shard == 0 {
			err = cluster.Faults.HealGateways(ctx, []string{node.Machine})
		}
		return errors.Join(err, end(ctx, cluster, node))
	}
	return kind
}

func pauseMachineLeaders(s *script, trial *availabilityTrial) {
	fault := s.beginFault(pauseProcess(), slices.DeleteFunc(slices.Clone(trial.leaders), func(node topology.Node) bool { return node.Machine != trial.machine })...)
	s.sleepFor(leaderPauseDuration)
	s.endFault(fault)
}

func lagCluster(s *script, _ *availabilityTrial) {
	s.beginFault(lagLoop(reportedLoopLag), s.cluster.Nodes...)
	s.sleepFor(conditionDuration)
}

// sendBurst raises the load to burstFactor times its rates.
func sendBurst(s *script, trial *availabilityTrial) {
	options := s.getTrialLoadOptions()
	options.ReadRate, options.WriteRate, options.Duration = (burstFactor-1)*options.ReadRate, (burstFactor-1)*options.WriteRate, burstDuration
	if options.ClientCount <= 1 {
		options.Driver = bench.DriverLoop // One Go client cannot send nine times the peak load.
	}
	trial.secondLoad = s.runSecondLoad(options)
}

// separateZones adds roundTrip to the links between nodes of different zones.
func (s *script) separateZones(roundTrip time.Duration) {
	zones := map[string][]topology.Node{}
	for _, node := range s.cluster.Nodes {
		zones[node.Zone] = append(zones[node.Zone], node)
	}
	for zone, nodes := range zones {
		peers := slices.DeleteFunc(slices.Clone(s.cluster.Nodes), func(node topology.Node) bool { return node.Zone == zone })
		s.beginFault(disturbLinks("delay to other zones", faultapi.LinkRule{Peers: injector.GetNodeIDs(peers), Direction: faultapi.DirectionOut, Delay: roundTrip / 2}), nodes...)
	}
}

// runSecondLoad runs another checked load on keys of its own. The result is nil after an error.
func (s *script) runSecondLoad(options bench.Options) (result *bench.Result) {
	options.KeyPrefix, options.KeyCount, options.ClientCount = "other:", max(options.KeyCount/100, 1), 1
	s.runStep("run the second load", func(ctx context.Context) error {
		load, err := bench.PrepareLoad(ctx, options)
		if err != nil {
			return err
		}
		defer load.Close()
		if options.Driver == bench.DriverClient {
			load.UseClientsOf(s.load)
		}
		if result, err = load.Run(ctx); err != nil {
			return err
		}
		return result.Check(true)
	})
	return result
}
