package chaos

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/check/injector"
)

// Scenario is a named fault schedule.
type Scenario struct {
	Name, Description string
	// IsStandard scenarios take a few election timeouts and stay within the stated clock bounds.
	IsStandard bool

	// Exactly one of these is set. shardSteps runs on every shard at once.
	shardSteps, clusterSteps func(*script)
	schedule                 func(context.Context, *session) error
	// isIdle stops all writes, because Raft's log comparison otherwise hides most election defects.
	isIdle            bool
	needsClientDriver bool
	needsService      bool
	// omitsPayments gives the shards no new entries at all. An open hold causes one each second, and so does a consumer of the feed.
	omitsPayments bool
	// keepsProcesses means that shardSteps restarts no node.
	keepsProcesses bool
	isSoak         bool
	// isPlanned means that no request may fail. rebalanceDelay 0 keeps leaders where they are.
	isPlanned      bool
	rebalanceDelay time.Duration
	// movesSlots selects sampled keys that a resize moves.
	movesSlots bool
	// followsFeed adds a consumer of the change feed, for P9.
	followsFeed bool
	// localArguments are further arguments of leasekv local.
	localArguments []string
}

func (c Scenario) runSteps(ctx context.Context, s *session) error {
	switch {
	case c.shardSteps != nil:
		return s.runOnShards(ctx, s.listShards(), c.shardSteps)
	case c.clusterSteps != nil:
		return s.runOnCluster(ctx, c.clusterSteps)
	}
	return c.schedule(ctx, s)
}

// ListScenarios returns all scenarios.
func ListScenarios() []Scenario {
	scenarios := slices.Concat(listStandardScenarios(), listSlowMachineScenarios(), listMaintenanceScenarios(), listResizeScenarios(), listZoneScenarios(), listServiceScenarios())
	for index := range scenarios {
		scenarios[index].IsStandard, scenarios[index].followsFeed = true, !scenarios[index].omitsPayments
	}
	return append(scenarios,
		Scenario{Name: "random", Description: "a seeded random schedule of the fault scenarios above and of mixed faults, for --duration", schedule: runRandomSchedule, followsFeed: true},
		Scenario{Name: "soak", Description: "random faults on part of the shards for --duration; memory, disk use, descriptors and p99 must level off", schedule: runSoak, isSoak: true},
		newHealingScenario(),
		Scenario{Name: "failover", Description: "measures the read gap of each kind of failover, --trials times", schedule: measureFailovers, needsClientDriver: true},
		Scenario{Name: "unbounded-freeze", Description: "unobservably stops both clocks of a cut-off leader beyond max_clock_pause; MUST FAIL with read mode lease", shardSteps: cutWithStoppedClock(injector.BothClocks, true)},
	)
}

// FindScenario returns the scenario with the given name.
func FindScenario(name string) (Scenario, error) {
	scenarios := ListScenarios()
	index := slices.IndexFunc(scenarios, func(scenario Scenario) bool { return scenario.Name == name })
	if index < 0 {
		return Scenario{}, fmt.Errorf("no scenario is named %q; see leasekv chaos list", name)
	}
	return scenarios[index], nil
}

func listStandardScenarios() []Scenario {
	return []Scenario{
		{Name: "f1-lag", Description: "the leader's loop lags 300 ms, then acknowledgements are reordered; no election", shardSteps: lagLeader, keepsProcesses: true},
		{Name: "f1-handover", Description: "the leader's loop lags 300 ms and all links work; it may hand over", shardSteps: lagLeaderWithIntactLinks, keepsProcesses: true},
		{Name: "f1-election", Description: "the leader is cut off while every loop lags 0.03 E", shardSteps: electUnderLag, keepsProcesses: true},
		{Name: "f1-restart", Description: "a lagging bare majority restarts; one of it reaches the old leader's uncommitted log", shardSteps: restartBesideNewerLog},
		{Name: "f1-lag-all", Description: "every loop lags 300 ms; no election", shardSteps: lagAllNodes, keepsProcesses: true},
		{Name: "f1-lag-cut", Description: "every loop has lagged 0.03 election_timeout for 3 s when the leader is cut off", shardSteps: cutLeaderDuringLag, keepsProcesses: true},
		{Name: "f1-lag-ended", Description: "the leader is cut off 5 s after every loop lagged 300 ms; replaced as soon as without lag", shardSteps: cutLeaderAfterLag, keepsProcesses: true},
		{Name: "f2-pause", Description: "worst drift; the leader, then all followers, pause for 0.2 E; no election", shardSteps: pauseBriefly, keepsProcesses: true},
		{Name: "f2-pause-cut", Description: "worst drift; the leader is cut off and paused for 0.2 E", shardSteps: cutWithDrift(false, true), keepsProcesses: true},
		{Name: "f2-freeze-cut", Description: "worst drift; the leader is cut off and its clocks freeze for max_clock_pause", shardSteps: cutWithDrift(true, false), keepsProcesses: true},
		{Name: "f2-both", Description: "worst drift; the leader is cut off, frozen and paused", shardSteps: cutWithDrift(true, true), keepsProcesses: true},
		{Name: "f3-machine", Description: "one machine receives every lease and is cut off", clusterSteps: cutLeadingMachine},
		{Name: "f3-restart", Description: "idle; a supporter of the lease restarts on the other side of a partition", shardSteps: restartSupporter, isIdle: true},
		{Name: "f3-high-term", Description: "a follower returns with a much higher term; one election", shardSteps: returnWithHighTerm},
		{Name: "machine-killed", Description: "a machine is killed and stays down; the other nodes answer reads", clusterSteps: loseMachines(1, keepDown())},
		{Name: "machine-paused", Description: "likewise, paused", clusterSteps: loseMachines(1, pauseProcess())},
		{Name: "machine-cut", Description: "likewise, cut off from its peers and from clients", clusterSteps: loseMachines(1, cutPeersAndClients())},
		{Name: "machine-link-cut", Description: "a leading machine loses one other machine; every gateway still reaches every leader", clusterSteps: cutMachineLinks},
		{Name: "two-machines", Description: "two machines (one, with three replicas) are killed at once", clusterSteps: loseMachines(2, keepDown())},
		{Name: "pause-leader-2s", Description: "the leader pauses for 2 s; its followers answer reads; no election if E is at least 4 s", shardSteps: pauseLeaderBriefly, keepsProcesses: true},
		{Name: "stale-follower", Description: "a minority loses its links to the leader under writes, and is read; no election", shardSteps: cutReadersFromLeader, keepsProcesses: true},
		{Name: "kill-leader", Description: "the leader is killed three times while its messages are delayed", shardSteps: killLeaders},
		{Name: "kill-minority", Description: "the leader and a follower (of five) lose power and stay down", shardSteps: killMinority},
		{Name: "kill-all", Description: "every node loses power at once, twice", clusterSteps: killAllTwice},
		{Name: "host-schedule", Description: "nodes with much data are paused and killed during their transfers and loads", clusterSteps: interruptScheduledWork},
		{Name: "full-restart", Description: "the supervisor and all nodes stop and start again", clusterSteps: restartCluster},
		{Name: "cut-leader", Description: "the leader is cut off from its peers, but not from clients", shardSteps: cutLeader, keepsProcesses: true},
		{Name: "pause-leader", Description: "the leader is paused until it is deposed, and resumes cut off", shardSteps: pauseUntilDeposed, keepsProcesses: true},
		{Name: "late-acks", Description: "acknowledgements arrive 0.5 E late, and then the leader's sends are cut", shardSteps: delayAcknowledgements, keepsProcesses: true},
		// Writes start rounds, and unconfirmed rounds make the leader step down (L6) before an overlong lease would end.
		{Name: "late-acks-idle", Description: "likewise, idle", shardSteps: delayAcknowledgements, isIdle: true, keepsProcesses: true},
		{Name: "late-acks-freeze", Description: "idle; acknowledgements arrive 2 s late, and the leader's clocks then freeze for max_clock_pause", shardSteps: freezeAfterLateAcknowledgements, isIdle: true, omitsPayments: true},
		{Name: "transfer", Description: "transfers, with the old leader hearing late and then cut off", shardSteps: transferAndCut, keepsProcesses: true},
		{Name: "partial-cut", Description: "idle; a minority loses only its links to the leader; no election", shardSteps: cutMinorityFromLeader, isIdle: true, keepsProcesses: true},
		{Name: "one-way-cut", Description: "the leader can send but hears nobody", shardSteps: cutInbound, keepsProcesses: true},
		{Name: "one-follower", Description: "the leader reaches only one follower (none, of three)", shardSteps: cutLeaderFromMajority},
		{Name: "clock-suspend", Description: "a cut-off leader's raw clock stops, as in a suspend", shardSteps: cutWithStoppedClock(injector.RawClock, true), keepsProcesses: true},
		{Name: "clock-stop", Description: "both clocks of a cut-off leader stop while its process runs", shardSteps: cutWithStoppedClock(injector.BothClocks, false), keepsProcesses: true},
		{Name: "clock-slew", Description: "the leader is cut off while boot clocks are slewed by 8.3%", shardSteps: slewClocks, keepsProcesses: true},
		{Name: "disk-stall", Description: "disks stall: a follower's, the leader's briefly, and the leader's until it hands over", shardSteps: stallDisks, keepsProcesses: true},
		{Name: "disk-failure", Description: "a sync fails on a member of a bare majority, and then on the leader", shardSteps: failDisks},
		{Name: "interrupted-catch-up", Description: "a wiped follower loses power repeatedly while it catches up, and then leads", shardSteps: interruptCatchUp},
		{Name: "p6-wipe", Description: "a holder of a write returns empty while the other holders are cut off", shardSteps: loseWrites("wiped", wipeDirectory)},
		{Name: "p6-cp-beside", Description: "likewise, with an old cp -a copy renamed into place", shardSteps: loseWrites("replaced by a copy", restoreBeside)},
		{Name: "p6-cp-over", Description: "likewise, with an old copy written over it by cp -a", shardSteps: loseWrites("restored by cp -a", restoreOver)},
		{Name: "p6-rsync", Description: "likewise, restored by rsync", shardSteps: loseWrites("restored by rsync", restoreWithRsync)},
		{Name: "p6-rsync-inplace", Description: "likewise, restored by rsync --inplace", shardSteps: loseWrites("restored by rsync --inplace", restoreWithRsyncInPlace)},
		{Name: "p6-tar", Description: "likewise, restored by tar", shardSteps: loseWrites("restored by tar", restoreWithTar)},
		{Name: "p6-bit-flip", Description: "likewise, with a flipped bit in its log", shardSteps: loseWrites("bit flipped", damageLog(flipBit))},
		{Name: "p6-truncate", Description: "likewise, with a shortened log", shardSteps: loseWrites("log truncated", damageLog(truncateData))},
	}
}
