package clustersim

import (
	"fmt"
	"io/fs"
	"net/netip"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/check/sim"
	"github.com/bellhaven-pay/leasekv/internal/check/simkernel"
	"github.com/bellhaven-pay/leasekv/internal/cluster/faultapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
)

const (
	configurationDirectory = "/etc/leasekv"
	clusterFile            = configurationDirectory + "/cluster.toml"
	// restartDelay is RestartSec of packaging/leasekv.service.
	restartDelay     = time.Second
	applicationCount = 2
	// maxWallClockError bounds the first offset of a wall clock.
	maxWallClockError = time.Second
	// commandTimeout exceeds the --timeout of every command.
	commandTimeout = 5 * time.Minute
)

// machine is one of the cluster's machines.
type machine struct {
	*simkernel.Machine
	// supervisor is the last one that has started.
	supervisor          *simkernel.Process
	runsPreviousRelease bool
	// isSpare is true if the first cluster file lacks the machine.
	isSpare bool
	zone    string
	// fillCount is the number of faults that keep the disk full.
	fillCount int
	// outageCount is the number of faults that keep the machine powered off.
	outageCount int
}

// createCluster does the steps of an operator.
func (r *run) createCluster() {
	s := r.settings
	arguments := []string{"config", "--shards", strconv.Itoa(s.ShardCount), "--replicas", strconv.Itoa(s.ReplicaCount), "--profile", s.Profile, "--rebalance-delay", "2s"}
	if s.ReadMode != "" {
		arguments = append(arguments, "--read-mode", s.ReadMode)
	}
	if s.UsesTLS {
		arguments = append(arguments, "--tls")
	} else {
		arguments = append(arguments, "--allow-insecure")
	}
	for index := range s.MachineCount {
		m := r.addMachine()
		if arguments = append(arguments, m.Address.String()); s.ZoneCount > 0 {
			m.zone = fmt.Sprint("z", 1+index%s.ZoneCount)
			arguments[len(arguments)-1] += "@" + m.zone
		}
	}
	r.firstClusterFile = r.requireCommand(arguments...).Output
	r.operator.WriteFile(clusterFile, r.firstClusterFile, 0o644)
	if s.UsesTLS {
		r.requireCommand("certs", "--config", clusterFile)
	}
	if s.HasSpareMachine {
		spare := r.addMachine()
		if spare.isSpare = true; s.UsesTLS {
			r.requireCommand("certs", "--config", clusterFile, spare.formatArgument())
		}
	}
	for _, m := range r.machines {
		writeFiles(m.Machine, r.readConfiguration())
		r.startSupervisor(m)
	}
	r.requireCommand("init", "--config", clusterFile)
	if s.HasShortReplaceAfter {
		r.requireCommand("setting", "set", "replace_after="+replaceAfter.String(), "--config", clusterFile)
	}
	r.createUsers()
	var err error
	if r.cluster, err = topology.LoadCluster(clusterFile); err != nil {
		r.failCheck(sim.CheckProcessFailure, "load the cluster file: %v", err)
	}
	for index := range applicationCount {
		r.applications = append(r.applications, r.kernel.AddMachine(fmt.Sprint("app", index+1), netip.AddrFrom4([4]byte{10, 0, 1, byte(index + 1)})))
	}
	r.firstConfiguration = r.readConfiguration()
	for _, m := range r.applications {
		writeFiles(m, r.firstConfiguration)
	}
	for _, m := range r.machines {
		go r.restartSupervisors(m)
	}
	if s.HasApplicationGateway {
		r.startApplicationGateway()
	}
}

func (r *run) addMachine() *machine {
	number := len(r.machines) + 1
	m := &machine{Machine: r.kernel.AddMachine(fmt.Sprint("m", number), netip.AddrFrom4([4]byte{10, 0, 0, byte(number)}))}
	m.CPUCount, m.runsPreviousRelease = r.settings.CPUCount, r.settings.HasPreviousRelease && (number == 1 || r.random.drawBool(0.7))
	offset := r.random.drawLogUniform(time.Millisecond, maxWallClockError)
	m.StepWallClock(drawElement(r.random, -offset, 0, offset))
	r.machines = append(r.machines, m)
	return m
}

// formatArgument returns the MACHINE of leasekv member.
func (m *machine) formatArgument() string {
	if m.isSpare {
		return strings.TrimSuffix(m.Name+"="+m.Address.String()+"@"+m.zone, "@")
	}
	return m.Name
}

// startApplicationGateway also replaces a running one.
func (r *run) startApplicationGateway() {
	r.startProgram(r.applications[0], nil, "gateway", "--replace", "--listen", r.getApplicationGatewayAddress(),
		"--incarnation", r.cluster.Incarnation.String(), "--seeds", strings.Join(r.cluster.ListSeedAddresses(0), ","))
}

func (r *run) getApplicationGatewayAddress() string {
	return r.applications[0].Address.String() + ":6379"
}

// drawGatewayAddress selects among the gateways of the machines and that of an application.
func (r *run) drawGatewayAddress() string {
	if r.settings.HasApplicationGateway && r.random.drawBool(0.5) {
		return r.getApplicationGatewayAddress()
	}
	return r.getGatewayAddress(drawElement(r.random, r.machines...))
}

// listHosts returns the machines of the cluster and of the applications.
func (r *run) listHosts() []*simkernel.Machine {
	hosts := slices.Clone(r.applications)
	for _, m := range r.machines {
		hosts = append(hosts, m.Machine)
	}
	return hosts
}

// readConfiguration returns the operator's files by their paths. It must run on the operator's machine.
func (r *run) readConfiguration() map[string][]byte {
	files := map[string][]byte{}
	_ = filepath.WalkDir(configurationDirectory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files[path] = r.operator.ReadFile(path)
		}
		return nil
	})
	return files
}

func writeFiles(target *simkernel.Machine, files map[string][]byte) {
	for _, path := range sortKeys(files) {
		target.WriteFile(path, files[path], 0o600)
	}
}

func (r *run) startProgram(m *simkernel.Machine, environment []string, arguments ...string) *simkernel.Process {
	return m.StartProcess(append([]string{simkernel.ProgramPath}, arguments...), append(environment, "HOME=/root"), r.program)
}

// One seed in sealingSeedInterval seals about thirty request IDs at a time.
const sealingSeedInterval = 3

func (r *run) startSupervisor(m *machine) {
	var environment []string
	if m.runsPreviousRelease {
		environment = append(environment, "LEASEKV_SIMULATED_PREVIOUS_RELEASE=1")
	}
	if r.seed%sealingSeedInterval == 1 {
		environment = append(environment, faultapi.SealCostVariable+"=4096")
	}
	m.supervisor = r.startProgram(m.Machine, environment, "machine", "--config", clusterFile, "--name", m.Name, "--data-dir", "/var/lib/leasekv", fmt.Sprint("--join=", m.isSpare))
}

// restartSupervisors is the process manager of m.
func (r *run) restartSupervisors(m *machine) {
	for {
		m.supervisor.WaitForExit(time.Hour)
		if time.Sleep(r.random.drawLogUniform(time.Millisecond, restartDelay)); m.supervisor.HasExited() && !m.IsDown() {
			r.startSupervisor(m)
		}
	}
}

// executeCommand runs leasekv on the operator's machine.
func (r *run) executeCommand(arguments ...string) (p *simkernel.Process, isSuccess bool) {
	return r.executeCommandOn(r.operator, arguments...)
}

func (r *run) executeCommandOn(m *simkernel.Machine, arguments ...string) (p *simkernel.Process, isSuccess bool) {
	r.writeTrace("leasekv %s", strings.Join(arguments, " "))
	p = r.startProgram(m, nil, arguments...)
	if r.onNextCommand != nil {
		r.onNextCommand(p)
		r.onNextCommand = nil
	}
	status := p.WaitForExit(commandTimeout)
	if !p.HasExited() {
		r.failCheck(sim.CheckLiveness, "leasekv %s has not ended within %v", strings.Join(arguments, " "), commandTimeout)
	}
	return p, status == 0
}

func (r *run) requireCommand(arguments ...string) *simkernel.Process {
	return r.requireCommandOn(r.operator, arguments...)
}

func (r *run) requireCommandOn(m *simkernel.Machine, arguments ...string) *simkernel.Process {
	p, isSuccess := r.executeCommandOn(m, arguments...)
	if !isSuccess {
		r.failCheck(sim.CheckLiveness, "leasekv %s has failed: %s", strings.Join(arguments, " "), findError(p))
	}
	return p
}

// findError returns the lines of the error that has ended p.
func findError(p *simkernel.Process) string {
	_, text, _ := strings.Cut("\n"+string(p.Output), "\n"+supervisor.ErrorPrefix)
	return strings.ReplaceAll(strings.TrimSpace(text), "\n"+supervisor.ErrorPrefix, "; ")
}

// expectedExitCauses are parts of the errors with which a server may exit under the faults of a run.
var expectedExitCauses = []string{
	// A supervisor that is asked to stop kills its nodes after a timeout.
	"the stop was not clean",
	"the node has stopped before it had copied its last writes from the shared log",
	"no space left on device",
	// Of two successors at one time, only one replaces a gateway.
	"replace the gateway at 10.0.1.1",
}

// checkExit runs in the process that exits.
func (r *run) checkExit(p *simkernel.Process, status int) {
	r.writeTrace("%s exits with %d", describeProcess(p), status)
	if status == 0 || p.Machine == r.operator || p.Machine == r.archiveHost {
		return
	}
	cause := findError(p)
	index := slices.IndexFunc(expectedExitCauses, func(expected string) bool { return strings.Contains(cause, expected) })
	if index < 0 {
		r.failCheck(sim.CheckProcessFailure, "%s exits with %d: %s", describeProcess(p), status, cause)
	}
	r.countPath("exit/" + expectedExitCauses[index])
}

// checkConvergence expects that all plans end, and that every node then runs and has caught up.
func (r *run) checkConvergence() {
	arguments := []string{"plan", "wait", "--config", clusterFile, "--timeout", (2 * healingTimeout).String()}
	p, isSuccess := r.executeCommand(arguments...)
	for !isSuccess && strings.HasSuffix(findError(p), "was cancelled") {
		p, isSuccess = r.executeCommand(arguments...)
	}
	if !isSuccess {
		r.failCheck(sim.CheckLiveness, "the plans have not ended: %s", findError(p))
	}
	for deadline := time.Now().Add(healingTimeout); ; time.Sleep(time.Second / 2) {
		p, isSuccess := r.executeCommand("status", "--config", clusterFile)
		problems := listProblems(string(p.Output))
		if isSuccess && len(problems) == 0 {
			return
		}
		if time.Now().After(deadline) {
			r.failCheck(sim.CheckLiveness, "the cluster is not healthy after %v: %s %s", healingTimeout, strings.Join(problems, "; "), findError(p))
		}
	}
}

// listProblems takes the output of leasekv status. It omits the warnings of saved writes and of crashes, which outlast their causes.
func listProblems(status string) []string {
	_, table, _ := strings.Cut(status, "EXAMPLE\n")
	table, _, _ = strings.Cut(table, "\n\n")
	return slices.DeleteFunc(strings.Split(table, "\n"), func(row string) bool {
		return row == "" || strings.Contains(row, "writes replaced") || strings.Contains(row, " crashed ")
	})
}
