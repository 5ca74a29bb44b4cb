package chaos

import (
	"fmt"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/check/history"
	"github.com/bellhaven-pay/leasekv/internal/check/injector"
	"github.com/bellhaven-pay/leasekv/internal/cluster/faultapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

// This file holds the scenarios in which machines work, but slowly.

const (
	// loadGuardDuration exceeds the time for which the successor of a slow leader must be fast before it hands over.
	loadGuardDuration = 4 * time.Second
	// slowHandoverTimeout is three times the expected duration, because the host may be loaded.
	slowHandoverTimeout = 15 * time.Second
	leaderPollInterval  = 100 * time.Millisecond
	// minSlowDelay keeps the delays that scale with the election timeout above the threshold for a handover.
	minSlowDelay = 80 * time.Millisecond
)

func listSlowMachineScenarios() []Scenario {
	newScenario := func(name, fault string, selectFault func(*script) faultKind) Scenario {
		return Scenario{
			Name: name, Description: "one machine " + fault + "; its leaders move once, and return when it is fast",
			clusterSteps: func(s *script) { slowDownMachine(s, selectFault(s)) }, rebalanceDelay: shortRebalanceDelay,
		}
	}
	return []Scenario{
		{Name: "repeated-pauses", Description: "the leader runs for 20 ms between pauses of 0.34 E; replaced as soon as a failed one", shardSteps: pauseLeaderRepeatedly},
		newScenario("slow-loop", "lags 0.05 E", func(s *script) faultKind { return lagLoop(s.scaleDelay(0.05)) }),
		newScenario("slow-links", "has a link delay of 0.08 E", func(s *script) faultKind { return delayLinks(faultapi.DirectionBoth, s.scaleDelay(0.08)) }),
		newScenario("lossy-links", "has a link delay of 0.015 E and 5% loss", func(s *script) faultKind {
			rule := faultapi.LinkRule{Direction: faultapi.DirectionBoth, Delay: s.scaleDelay(0.015), Loss: 0.05}
			return disturbLinks(fmt.Sprintf("delay of %v, %.0f%% loss", rule.Delay, 100*rule.Loss), rule)
		}),
		newScenario("slow-disk", "needs 1 s for each disk operation", func(*script) faultKind { return delayDisk(time.Second) }),
		{Name: "bulk-faults", Description: "a leading machine is killed, paused and cut off beside a bulk load, which resumes and loses no write", clusterSteps: injectFaultsBesideBulkLoad},
	}
}

func (s *script) scaleDelay(factor float64) time.Duration {
	return max(s.scaleTimeout(factor), minSlowDelay)
}

func delayDisk(delay time.Duration) faultKind {
	setDelay := func(delay time.Duration) injector.Change {
		return func(settings *faultapi.Settings) { settings.Disk.Delay = delay }
	}
	return newSettingsFault(fmt.Sprintf("disk delay of %v", delay), setDelay(delay), setDelay(0),
		func(counters faultapi.Counters) uint64 { return counters.FaultedDiskOperations })
}

func slowDownMachine(s *script, kind faultKind) {
	name := s.cluster.Machines[0].Name
	leadsShard := func() bool {
		leaders, _ := s.findLeaders()
		return slices.ContainsFunc(leaders, func(leader topology.Node) bool { return leader.Machine == name })
	}
	s.expectEvenLeaders()
	s.sleepFor(loadGuardDuration)
	slowdown := s.beginFault(kind, s.cluster.GetMachineNodes(name)...)
	for s.err == nil && leadsShard() && s.readClock() < slowdown.record.Start+slowHandoverTimeout {
		s.sleepFor(leaderPollInterval)
	}
	elapsed := s.readClock() - slowdown.record.Start
	s.recordExpectation(history.Expectations, !leadsShard(), "%s leads no shard within %v; the wait took %v", name, slowHandoverTimeout, elapsed.Round(time.Millisecond))
	s.expectStableTerms(func() { s.sleepFor(3 * shortRebalanceDelay) })
	s.endFault(slowdown)
	s.expectEvenLeaders()
}

// preventHandover cuts the links among the followers, so that none reaches a majority faster than a slow
// leader, whose lease the scenario tests. These links may be idle, so no counter confirms the fault.
func (s *script) preventHandover() *activeFault {
	rule := faultapi.LinkRule{Peers: injector.GetNodeIDs(s.followers), Direction: faultapi.DirectionBoth, IsCut: true}
	kind := disturbLinks("cut from the other followers", rule)
	kind.begin = changeSettings(injector.AddLinkRule(rule))
	return s.beginFault(kind, s.followers...)
}
