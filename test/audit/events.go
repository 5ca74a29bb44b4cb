package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"
	"time"
)

// events affect the shared processes of machines, whole zones, or the slot map. They run one after another.
var events = []scenario{
	{"pause-leaders", pauseLeaders},
	{"bursts", overflowServices},
	{"services", disturbServices},
	{"grow", func(g *group) { g.resizeCluster(g.shardCount + (g.shardCount+3)/4) }},
	{"kill-zone", func(g *group) { g.restartMachines(1.5, g.selectZone()...) }},
	{"rules", revokeRule},
	{"supervisors", disturbSupervisors},
	{"memory-limit", exceedMemoryLimit},
	{"pause-zone", pauseZone},
	{"shrink", func(g *group) { g.resizeCluster(max(1, g.shardCount-(g.shardCount+7)/8)) }},
	{"cut-zone", cutZone},
	{"hot-moves", func(g *group) { g.runWithRandomFaults(func() { g.moveHotKeys(3) }) }},
	{"wipe-machine", wipeMachine},
	{"reload", reloadMachines},
	{"restart-plan", interruptRestart},
	{"power-loss", cutPowerDuringResize},
	{"random", func(g *group) { g.runWithRandomFaults(func() { g.sleepTimeouts(2); sleepFor(g.ctx, 5*time.Second) }) }},
}

// eventsWithoutRestarts restart no node.
var eventsWithoutRestarts = []string{"pause-leaders", "bursts", "services", "pause-zone", "cut-zone"}

// runEvents runs each selected event once, and then random ones until the duration has passed.
func (a *audit) runEvents(ctx context.Context) error {
	selected := selectScenarios(events, a.scenario)
	for i := 0; i < len(selected) || getInstant() < a.loadSpan.start+a.duration; i++ {
		event := selected[a.random.IntN(len(selected))]
		if i < len(selected) {
			event = selected[i]
		}
		if err := a.runEvent(ctx, event); err != nil {
			return err
		}
	}
	if a.scenario != "" {
		return nil
	}
	return a.runEvent(ctx, scenario{"backup", takeBackupDuringMoves})
}

func (a *audit) runEvent(ctx context.Context, event scenario) error {
	a.logf("event %s", event.name)
	g, start := a.newGroup(ctx, nil), getInstant()
	event.run(g)
	g.waitUntilSettled()
	if a.profile == "fast" && !slices.Contains(eventsWithoutRestarts, event.name) {
		for _, record := range a.records {
			record.longPromises = append(record.longPromises, span{start, getInstant() + maxAdaptiveTimeout})
		}
	}
	if g.err != nil {
		return fmt.Errorf("event %s: %w", event.name, g.err)
	}
	a.logf("longest debits of the event: %v", a.progress.takeLongestDebits())
	return nil
}

// waitUntilSettled waits for a healthy cluster, in which each path reads and debits the keys of each record again.
func (g *group) waitUntilSettled() {
	if g.err == nil {
		g.err = g.refreshStatus(g.ctx)
	}
	if start := getInstant(); g.err == nil {
		var stalled string
		if err := waitUntil(g.ctx, "answers on every path", func() bool { stalled = g.progress.findStalledClient(start); return stalled == "" }); err != nil {
			g.err = fmt.Errorf("%s: %w", stalled, err)
		}
	}
}

func (g *group) selectMachine() *machine { return g.machines[g.random.IntN(len(g.machines))] }

func (g *group) selectZone() []*machine {
	zone := g.selectMachine().zone
	return slices.DeleteFunc(slices.Clone(g.machines), func(m *machine) bool { return m.zone != zone })
}

// selectReconciler returns the machine whose supervisor executes the plans.
func (g *group) selectReconciler() *machine {
	status, _ := g.cluster.getStatus(g.ctx)
	return g.machines[max(0, slices.IndexFunc(g.machines, func(m *machine) bool { return m.name == status.ConfigurationGroup.LeaderMachine }))]
}

func (g *group) startMachines(machines ...*machine) {
	g.err = errors.Join(g.err, visitMachines(machines, func(m *machine) error { return m.startMachine(g.ctx) }))
}

// restartMachines kills machines, and starts them after timeoutCount election timeouts.
func (g *group) restartMachines(timeoutCount float64, machines ...*machine) {
	for _, m := range machines {
		g.logf("killing the supervisor of %s", m.name)
		signalProcesses([]*os.Process{m.supervisor.process}, syscall.SIGKILL)
	}
	for _, m := range machines {
		m.killMachine()
	}
	g.sleepTimeouts(timeoutCount)
	g.startMachines(machines...)
}

func (g *group) pauseProcesses(processes []*os.Process, duration time.Duration) {
	signalProcesses(processes, syscall.SIGSTOP)
	sleepFor(g.ctx, duration)
	signalProcesses(processes, syscall.SIGCONT)
}

func (g *group) listChildren(command string) (children []*os.Process) {
	for _, m := range g.machines {
		children = append(children, m.supervisor.listChildren(command)...)
	}
	return children
}

// disturbServices pauses gateways and nodes for about the time after which the other one takes over, and then kills the gateways.
func disturbServices(g *group) {
	for range 40 {
		processes := g.selectMachine().supervisor.listChildren([]string{gatewayCommand, nodeCommand}[g.random.IntN(2)])
		g.pauseProcesses(processes, time.Duration(1+g.random.IntN(150))*time.Millisecond)
		sleepFor(g.ctx, time.Duration(g.random.IntN(100))*time.Millisecond)
	}
	g.pauseProcesses(g.selectMachine().supervisor.listChildren(gatewayCommand), 3*time.Second)
	for range 3 {
		signalProcesses(g.selectMachine().supervisor.listChildren(gatewayCommand), syscall.SIGKILL)
		sleepFor(g.ctx, 700*time.Millisecond)
	}
	g.pauseProcesses(g.listChildren(gatewayCommand), 500*time.Millisecond)
	sleepFor(g.ctx, time.Second)
	signalProcesses(g.listChildren(gatewayCommand), syscall.SIGKILL)
}

// disturbSupervisors expects that the shards serve without the supervisors and the configuration group.
func disturbSupervisors(g *group) {
	processes := g.listChildren(groupNodeCommand)
	for _, m := range g.machines {
		processes = append(processes, m.supervisor.process)
	}
	signalProcesses(processes, syscall.SIGSTOP)
	signalProcesses(g.selectMachine().supervisor.listChildren(nodeCommand), syscall.SIGKILL)
	g.sleepTimeouts(0.5)
	g.waitForDebits()
	signalProcesses(processes, syscall.SIGCONT)
	signalProcesses(g.listChildren(groupNodeCommand), syscall.SIGKILL)
}

// reloadMachines makes two supervisors execute their binary again, and so hand their gateways' connections over.
func reloadMachines(g *group) {
	for range 2 {
		m := g.selectMachine()
		g.runStep("drain", m.name)
		oldNodes := m.supervisor.listChildren(nodeCommand)
		signalProcesses([]*os.Process{m.supervisor.process}, syscall.SIGUSR2)
		if g.err == nil {
			g.err = waitUntil(g.ctx, "the exit of the nodes of "+m.name, func() bool {
				return !slices.ContainsFunc(oldNodes, func(node *os.Process) bool { return node.Signal(syscall.Signal(0)) == nil })
			})
		}
		g.runStep("drain", m.name, "--undo")
	}
}

func pauseZone(g *group) {
	var processes []*os.Process
	for _, m := range g.selectZone() {
		processes = append(processes, m.listProcesses()...)
	}
	g.pauseProcesses(processes, g.scaleTimeout(1.3))
}

// cutZone lets clients reach the isolated leaders and their gateways.
func cutZone(g *group) {
	g.runStep("fault", "isolate", "--zone", g.selectMachine().zone)
	g.sleepTimeouts(1.3)
	g.runStep("fault", "heal")
}

// revokeRule expects that a revocation outlasts the restart of a machine.
func revokeRule(g *group) {
	changeRules(g)
	sleepFor(g.ctx, 5*pollInterval)
	g.restartMachines(0, g.selectReconciler())
	g.waitUntilSettled()
	changeRules(g)
}

// exceedMemoryLimit lowers the limit below the data of every shard, so that new debits must get OOM.
func exceedMemoryLimit(g *group) {
	start := getInstant()
	g.report.hasLoweredMemoryLimit.Store(true)
	g.runStep("setting", "set", "memory_limit_mib=1")
	sleepFor(g.ctx, 2*time.Second)
	writers := map[path]sender{}
	for _, p := range loadPaths {
		writers[p] = g.clientSet.newWriter(p, g.random)
	}
	for _, record := range g.records {
		for p, s := range writers {
			// A debit that executes here also fails the check of the account's final balance.
			reply := s.sendRequest(g.ctx, "DEBIT", record.keys[0], 1, g.requestCount.Add(1))
			if g.report.addEvidence(promiseCommands, 1); g.err == nil && formatReply(reply) != memoryErrorClass {
				g.report.addViolation(promiseCommands, "at %v: expected OOM for %s, actual %v", getInstant(), p, reply)
			}
		}
	}
	g.runStep("setting", "set", "memory_limit_mib=8192")
	for _, record := range g.records {
		record.memoryShortages = append(record.memoryShortages, span{start, getInstant()})
	}
}

// interruptRestart kills the supervisor that executes a rolling restart, and expects that the plan restarts every node.
func interruptRestart(g *group) {
	isDone, reconciler := make(chan error), g.selectReconciler()
	planGroup := g.newGroup(g.ctx, nil)
	go func() { restartAll(planGroup); isDone <- planGroup.err }()
	sleepFor(g.ctx, time.Second+time.Duration(g.random.Int64N(int64(3*time.Second))))
	g.restartMachines(0.3, reconciler)
	g.err = errors.Join(g.err, <-isDone)
}
