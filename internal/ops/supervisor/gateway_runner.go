package supervisor

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/faultapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// gatewayInputs is what a gateway reads only when it starts. A replacement closes TLS connections, so
// it happens only after a change of these (journal/gateway-supervision.md).
type gatewayInputs struct {
	// The addresses are empty without gateway_port.
	address, listenAddress string
	securityDirectory      string
	electionTimeout        time.Duration
	// The kernel refuses writes to a running executable, so a new binary has another inode.
	executableInode uint64
}

func (s *supervisor) readGatewayInputs(machineName string) (inputs gatewayInputs, err error) {
	base, err := topology.LoadCluster(s.clusterFile)
	if err != nil {
		return inputs, err
	}
	cluster, _, err := LoadMachineCluster(base, s.Directory.GetDocumentCache(), s.Directory.GetMembersFile())
	if err != nil || cluster.GatewayPort == 0 {
		return inputs, err
	}
	var executable syscall.Stat_t
	if err := syscall.Stat(s.Executable, &executable); err != nil {
		return inputs, fmt.Errorf("executable %s: %w", s.Executable, err)
	}
	inputs = gatewayInputs{
		securityDirectory: cluster.SecurityDirectory, electionTimeout: cluster.Timing.ElectionTimeout, executableInode: executable.Ino,
	}
	inputs.address, _ = cluster.FindGatewayAddress(machineName)
	inputs.listenAddress, _ = cluster.RestoreListenHost(base, machineName).FindGatewayListenAddress(machineName)
	return inputs, nil
}

// gatewayRunner keeps the gateway of one machine running.
type gatewayRunner struct {
	supervisor  *supervisor
	machineName string
	// updateRequests holds an element while the inputs must be read again.
	updateRequests chan struct{}
	// handledCount is the value of requestCount at the start of the last completed update.
	requestCount, handledCount atomic.Uint64
	// firstUpdate receives the result of the first call of updateProcess.
	firstUpdate chan error

	mutex sync.Mutex // guards the following fields, and exchangeReport
	// process is nil while none runs. Only superviseGateway's goroutine assigns it.
	process            *gatewayProcess
	address            string
	exitErr, updateErr error
	faults             faultapi.GatewayFaults
}

// requestUpdate never blocks.
func (r *gatewayRunner) requestUpdate() {
	r.requestCount.Add(1)
	select {
	case r.updateRequests <- struct{}{}:
	default:
	}
}

func (r *gatewayRunner) runLocked(action func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	action()
}

func (r *gatewayRunner) superviseGateway(ctx context.Context) {
	s := r.supervisor
	var backoff restartBackoff
	for isFirst := true; ctx.Err() == nil; isFirst = false {
		requestCount := r.requestCount.Load()
		err := r.updateProcess(ctx)
		r.runLocked(func() {
			r.updateErr = err
			r.handledCount.Store(requestCount)
		})
		if isFirst {
			r.firstUpdate <- err
		}
		var retry <-chan time.Time
		if err != nil && ctx.Err() == nil {
			delay := backoff.computeDelay(processExit{})
			s.Logger.Warn("cannot start the gateway", "machine", r.machineName, "cause", err, "retry_delay", delay)
			retry = time.After(delay)
		}
		var hasExited chan struct{}
		if r.process != nil {
			hasExited = r.process.hasExited
		}
		select {
		case <-ctx.Done():
		case <-r.updateRequests:
		case <-retry:
		case <-hasExited:
			exit := r.process.exit
			r.runLocked(func() { r.process, r.exitErr, r.faults.IsPaused = nil, exit.cause, false })
			s.recordFailure(processName{machine: r.machineName}, exit)
			exit.hasLoaded = true
			delay := backoff.computeDelay(exit)
			s.Logger.Warn("gateway exited", "machine", r.machineName, "cause", exit.cause, "restart_delay", delay)
			clock.SleepUntilDone(ctx, delay)
		}
	}
}

// updateProcess starts, replaces or stops the process as the inputs require. A failed replacement leaves the present one running.
func (r *gatewayRunner) updateProcess(ctx context.Context) error {
	inputs, err := r.supervisor.readGatewayInputs(r.machineName)
	if err != nil || r.process != nil && r.process.inputs == inputs {
		return err
	}
	var isHeld bool
	r.runLocked(func() { isHeld = r.faults.IsHeld })
	previous := r.process
	if previous != nil && previous.inputs.listenAddress == inputs.listenAddress {
		previous = nil // It hands over, and exits by itself.
	} else if previous != nil && (inputs.address == "" || isHeld || parsePort(previous.inputs.address) == parsePort(inputs.address)) {
		stopProcess(previous.Process, shutdownTimeout) // On another listen_host, it may occupy the port.
		<-previous.hasExited
		r.runLocked(func() { r.process, previous = nil, nil })
	}
	if err := r.supervisor.gateways.stopInheritedGateways(inputs.listenAddress); err != nil {
		r.supervisor.Logger.Warn("cannot stop the previous gateway", "cause", err)
	}
	if previous == nil {
		r.runLocked(func() { r.address = inputs.address })
	}
	if inputs.address == "" || isHeld {
		return nil
	}
	process, err := r.supervisor.startGatewayProcess(ctx, r.machineName, inputs)
	if err == nil {
		if previous != nil {
			stopProcess(previous.Process, shutdownTimeout)
		}
		go r.killIfStalled(ctx, process)
		r.runLocked(func() {
			r.process, r.exitErr, r.address = process, nil, inputs.address
			r.applyFaults(r.faults.IsHeld)
		})
	}
	return err
}

func parsePort(address string) string {
	_, port, _ := net.SplitHostPort(address) // It is empty without an address.
	return port
}

// getStatus returns nil without gateway_port.
func (r *gatewayRunner) getStatus() *adminapi.GatewayStatus {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	status := &adminapi.GatewayStatus{Address: r.address, Faults: r.faults, IsUpdating: r.handledCount.Load() < r.requestCount.Load()}
	if r.address == "" {
		return nil
	}
	if r.updateErr != nil {
		status.UpdateError = r.updateErr.Error()
	}
	var err error
	switch {
	case r.process != nil:
		status.Report, err = r.process.exchangeReport(r.faults)
	case r.updateErr != nil:
		err = r.updateErr
	case r.exitErr != nil:
		err = r.exitErr
	default:
		err = errors.New("it is starting")
	}
	if err != nil {
		status.Error = err.Error()
	}
	return status
}

func (r *gatewayRunner) setFaults(faults faultapi.GatewayFaults) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.faults, r.faults.IsKilled = faults, false
	if r.process != nil {
		r.applyFaults(faults.IsKilled)
	}
	r.requestUpdate()
}

// applyFaults ignores failures: a process that has exited has a successor, and one that lags applies the faults later.
func (r *gatewayRunner) applyFaults(isKilled bool) {
	if isKilled {
		_ = r.process.Kill()
		<-r.process.hasExited
		return
	}
	_ = r.process.Signal(syscall.SIGCONT)
	if _, _ = r.process.exchangeReport(r.faults); r.faults.IsPaused {
		_ = r.process.Signal(syscall.SIGSTOP)
	}
}
