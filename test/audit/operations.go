package main

import (
	"context"
	"errors"
	"path/filepath"
	"time"
)

// runOperations runs the steps that involve the whole cluster, one after another.
func (a *audit) runOperations(ctx context.Context) error {
	for _, run := range []func(*group){checkAccess, checkRoles, cutMachine, takeBackup, replaceMachine, drainMachine, restartAll, cutPower} {
		if err := a.runOperation(ctx, run); err != nil {
			return err
		}
	}
	return nil
}

func (a *audit) runOperation(ctx context.Context, run func(*group)) error {
	g := a.newGroup(ctx, a.shards)
	run(g)
	if g.waitForDebits(); g.err != nil {
		return g.err
	}
	return a.refreshStatus(ctx)
}

func (g *group) runStep(arguments ...string) {
	if g.err == nil {
		g.err = g.runCommand(g.ctx, arguments...)
	}
}

func cutMachine(g *group) {
	g.runStep("fault", "isolate", "--machine", "m1")
	start := getInstant()
	g.sleepTimeouts(1.3)
	for _, shard := range g.shards {
		for _, member := range shard.Members {
			if record := g.records[shard.Shard]; member.Machine == "m1" {
				record.exclusions = append(record.exclusions,
					exclusion{span{start, getInstant()}, []nodeID{member.ID}, g.effectiveLease, promiseRefusal})
			}
		}
	}
	g.runStep("fault", "heal")
}

// runDuringCrash runs a command, and kills the nodes of machine shortly after its start.
// With -config, it only runs the command.
func (g *group) runDuringCrash(machine string, delay time.Duration, arguments ...string) error {
	if g.isExternal() {
		return g.runCommand(g.ctx, arguments...)
	}
	result := make(chan error)
	go func() { result <- g.runCommand(g.ctx, arguments...) }()
	sleepFor(g.ctx, delay)
	g.runStep("fault", "kill", "--machine", machine)
	return <-result
}

func (a *audit) getBackupDirectory() string { return filepath.Join(a.directory, "backup") }

func takeBackup(g *group) {
	g.backupSpan.start = getInstant()
	err := g.runDuringCrash("m3", 0, "backup", "--output", g.getBackupDirectory())
	g.backupSpan.end = getInstant()
	g.err = errors.Join(g.err, err)
}

// replaceMachine moves all nodes of one machine to a new one. As documented, an interrupted move is run again.
func replaceMachine(g *group) {
	start := getInstant()
	move := []string{"member", "move", "--from", g.oldMachine, g.newMachine, "--parallel", "32", "--timeout", settleTimeout.String()}
	if g.listenHost != "" {
		move = append(move, "--listen-host", g.listenHost)
	}
	if err := g.runDuringCrash("m4", 500*time.Millisecond, move...); err != nil {
		g.logf("repeating the interrupted move: %v", err)
		g.waitForDebits()
		g.runStep(move...)
	}
	if g.err == nil {
		g.err = g.refreshStatus(g.ctx)
	}
	for _, record := range g.records {
		record.moveSpan = span{start, getInstant()}
	}
	g.checkMembers(func(shard shardStatus, member memberStatus) bool {
		return member.Machine != g.oldMachine && len(shard.Members) == replicaCount
	}, "expected 5 members, none on "+g.oldMachine)
}

// drainMachine drains the machine that leads shard 0.
func drainMachine(g *group) {
	machine := g.nodeMachines[g.shards[0].Leader]
	if g.runStep("drain", machine, "--timeout", settleTimeout.String()); g.err == nil {
		g.err = g.refreshStatus(g.ctx)
	}
	g.checkMembers(func(shard shardStatus, member memberStatus) bool {
		return member.Machine != machine || member.ID != shard.Leader
	}, "expected no leader on the drained machine "+machine)
	g.runStep("drain", machine, "--undo", "--timeout", settleTimeout.String())
}

func restartAll(g *group) {
	oldProcesses := map[nodeID]int{}
	for _, shard := range g.shards {
		for _, member := range shard.Members {
			oldProcesses[member.ID] = member.Status.ProcessID
		}
	}
	if g.runStep("restart", "--all", "--timeout", (2 * settleTimeout).String()); g.err == nil {
		g.err = g.refreshStatus(g.ctx)
	}
	g.checkMembers(func(_ shardStatus, member memberStatus) bool {
		return member.Status.ProcessID != oldProcesses[member.ID]
	}, "expected a new process after restart --all")
}

func (g *group) checkMembers(isExpected func(shardStatus, memberStatus) bool, expectation string) {
	if g.err != nil {
		return
	}
	for _, shard := range g.shards {
		for _, member := range shard.Members {
			g.report.addEvidence(promiseMaintenance, 1)
			if !isExpected(shard, member) {
				g.report.addViolation(promiseMaintenance, "shard %d, node %d: %s", shard.Shard, member.ID, expectation)
			}
		}
	}
}

// cutPower kills every node with writes in flight, and drops what was not synced.
func cutPower(g *group) {
	g.injectFault(allRoles, "disk", "--drop-unsynced")
	g.waitForDebits()
	start := getInstant()
	g.injectFault(allRoles, "kill", "--hold")
	g.endOutage(start)
}
