package clustersim

import (
	"context"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/check/simkernel"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

const (
	// maxClockDrift is just below max_clock_drift.
	maxClockDrift = 0.0049
	// maxInterruptionOrdinal bounds the system calls between the choice of a fault and its start.
	maxInterruptionOrdinal = 30
)

// faults is the state of the injection.
type faults struct {
	// healFunctions may be called more than once.
	healFunctions                   []func()
	areHealed                       bool
	hasErasedDisk, hasFrozenMachine bool
	// onNextCommand may be nil.
	onNextCommand func(*simkernel.Process)
}

// fault is the choice of one target and one duration.
type fault struct {
	*run
	target *machine
	// process is a node, a gateway or a supervisor of target, or nil.
	process  *simkernel.Process
	duration time.Duration
}

// injectFaults aims half of the faults at a process that has just logged an event.
func (r *run) injectFaults(ctx context.Context) {
	for clock.SleepUntilDone(ctx, r.random.drawInterval(r.settings.FaultInterval)) {
		f := fault{run: r, target: drawElement(r.random, r.machines...), duration: r.drawFaultDuration()}
		if servers := listServers(f.target.Machine); len(servers) > 0 {
			f.process = drawElement(r.random, servers...)
		}
		if r.random.drawBool(0.5) {
			f.waitForEvent()
		}
		r.runAction("fault", f.listFaults())
	}
}

// drawFaultDuration exceeds the election timeout in a third of the faults.
func (r *run) drawFaultDuration() time.Duration {
	timeout := r.cluster.Timing.GetMinElectionTimeout()
	if r.random.drawBool(1.0 / 3) {
		return r.random.drawLogUniform(timeout, 3*timeout)
	}
	return r.random.drawLogUniform(5*time.Millisecond, timeout)
}

func (f *fault) waitForEvent() {
	select {
	case p := <-f.events:
		if index := slices.IndexFunc(f.machines, func(m *machine) bool { return m.Machine == p.Machine }); index >= 0 {
			f.target, f.process = f.machines[index], p
			time.Sleep(f.random.drawLogUniform(time.Microsecond, 10*time.Millisecond))
		}
	case <-time.After(f.settings.FaultInterval):
	}
}

// listServers omits the processes of the test.
func listServers(m *simkernel.Machine) []*simkernel.Process {
	return slices.DeleteFunc(m.ListProcesses(), func(p *simkernel.Process) bool { return p.Arguments[0] != simkernel.ProgramPath })
}

func (f *fault) listFaults() []action {
	return []action{
		{"kill", 8, f.killProcess},
		{"terminate", 3, func() bool { return f.signalProcess(f.process, syscall.SIGTERM) }},
		{"reload", 1, func() bool { return f.signalProcess(f.target.supervisor, syscall.SIGUSR2) }},
		{"pause-process", 8, f.pauseProcess},
		{"pause-machine", 4, func() bool { return f.pauseMachine(f.target.Machine) }},
		{"pause-application", 1, func() bool { return f.pauseMachine(drawElement(f.random, f.applications...)) }},
		{"pause-command", 2, f.pauseCommand},
		{"power-loss", 4, func() bool { return f.powerOff(f.target) }},
		{"power-loss-of-several", 1, func() bool { return f.powerOff(f.drawMachines(0.7)...) }},
		{"erase-disk", 1, f.eraseDisk},
		{"isolate", 5, func() bool { return f.cutLinks(f.target.Machine, 1, 1) }},
		{"isolate-from-peers", 5, func() bool { return f.cutLinks(f.target.Machine, 1, 0) }},
		{"cut-some-links", 6, func() bool { return f.cutLinks(f.target.Machine, 0.5, 0.5) }},
		{"cut-application", 2, func() bool { return f.cutLinks(drawElement(f.random, f.applications...), 0.5, 0) }},
		{"delay-links", 3, f.delayLinks},
		{"reset-connections", 3, f.resetConnections},
		{"clock-drift", 2, f.changeClockRate},
		{"freeze", 1, f.freezeMachine},
		{"wall-clock-step", 1, f.stepWallClock},
		{"stall-disk", 3, f.stallDisk},
		{"full-disk", 2, f.fillDisk},
		{"slow-disk", 1, func() bool { return f.addDelay("disk", &f.target.DiskDelay, 100*time.Millisecond) }},
		{"loop-lag", 2, func() bool { return f.addDelay("event loops", &f.target.LoopLag, 300*time.Millisecond) }},
		{"replace-gateway", weighIf(f.settings.HasApplicationGateway, 8), f.replaceApplicationGateway},
		{"stop-archiver", weighIf(f.settings.HasArchiver, 8), f.stopArchiver},
		{"upgrade", weighIf(f.target.runsPreviousRelease, 20), func() bool { return f.upgradeMachine(f.target) }},
	}
}

// scheduleHealing calls heal after the duration of the fault, or at the end of all faults. It may be called in any process.
func (f *fault) scheduleHealing(heal func()) {
	heal = sync.OnceFunc(heal)
	f.healFunctions = append(f.healFunctions, heal)
	f.kernel.ScheduleTask(f.duration, heal)
}

func (r *run) healFaults() {
	r.areHealed = true
	for _, heal := range r.healFunctions {
		heal()
	}
	for _, m := range r.machines {
		r.upgradeMachine(m)
	}
}

// interruptProcess runs inject at once, or inside an iteration of the process.
func (f *fault) interruptProcess(description string, inject func()) bool {
	if f.process == nil {
		return false
	}
	injectOnce := func() {
		if !f.areHealed && !f.process.HasExited() {
			f.writeTrace("fault: %s %s for %v", description, describeProcess(f.process), f.duration)
			inject()
		}
	}
	if f.random.drawBool(0.3) {
		injectOnce()
	} else {
		f.process.InterruptAt(1+f.random.IntN(maxInterruptionOrdinal), injectOnce)
	}
	return true
}

func (f *fault) killProcess() bool { return f.interruptProcess("kill", f.process.Kill) }

func (f *fault) pauseProcess() bool {
	return f.interruptProcess("pause", func() { f.scheduleHealing(f.process.Pause()) })
}

func (r *run) signalProcess(p *simkernel.Process, signal syscall.Signal) bool {
	if p == nil || p.HasExited() {
		return false
	}
	r.writeTrace("fault: signal %d to %s", signal, describeProcess(p))
	p.SendSignal(signal)
	return true
}

func (f *fault) pauseMachine(m *simkernel.Machine) bool {
	f.writeTrace("fault: pause %s for %v", m.Name, f.duration)
	for _, p := range m.ListProcesses() {
		f.scheduleHealing(p.Pause())
	}
	return true
}

// pauseCommand pauses the next command of the operator, at a random point of its work.
func (f *fault) pauseCommand() bool {
	f.onNextCommand = func(p *simkernel.Process) {
		f.kernel.ScheduleTask(f.random.drawLogUniform(5*time.Millisecond, 100*time.Millisecond), func() {
			if !f.areHealed && !p.HasExited() {
				f.writeTrace("fault: pause %s for %v", describeProcess(p), f.duration)
				f.scheduleHealing(p.Pause())
			}
		})
	}
	return true
}

func (f *fault) drawMachines(probability float64) []*machine {
	return slices.DeleteFunc(slices.Clone(f.machines), func(*machine) bool { return !f.random.drawBool(probability) })
}

func (f *fault) powerOff(machines ...*machine) bool {
	for _, m := range machines {
		f.writeTrace("fault: power loss of %s for %v", m.Name, f.duration)
		f.scheduleHealing(f.keepPoweredOff(m))
	}
	return len(machines) > 0
}

func (r *run) keepPoweredOff(m *machine) (powerOn func()) {
	if m.outageCount++; m.outageCount == 1 {
		m.PowerOff(r.random.drawBool(0.8))
	}
	return func() {
		if m.outageCount--; m.outageCount == 0 {
			r.writeTrace("%s boots", m.Name)
			m.PowerOn()
			r.startSupervisor(m)
			r.startLocalReader(m)
		}
	}
}

// eraseDisk happens at most once, so that only a minority loses its data.
func (f *fault) eraseDisk() bool {
	if f.hasErasedDisk {
		return false
	}
	f.hasErasedDisk = f.powerOff(f.target)
	f.writeTrace("fault: erase the disk of %s", f.target.Name)
	f.target.EraseDisk()
	// The files may be outdated, and list a user who has been removed since.
	writeFiles(f.target.Machine, drawElement(f.random, f.firstConfiguration, f.readConfiguration()))
	return true
}

// cutLinks cuts each link of m to the cluster's machines with peerProbability, and each other one with clientProbability.
func (f *fault) cutLinks(m *simkernel.Machine, peerProbability, clientProbability float64) (hasCut bool) {
	for _, other := range append(f.listHosts(), f.operator) {
		probability := peerProbability
		if other == f.operator || slices.Contains(f.applications, other) {
			probability = clientProbability
		}
		if other != m && f.random.drawBool(probability) {
			f.writeTrace("fault: cut %s from %s for %v", m.Name, other.Name, f.duration)
			f.scheduleHealing(m.CutLink(other))
			hasCut = true
		}
	}
	return hasCut
}

func (f *fault) delayLinks() bool {
	delay := f.random.drawLogUniform(time.Millisecond, 300*time.Millisecond)
	for _, other := range f.listHosts() {
		if other != f.target.Machine && f.random.drawBool(0.6) {
			f.writeTrace("fault: delay of %v between %s and %s for %v", delay, f.target.Name, other.Name, f.duration)
			f.scheduleHealing(f.target.DelayLink(other, delay))
		}
	}
	return true
}

func (f *fault) resetConnections() bool {
	for _, other := range f.listHosts() {
		if other != f.target.Machine && f.random.drawBool(0.6) {
			f.writeTrace("fault: reset the connections between %s and %s", f.target.Name, other.Name)
			f.target.ResetConnections(other)
		}
	}
	return true
}

func (f *fault) changeClockRate() bool {
	for _, m := range f.machines {
		rate := 1 + drawElement(f.random, -maxClockDrift, 0, maxClockDrift)
		f.writeTrace("fault: the clocks of %s run at %v", m.Name, rate)
		m.SetClockRate(rate)
	}
	return true
}

func (f *fault) stepWallClock() bool {
	step := f.random.drawLogUniform(time.Millisecond, time.Minute)
	if f.settings.HasArchiver {
		step = min(step, maxWallClockError/4) // Its cuts need clocks within 5 s of its own.
	}
	step = drawElement(f.random, step, -step)
	f.writeTrace("fault: the wall clock of %s steps by %v", f.target.Name, step)
	f.target.StepWallClock(step)
	return true
}

func (f *fault) stallDisk() bool {
	f.duration = min(f.duration, f.settings.FaultDuration/2) // A stall cannot be ended early.
	f.writeTrace("fault: stall the disk of %s for %v", f.target.Name, f.duration)
	f.target.DiskStallEnd = max(f.target.DiskStallEnd, simkernel.GetTime()+f.duration)
	return true
}

func (f *fault) fillDisk() bool {
	f.writeTrace("fault: fill the disk of %s for %v", f.target.Name, f.duration)
	f.target.fillCount++
	f.target.IsDiskFull = true
	f.scheduleHealing(f.target.freeDisk)
	return true
}

func (m *machine) freeDisk() {
	m.fillCount--
	m.IsDiskFull = m.fillCount > 0
}

// freezeMachine pauses a machine together with its lease clocks. It happens at most once, and stays below max_clock_pause.
func (f *fault) freezeMachine() bool {
	if f.hasFrozenMachine {
		return false
	}
	timing := f.cluster.Timing
	f.hasFrozenMachine = true
	f.duration = time.Duration(f.random.Float64() * timing.MaxClockPause.Seconds() / timing.ElectionTimeout.Seconds() * float64(timing.GetMinElectionTimeout()))
	f.writeTrace("fault: stop the clocks of %s", f.target.Name)
	f.target.StopClocks(f.duration)
	f.pauseMachine(f.target.Machine)
	return true
}

func (f *fault) addDelay(name string, total *time.Duration, maxDelay time.Duration) bool {
	delay := f.random.drawLogUniform(time.Millisecond, maxDelay)
	f.writeTrace("fault: delay the %s of %s by %v for %v", name, f.target.Name, delay, f.duration)
	*total += delay
	f.scheduleHealing(func() { *total -= delay })
	return true
}

func (f *fault) replaceApplicationGateway() bool {
	f.writeTrace("fault: replace the gateway of %s", f.applications[0].Name)
	f.startApplicationGateway()
	return true
}

// upgradeMachine restarts the supervisor with the newest feature version.
func (r *run) upgradeMachine(m *machine) bool {
	if !m.runsPreviousRelease {
		return false
	}
	r.writeTrace("upgrade %s", m.Name)
	m.runsPreviousRelease = false
	r.signalProcess(m.supervisor, syscall.SIGTERM)
	return true
}
