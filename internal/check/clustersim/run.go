package clustersim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"strings"
	"sync"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/check/sim"
	"github.com/bellhaven-pay/leasekv/internal/check/simkernel"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

// The checks that the simulator of one shard lacks.
const (
	CheckAccess   sim.Check = "access"
	CheckCoverage sim.Check = "coverage"
	CheckCut      sim.Check = "cut"
	CheckHealing  sim.Check = "healing"
)

// healingTimeout bounds each wait after the end of the faults. It covers TCP's backoff, the longest promises, and two elections.
const healingTimeout = time.Minute

// run is one seed. The processes of the test share it without locks, because none is preempted.
type run struct {
	seed      uint64
	settings  settings
	random    generator
	program   func()
	isTraced  bool
	kernel    *simkernel.Kernel
	result    sim.Result
	startTime time.Time

	// focus and weightFactors hold names of actions.
	focus         []string
	weightFactors map[string]int

	machines []*machine
	// operator runs the commands and the test itself, and has no faults but those of its links.
	operator *simkernel.Machine
	// applications run the clients.
	applications []*simkernel.Machine
	// cluster is that of the operator's file after init.
	cluster *topology.Cluster
	// firstClusterFile is the content of that file before init.
	firstClusterFile []byte
	// firstConfiguration holds the operator's files from before the faults.
	firstConfiguration map[string][]byte

	faults
	losses
	workloads
	access
	copies
	// events gets the process that has logged a line, while a fault waits for one.
	events chan *simkernel.Process
}

func runSeed(seed uint64, focus []string, program func(), isTraced bool) sim.Result {
	r := &run{seed: seed, program: program, isTraced: isTraced, random: generator{rand.New(rand.NewPCG(seed, 1))}, events: make(chan *simkernel.Process)}
	r.settings, r.result.Paths = drawSettings(r.random, focus), map[sim.Path]int{}
	r.focus, r.weightFactors, r.restoreFunctions = focus, map[string]int{}, map[*machine]func(){}
	r.unplugFunctions = map[*machine][]func(){}
	r.kernel = simkernel.NewKernel(simkernel.Options{
		Seed: seed, Program: program, LinkLatency: r.settings.LinkLatency, DiskLatency: r.settings.DiskLatency, OnOutput: r.handleOutput, OnExit: r.checkExit,
	})
	r.writeTrace("%+v", r.settings)
	r.operator = r.kernel.AddMachine("operator", netip.AddrFrom4([4]byte{10, 0, 2, 1}))
	r.operator.StartProcess([]string{"test"}, nil, r.runPhases)
	r.kernel.RunUntilFinished()
	r.result.Fingerprint, r.result.StepCount, r.result.SimulatedTime = r.kernel.Fingerprint, int(r.kernel.SyscallCount), simkernel.GetTime()
	return r.result
}

func (r *run) runPhases() {
	// Times of the history then equal those of the trace.
	r.startTime = time.Now().Add(-simkernel.GetTime())
	r.createCluster()
	r.startWorkloads()
	r.startArchiver()

	var commands sync.WaitGroup
	if runScenario := findScenario(r.focus).script; runScenario != nil {
		runScenario(r)
	} else {
		ctx, cancel := context.WithTimeout(context.Background(), r.settings.FaultDuration)
		defer cancel()
		for range operatorCount {
			commands.Go(func() { r.runCommands(ctx) })
		}
		if r.settings.LosesMachines {
			r.hasErasedDisk = r.settings.ReplicaCount < 5 // With a lost machine, that would be a majority.
			commands.Go(func() { r.loseMachines(ctx) })
		}
		r.injectFaults(ctx)
	}

	r.writeTrace("all faults end")
	r.healFaults()
	r.checkResumption()
	if r.settings.HasShortReplaceAfter {
		commands.Wait()
		r.checkReplacements()
		r.checkVoterCounts()
	}
	if r.settings.LosesMachines {
		r.checkSpread(r.random.drawBool(0.5))
	}
	r.stopWorkloads()
	commands.Wait()
	r.checkConvergence()
	r.checkWorkloads()
	r.waitForFeedWatcher()
	r.checkArchive()
	r.checkExportedCuts()
	if r.settings.EndsWithLastingFault {
		r.checkLastingFault()
	}
	if r.settings.EndsWithRecover {
		r.checkRecover()
	}
	if r.settings.EndsWithRestore {
		r.checkRestore()
	}
	r.kernel.Finish()
}

// failCheck records the first violation and ends the run. It does not return.
func (r *run) failCheck(check sim.Check, format string, arguments ...any) {
	if r.result.Violation == nil {
		r.result.Violation = &sim.Violation{Seed: r.seed, Check: check, Time: simkernel.GetTime(), Detail: fmt.Sprintf(format, arguments...)}
	}
	r.kernel.Finish()
	select {}
}

// waitUntil fails the run unless isDone returns true within healingTimeout.
func (r *run) waitUntil(description string, isDone func() bool) {
	const pollInterval = 20 * time.Millisecond
	for deadline := time.Now().Add(healingTimeout); !isDone(); time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			r.failCheck(sim.CheckLiveness, "expected within %v that %s", healingTimeout, description)
		}
	}
}

func (r *run) countPath(name string) { r.result.Paths[sim.Path(name)]++ }

// writeTrace must have no effect on the run.
func (r *run) writeTrace(format string, arguments ...any) {
	if r.isTraced {
		simkernel.WriteRealOutput(2, fmt.Appendf(nil, "%10.6f %s\n", simkernel.GetTime().Seconds(), fmt.Sprintf(format, arguments...)))
	}
}

// describeProcess returns a name such as "m1/node[107]".
func describeProcess(p *simkernel.Process) string {
	return fmt.Sprintf("%s/%s[%d]", p.Machine.Name, getCommandName(p), p.ID)
}

func getCommandName(p *simkernel.Process) string { return p.Arguments[min(1, len(p.Arguments)-1)] }

// handleOutput traces each complete line, and counts each log message as a path.
func (r *run) handleOutput(p *simkernel.Process, output []byte) {
	lineStart := len(p.Output)
	for lineStart > 0 && p.Output[lineStart-1] != '\n' {
		lineStart--
	}
	p.Output = append(p.Output, output...)
	for line := range strings.Lines(string(p.Output[lineStart:])) {
		line, isComplete := strings.CutSuffix(line, "\n")
		if !isComplete {
			return
		}
		if _, fields, isLog := strings.Cut(line, " msg="); isLog {
			line = fields
			r.countPath("log/" + parseLogMessage(fields))
			r.checkRepairLine(line)
			select {
			case r.events <- p:
			default:
			}
		}
		r.writeTrace("%s: %s", describeProcess(p), line)
	}
}

func parseLogMessage(fields string) string {
	const maxSize = 70
	terminator := " "
	if quoted, isQuoted := strings.CutPrefix(fields, `"`); isQuoted {
		fields, terminator = quoted, `"`
	}
	message, _, _ := strings.Cut(fields, terminator)
	return message[:min(len(message), maxSize)]
}
