package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"
)

// machineScenarios run one after another, each on all shards. Role i is the node on g.machines[i].
var machineScenarios = []scenario{
	{"kill-machine", func(g *group) { loseMachines(g, g.machines[:1]) }},
	{"kill-two-machines", func(g *group) { loseMachines(g, g.machines[:2]) }},
	{"pause-machine", func(g *group) { silenceMachine(g, "pause") }},
	{"disconnect-machine", func(g *group) { silenceMachine(g, "isolate", "--clients") }},
	{"short-pause", pauseBriefly},
	{"slow-loop", func(g *group) { slowMachine(g, "lag", "--delay", "500ms") }},
	{"slow-links", func(g *group) { slowMachine(g, "link", "--delay", "150ms", "--loss", "0.05") }},
	{"slow-disk", func(g *group) { slowMachine(g, "disk", "--delay", "500ms") }},
	{"log-faults", disruptSharedLogs},
	{"endpoint-faults", disruptEndpoints},
	{"crash-behind-endpoint", crashBehindEndpoints},
	{"deposed-endpoint", resumeDeposedEndpoint},
	{"lost-log", func(g *group) { loseSharedLog(g, os.RemoveAll) }},
	{"old-log", func(g *group) { loseSharedLog(g, rollBackSegments) }},
	{"damaged-log", func(g *group) { loseSharedLog(g, flipBit) }},
	{"power-loss", cutMachinePower},
	{"wrong-commands", runWrongCommands},
	{"wrong-directories", useWrongDirectories},
	{"returning-machine", returnReplacedMachine},
}

func (a *audit) runMachineScenarios(ctx context.Context) error {
	for _, s := range selectScenarios(machineScenarios, a.scenario) {
		// A failover leaves a machine without leaders, on which a fault would show less.
		if err := errors.Join(a.runCommand(ctx, "transfer", "--all", "--to-preferred"), a.refreshStatus(ctx)); err != nil {
			return err
		}
		a.logf("scenario %s", s.name)
		err := a.runOperation(ctx, func(g *group) {
			g.name = s.name
			g.orderByMachine()
			g.waitForDebits()
			s.run(g)
		})
		if err != nil {
			return fmt.Errorf("scenario %s: %w", s.name, err)
		}
	}
	return nil
}

// orderByMachine gives all shards the order of machines of one of them, so that the first machine has a leader.
func (g *group) orderByMachine() {
	for _, node := range g.nodes[g.records[g.random.IntN(g.shardCount)]] {
		g.machines = append(g.machines, g.nodeMachines[node])
	}
	for _, nodes := range g.nodes {
		slices.SortFunc(nodes, func(a, b nodeID) int {
			return slices.Index(g.machines, g.nodeMachines[a]) - slices.Index(g.machines, g.nodeMachines[b])
		})
	}
}

// expectReads states that the Go client's reads continue while runFault runs.
func (g *group) expectReads(runFault func()) {
	start := getInstant()
	if runFault(); g.err == nil {
		g.minorityFaults = append(g.minorityFaults, minorityFault{span{start, getInstant()}, g.name})
	}
}

func loseMachines(g *group, machines []string) {
	g.injectMachineFault(machines, "disk", "--drop-unsynced")
	g.expectReads(func() {
		g.killMachines(machines)
		g.waitForDebits()
		g.startMachines(machines)
	})
	g.runStep("fault", "heal")
}

func silenceMachine(g *group, fault ...string) {
	g.expectReads(func() {
		g.injectMachineFault(g.machines[:1], fault...)
		g.sleepTimeouts(1)
		g.waitForDebits()
		g.runStep("fault", "heal")
		g.waitForDebits()
	})
}

// pauseBriefly lasts 2 s with the default timing.
func pauseBriefly(g *group) {
	expected := g.countElectionsWon(allRoles)
	g.expectReads(func() {
		g.injectMachineFault(g.machines[:1], "pause", "--for", g.scaleTimeout(0.2).String())
		g.sleepTimeouts(0.3)
	})
	if actual := g.countElectionsWon(allRoles); g.err == nil {
		g.report.checkCondition(promiseLeadership, maps.Equal(expected, actual), "a short pause changed the elections won from %v to %v", expected, actual)
	}
}

// slowMachine expects a handover. The manual allows "a few seconds", which handoverLimit interprets.
func slowMachine(g *group, fault ...string) {
	const handoverTarget, handoverLimit = 5 * time.Second, 10 * time.Second
	g.expectReads(func() {
		g.injectMachineFault(g.machines[:1], fault...)
		start := getInstant()
		for record, nodes := range g.nodes {
			for g.err == nil && !record.hasOtherLeader(nodes[0], start) && getInstant() < start+handoverLimit {
				g.sleepTimeouts(0.005)
			}
		}
		if duration := getInstant() - start; g.err == nil {
			g.report.addTarget(g.name+": handover", duration, handoverTarget)
			g.report.checkCondition(promiseLeadership, duration < handoverLimit, "%s: %s still had a leader after %v", g.name, g.machines[0], handoverLimit)
		}
		g.waitForDebits()
		g.runStep("fault", "heal")
	})
}

// disruptSharedLogs expects debits while no shared log works, and lets the services resume with obsolete work.
func disruptSharedLogs(g *group) {
	g.runStep("fault", "disk", "--all", "--drop-unsynced")
	g.expectReads(func() {
		for range 3 {
			g.injectMachineFault(g.machines, "pause", "--service", "log")
			g.waitForDebits()
			g.injectMachineFault(g.machines[:2], "resume", "--service", "log")
			g.injectMachineFault(g.machines[2:], "kill", "--service", "log")
			g.waitForDebits()
			sleepFor(g.ctx, attemptTimeout)
			slices.Reverse(g.machines)
		}
	})
	g.runStep("fault", "heal")
}

// disruptEndpoints moves every leader while all endpoints are paused, and then kills them.
func disruptEndpoints(g *group) {
	g.expectReads(func() {
		g.injectMachineFault(g.machines, "pause", "--service", "endpoint")
		g.runStep("transfer", "--all")
		sleepFor(g.ctx, readDeadline)
		g.waitForDebits()
		g.injectMachineFault(g.machines, "resume", "--service", "endpoint")
		for range 2 {
			sleepFor(g.ctx, attemptTimeout)
			g.injectMachineFault(g.machines, "kill", "--service", "endpoint")
		}
		sleepFor(g.ctx, attemptTimeout)
	})
}

// crashBehindEndpoints resumes the endpoints, with queued reads, before the leases of crashed leaders would have expired.
func crashBehindEndpoints(g *group) {
	for range 3 {
		sleepFor(g.ctx, time.Second)
		g.injectMachineFault(g.machines, "pause", "--service", "endpoint")
		g.runStep("fault", "kill", "--leader", strconv.Itoa(g.random.IntN(g.shardCount)))
		g.waitForDebits()
		g.injectMachineFault(g.machines, "resume", "--service", "endpoint")
	}
}

// resumeDeposedEndpoint resumes an endpoint whose deposed leaders stay paused, so that their leases are still published.
func resumeDeposedEndpoint(g *group) {
	g.injectMachineFault(g.machines[:1], "isolate")
	start := getInstant()
	g.injectMachineFault(g.machines[:1], "pause")
	g.injectMachineFault(g.machines[:1], "resume", "--service", "endpoint")
	g.waitForDebits()
	sleepFor(g.ctx, attemptTimeout)
	g.injectMachineFault(g.machines[:1], "resume")
	g.sleepTimeouts(0.1)
	g.recordExclusion(leaderRole, start, g.effectiveLease, promiseRefusal)
	g.runStep("fault", "heal")
}

// loseSharedLog is loseDisk for the shared log of the third machine. A node that was on its own log at the kill has
// lost nothing and may vote, so only the others are excluded. If one wrongly votes, its shard loses debits.
func loseSharedLog(g *group, damageDirectory func(string) error) {
	// A rollback is noticed if it goes back to before a checkpoint, which a busy node writes every 1 to 2 s.
	const minCopyAge = 3 * time.Second
	faultedMachines, directory := g.machines[2:3], g.cluster.getSharedLogDirectory(g.machines[2])
	g.injectMachineFault(faultedMachines, "pause", "--service", "log")
	g.runAction(func() error { return saveDirectory(directory) })
	g.injectMachineFault(faultedMachines, "resume", "--service", "log")
	g.runStep("transfer", "--all", "--to-machine", g.machines[0])
	sleepFor(g.ctx, minCopyAge)
	outageStart := getInstant()
	g.injectMachineFault(g.machines[3:], "isolate")
	g.waitForDebits()
	g.killMachines(faultedMachines)
	g.injectMachineFault(g.machines[:2], "isolate")
	g.runAction(func() error { return damageDirectory(directory) })
	g.startMachines(faultedMachines)
	recoveringGroup := g.selectRecovering(2)
	start := getInstant()
	g.injectMachineFault(g.machines[2:], "heal")
	g.sleepTimeouts(1.7)
	if g.err == nil {
		recoveringGroup.recordExclusion(roles{2, 3, 4}, start, 0, promiseRecovery)
	}
	g.endOutage(outageStart)
}

// selectRecovering returns the shards in which the node of role is recovering. There must be one.
func (g *group) selectRecovering(role int) *group {
	selected := &group{audit: g.audit, ctx: g.ctx, nodes: map[*shardRecord][]nodeID{}}
	g.visitMembers(roles{role}, func(record *shardRecord, member memberStatus) {
		if member.Status.Replica.IsRecovering {
			selected.nodes[record] = g.nodes[record]
		}
	})
	if g.logf("%d of %d nodes are recovering", len(selected.nodes), len(g.nodes)); g.err == nil && len(selected.nodes) == 0 {
		g.report.addViolation(promiseRecovery, "%s: no node of %s noticed the damage", g.name, g.machines[role])
	}
	return selected
}

// rollBackSegments writes the saved contents into the present segments, which thus keep their inodes, as on a rolled-back volume.
func rollBackSegments(directory string) error {
	return modifySegments(directory, func(path string, content []byte) ([]byte, error) {
		savedContent, err := os.ReadFile(filepath.Join(directory+".copy", strings.TrimPrefix(path, directory)))
		if errors.Is(err, os.ErrNotExist) {
			return make([]byte, len(content)), nil
		}
		return savedContent, err
	})
}

// cutMachinePower kills the supervisors too. Two shared logs are paused before, with records that they have not synced.
func cutMachinePower(g *group) {
	g.runStep("fault", "disk", "--all", "--drop-unsynced")
	sleepFor(g.ctx, attemptTimeout)
	start := getInstant()
	g.injectMachineFault(g.machines[:2], "pause", "--service", "log")
	g.killMachines(g.machines)
	g.startMachines(g.machines)
	g.endOutage(start)
}
