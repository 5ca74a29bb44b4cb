package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

// This file has operators' mistakes. Whether a command is refused or not, the record must show no harm.

// expectRefusal runs a command that must fail.
func (g *group) expectRefusal(arguments ...string) {
	if g.err == nil {
		err := g.runCommand(g.ctx, arguments...)
		g.logf("expected an error, actual %.300v", err)
		g.report.checkCondition(promiseMistakes, err != nil, "expected an error from leasekv %v", arguments)
	}
}

// runHarmlessCommand runs a command whose exit status the manual does not state.
func (g *group) runHarmlessCommand(arguments ...string) {
	if g.err == nil {
		g.logf("error: %.300v", g.runCommand(g.ctx, arguments...))
	}
}

// expectFailedStart starts a machine that must exit before it is ready.
func (g *group) expectFailedStart(description, binary, machine string, flags ...string) {
	if g.err != nil {
		return
	}
	other := *g.cluster
	other.binary, other.supervisors = binary, map[string]*supervisor{}
	err := other.startMachine(g.ctx, machine, flags...)
	other.stopSupervisors()
	g.report.checkCondition(promiseMistakes, errors.Is(err, errSupervisorExited), "expected %s to exit when started %s, actual error %v", machine, description, err)
}

func runWrongCommands(g *group) {
	backupDirectory := filepath.Join(g.directory, "obsolete-backup")
	g.runStep("backup", "--output", backupDirectory)
	g.expectReads(func() {
		g.runStep("init")
		g.runHarmlessCommand("recover", "--force", "--start-empty", "--remove-unreachable")
		g.expectRefusal("restore", "--input", backupDirectory)
		g.expectRefusal("restore", "--input", backupDirectory, "--shard", "0")
		g.expectRefusal("member", "add", "--shard", "0", g.machines[0])
		g.expectFailedStart("twice", g.binary, g.machines[0])
		g.expectFailedStart("twice, on an empty directory", g.binary, g.machines[0], "--data-dir", filepath.Join(g.directory, "empty"))
		g.waitForDebits()
	})
	// The first recover runs while some shards wait for an election.
	g.killMachines(g.machines[:2])
	g.runHarmlessCommand("recover", "--force", "--start-empty", "--timeout", settleTimeout.String())
	g.waitForDebits()
	g.expectRefusal("member", "remove", "--node", fmt.Sprint(g.nodes[g.records[0]][2]), "--timeout", "3s")
	g.startMachines(g.machines[:2])
	g.runAction(func() error { return g.refreshStatus(g.ctx) })
	g.checkMembers(func(shard shardStatus, _ memberStatus) bool { return len(shard.Members) == replicaCount }, "expected 5 members after refused changes")
}

// useWrongDirectories starts one machine on directories that are not its current one.
func useWrongDirectories(g *group) {
	machines, machine := g.machines[:1], g.machines[0]
	restartMachine := func(flags ...string) {
		g.killMachines(machines)
		g.startMachines(machines, flags...)
		g.runHarmlessCommand("init", "--timeout", "1s")
		g.runAction(func() error { return g.refreshStatus(g.ctx) })
		g.waitForDebits()
	}
	// The volume is not mounted at the first start. At the second, it holds superseded directories.
	restartMachine("--data-dir", filepath.Join(g.directory, "mount-point"))
	restartMachine()
	// The shared log is mistaken for log files, and deleted while it is in use.
	sleepFor(g.ctx, attemptTimeout)
	g.runAction(func() error { return os.RemoveAll(g.cluster.getSharedLogDirectory(machine)) })
	g.waitForDebits()
	restartMachine()
	// --recover is forgotten in the machine's configuration.
	restartMachine("--recover")
	restartMachine("--recover")
	restartMachine()
}

// returnReplacedMachine replaces a dead machine, and then starts it with its old data and cluster file. Its nodes are still probed.
func returnReplacedMachine(g *group) {
	const newMachine = "m6"
	g.oldMachine, g.newMachine = g.machines[0], newMachine+"="+loopbackHost
	g.expectReads(func() {
		g.killMachines(g.machines[:1])
		g.runStep("certs", g.newMachine)
		g.runAction(func() error { return g.cluster.copyConfig(newMachine) })
		g.startMachines([]string{newMachine}, "--join")
		g.waitForDebits()
		g.runStep(g.buildMoveCommand()...)
		g.checkReplacement()
		g.startMachines(g.machines[:1])
		g.sleepTimeouts(1.7)
	})
	g.checkReplacement()
}
