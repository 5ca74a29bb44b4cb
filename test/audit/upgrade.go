package main

import (
	"fmt"
	"os"
	"strings"
	"syscall"
)

// upgradeMachines follows docs/maintenance.md and the changelog. While the builds are mixed, each leads, and each crashes.
func upgradeMachines(g *group) {
	g.name = "upgrade"
	g.orderByMachine()
	g.runAction(g.upgradeConfig)
	for i, machine := range g.machines {
		g.runAction(func() error {
			g.cluster.stopSupervisor(machine, syscall.SIGTERM)
			return g.cluster.copyConfig(machine)
		})
		g.startMachines([]string{machine})
		g.runAction(func() error { return g.refreshStatus(g.ctx) })
		g.runStep("transfer", "--all", "--to-preferred")
		sleepFor(g.ctx, attemptTimeout)
		if i == 1 || i == 3 {
			g.injectMachineFault(g.machines[i:i+2], "kill")
			g.runAction(func() error { return g.refreshStatus(g.ctx) })
		}
		g.waitForDebits()
	}
	g.killMachines(g.machines[:1])
	g.expectFailedStart("with the old build", g.oldBinary, g.machines[0], "--config", g.cluster.configPath+".old")
	g.startMachines(g.machines[:1])
	if g.err == nil {
		g.report.addEvidence(promiseUpgrade, len(g.machines))
	}
}

// upgradeConfig makes the edits that the changelog asks for, and keeps the old file.
func (g *group) upgradeConfig() error {
	path := g.cluster.configPath
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	replacements := []string{`max_clock_pause = "3s"`, `max_clock_pause = "7s"`}
	for i, machine := range g.machines {
		line := fmt.Sprintf("\nname = %q\n", machine)
		replacements = append(replacements, line, fmt.Sprintf("%sendpoint_port = %d\n", line, g.cluster.basePort+4*replicaCount*g.shardCount-1-i))
	}
	if err := os.Rename(path, path+".old"); err != nil {
		return err
	}
	return os.WriteFile(path, []byte(strings.NewReplacer(replacements...).Replace(string(text))), 0o600)
}
