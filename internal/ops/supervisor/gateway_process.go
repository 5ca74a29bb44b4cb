package supervisor

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/faultapi"
)

// gatewayReportTimeout is the time after which a gateway counts as stalled.
const gatewayReportTimeout = 900 * time.Millisecond

// gatewayProcess is one process of a gateway.
type gatewayProcess struct {
	*os.Process
	// isInherited marks a process of an earlier program of this supervisor. Of the fields below, it has only hasExited.
	isInherited bool
	inputs      gatewayInputs
	control     *os.File
	reports     chan adminapi.GatewayReport
	// silentCheckCount is reset by all output on control.
	silentCheckCount atomic.Int64
	// hasExited is closed once exit is set.
	hasExited chan struct{}
	exit      processExit
}

// startGatewayProcess returns once the new process listens. That process has then replaced any other on its address.
func (s *supervisor) startGatewayProcess(ctx context.Context, machineName string, inputs gatewayInputs) (*gatewayProcess, error) {
	sockets, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC|syscall.SOCK_NONBLOCK, 0)
	if err != nil {
		return nil, os.NewSyscallError("socketpair", err)
	}
	p := &gatewayProcess{inputs: inputs, control: os.NewFile(uintptr(sockets[0]), "gateway"), reports: make(chan adminapi.GatewayReport, 1), hasExited: make(chan struct{})}
	command := exec.Command(s.Executable, "gateway", "--config", s.clusterFile, "--members", s.Directory.GetMembersFile(),
		"--machine", machineName, "--replace", "--supervisor-fd=3")
	command.Env = append(command.Environ(), s.Directory.formatCacheVariable())
	command.Env = append(command.Environ(), s.Directory.formatServiceVariable(machineName))
	// It does not inherit the lock of the directory, which a reloading supervisor must acquire again.
	command.ExtraFiles = []*os.File{os.NewFile(uintptr(sockets[1]), "supervisor")}
	startTime := time.Now()
	output, err := command.StderrPipe()
	if err == nil {
		err = startOnThread(mainThreadQueue, command)
	}
	if command.ExtraFiles[0].Close(); err != nil {
		p.control.Close()
		return nil, fmt.Errorf("start process: %w", err)
	}
	p.Process = command.Process
	s.gateways.processes.Store(p, true)
	go p.receiveReports()
	go func() {
		p.exit = waitForExit(command, copyOutput(output, s.Directory.GetGatewayLogFile(machineName)), startTime)
		s.gateways.processes.Delete(p)
		p.control.Close()
		close(p.hasExited)
	}()
	select {
	case <-p.reports:
		return p, nil
	case <-p.hasExited:
		return nil, p.exit.cause
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

func (p *gatewayProcess) receiveReports() {
	for decoder := json.NewDecoder(controlReader{p}); ; {
		var report adminapi.GatewayReport
		if decoder.Decode(&report) != nil {
			return
		}
		select {
		case p.reports <- report:
		default: // The request has timed out.
		}
	}
}

// exchangeReport makes the gateway apply faults, and returns its report. Calls must not overlap.
func (p *gatewayProcess) exchangeReport(faults faultapi.GatewayFaults) (*adminapi.GatewayReport, error) {
	select {
	case <-p.reports:
	default:
	}
	deadline := time.Now().Add(gatewayReportTimeout)
	if err := errors.Join(p.control.SetWriteDeadline(deadline), json.NewEncoder(p.control).Encode(faults)); err != nil {
		return nil, fmt.Errorf("process %d does not respond: %w", p.Pid, err)
	}
	select {
	case report := <-p.reports:
		return &report, nil
	case <-p.hasExited:
		return nil, p.exit.cause
	case <-time.After(time.Until(deadline)):
		return nil, fmt.Errorf("process %d has not responded within %v", p.Pid, gatewayReportTimeout)
	}
}
