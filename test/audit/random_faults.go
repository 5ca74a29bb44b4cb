package main

import (
	"errors"
	"math/rand/v2"
	"strconv"
	"syscall"
	"time"
)

// runWithRandomFaults injects faults into one machine at a time until run returns.
func (g *group) runWithRandomFaults(run func()) {
	faultGroup, random, isDone := g.newGroup(g.ctx, nil), g.forkRandom(), make(chan struct{})
	go func() { run(); close(isDone) }()
	for faultGroup.err == nil {
		select {
		case <-isDone:
			g.err = errors.Join(g.err, faultGroup.err)
			return
		case <-time.After(time.Duration(random.Int64N(int64(g.scaleTimeout(0.3) + time.Second)))):
			faultGroup.injectRandomFault(random)
		}
	}
	<-isDone
	g.err = errors.Join(g.err, faultGroup.err)
}

func (g *group) injectRandomFault(random *rand.Rand) {
	m := g.machines[random.IntN(len(g.machines))]
	command := []string{nodeCommand, nodeCommand, gatewayCommand, groupNodeCommand}[random.IntN(4)]
	processes := m.supervisor.listChildren(command)
	processes = processes[random.IntN(max(1, len(processes))):]
	switch pause := g.scaleTimeout(1.3 * random.Float64() * random.Float64() * random.Float64()); random.IntN(8) {
	case 0:
		g.restartMachines(0, m)
	case 7:
		// It can fail, for example if the shard is being retired.
		_ = g.runCommand(g.ctx, "transfer", "--shard", strconv.Itoa(random.IntN(len(g.shards))), "--timeout", attemptTimeout.String())
	case 1, 2, 3:
		g.logf("killing %d of the processes %q of %s", len(processes), command, m.name)
		signalProcesses(processes, syscall.SIGKILL)
	default:
		g.logf("pausing %d of the processes %q of %s for %v", len(processes), command, m.name, pause)
		g.pauseProcesses(processes, pause)
	}
}
