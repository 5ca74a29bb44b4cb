package chaos

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/check/injector"
	"github.com/bellhaven-pay/leasekv/internal/cluster/faultapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

// runRandomSchedule alternates between independent scripts on the shards and one fault of a whole
// machine or cluster. The seed determines the choices; their timing depends on the cluster.
func runRandomSchedule(ctx context.Context, s *session) error {
	shardSteps := listRandomShardSteps()
	clusterSteps := []func(*script){disturbMachine, disturbMachine, disturbMachine, wipeMachine}
	for _, scenario := range listStandardScenarios() {
		if scenario.clusterSteps != nil {
			clusterSteps = append(clusterSteps, scenario.clusterSteps)
		}
	}
	for round, deadline := 1, s.readClock()+s.options.Duration; s.readClock() < deadline; round++ {
		s.options.Logger.Info("random schedule", "round", round, "remaining", (deadline - s.readClock()).Round(time.Second))
		if err := s.runOnShards(ctx, s.listShards(), func(s *script) { pickRandom(s.random, shardSteps)(s) }); err != nil {
			return err
		}
		if err := s.runOnCluster(ctx, pickRandom(s.random, clusterSteps)); err != nil {
			return err
		}
	}
	return nil
}

// listRandomShardSteps returns the scripts of the standard scenarios, and mixFaults equally often.
func listRandomShardSteps() (steps []func(*script)) {
	for _, scenario := range listStandardScenarios() {
		if scenario.shardSteps != nil && !scenario.omitsPayments {
			steps = append(steps, scenario.shardSteps, mixFaults)
		}
	}
	return steps
}

func pickRandom[T any](random *rand.Rand, values []T) T { return values[random.IntN(len(values))] }

// drawSettingsFault returns a fault within the stated clock bounds.
func (s *script) drawSettingsFault() faultKind {
	direction := pickRandom(s.random, []faultapi.Direction{faultapi.DirectionBoth, faultapi.DirectionIn, faultapi.DirectionOut})
	return pickRandom(s.random, []faultKind{
		isolateNodes(),
		cutLinks(direction),
		delayLinks(direction, s.scaleTimeout(0.01+0.1*s.random.Float64())),
		reorderFrames(s.scaleTimeout(0.03), 0.2*s.random.Float64()),
		lagLoop(s.scaleTimeout(0.03)),
		skewClock(injector.BothClocks, pickRandom(s.random, []float64{-1, 1})*s.cluster.Timing.MaxClockDrift),
		stallDisk(),
	})
}

func (s *script) drawProcessFault() faultKind {
	return pickRandom(s.random, []faultKind{pauseProcess(), killProcess(), keepDown()})
}

// mixFaults gives overlapping faults to up to a majority of the nodes, and ends them in random order.
// Settings come first, because their effect can be observed only while the other nodes run.
func mixFaults(s *script) {
	nodes := append([]topology.Node{s.leader}, s.followers...)
	if s.random.IntN(3) == 0 {
		slices.Reverse(nodes)
	}
	minoritySize := len(nodes) / 2
	nodes = nodes[:1+s.random.IntN(minoritySize+1)]
	settingsCount := s.random.IntN(min(len(nodes), minoritySize) + 1)
	for index, node := range nodes {
		kind := s.drawProcessFault()
		if index < settingsCount {
			kind = s.drawSettingsFault()
		}
		kind.isOutage = index >= minoritySize
		s.beginFault(kind, node)
		s.sleepTimeouts(0.7 * s.random.Float64())
	}
	for len(s.active) > 0 {
		s.sleepTimeouts(1.2 * s.random.Float64())
		s.endFault(pickRandom(s.random, s.active))
	}
}

func disturbMachine(s *script) {
	kind := pickRandom(s.random, []faultKind{s.drawSettingsFault(), s.drawProcessFault()})
	s.holdFault(0.2+2.2*s.random.Float64(), kind, s.pickMachine()...)
}

func wipeMachine(s *script) { wipeNodes(s, s.pickMachine()...) }
