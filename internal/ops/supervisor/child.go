package supervisor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"syscall"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/service"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/node/fault"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/sys/affinity"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

const (
	// shutdownTimeout is the time between SIGTERM and SIGKILL.
	shutdownTimeout  = 5 * time.Second
	holdPollInterval = 5 * time.Millisecond
)

// childExit describes the end of one process.
type childExit struct {
	cause  error
	uptime time.Duration
	// wasSignaled is true after SIGKILL or SIGTERM, as opposed to a failure of the node itself.
	wasSignaled bool
	// hasLoaded is true if the process is known to have loaded its data.
	hasLoaded bool
}

// superviseNode keeps one node running until ctx is done. It returns earlier only if the node
// fails before the supervisor is ready.
func (s *supervisor) superviseNode(ctx context.Context, node topology.Node) error {
	if err := fault.RemoveState(s.Directory.GetNodeDirectory(node.ID)); err != nil {
		return adminclient.AnnotateError(node, err)
	}
	return s.superviseChild(ctx, formatNodeName(node.ID), func(isRestart bool) (childExit, error) {
		exit := s.runNode(ctx, node, isRestart)
		if !exit.wasSignaled && !s.isReady.Load() {
			return exit, adminclient.AnnotateError(node, exit.cause)
		}
		return exit, nil
	}, "node exited", "node", node.ID)
}

// superviseChild repeats run until ctx is done or run returns an error. It logs each exit with message and attributes.
func (s *supervisor) superviseChild(ctx context.Context, name string, run func(isRestart bool) (childExit, error), message string, attributes ...any) error {
	var backoff restartBackoff
	for isRestart := false; ctx.Err() == nil; {
		if s.EnableFaults && s.Directory.isChildHeld(name) {
			clock.SleepUntilDone(ctx, holdPollInterval)
			continue
		}
		exit, err := run(isRestart)
		isRestart = true
		if err := cmp.Or(ctx.Err(), err); err != nil {
			return err
		}
		delay := backoff.computeDelay(exit)
		s.Logger.With(attributes...).Warn(message, "cause", exit.cause, "restart_delay", delay)
		clock.SleepUntilDone(ctx, delay)
	}
	return ctx.Err()
}

func (s *supervisor) runNode(ctx context.Context, node topology.Node, isRestart bool) childExit {
	stopWatching := func() bool { return false }
	exit := s.runChild(ctx, formatNodeName(node.ID), s.newNodeCommand(node), func(processID int) {
		s.processIDs.Store(node.ID, processID)
		// A first run is no crash loop, so the start of all nodes needs no further requests.
		stopWatching = func() bool { return true }
		if isRestart {
			stopWatching = s.watchLoad(ctx, node)
		}
	})
	exit.hasLoaded = stopWatching()
	return exit
}

// runChild runs one process to its end. It waits for the end of the output before it calls Wait,
// which would otherwise occupy one thread for each running node.
func (s *supervisor) runChild(ctx context.Context, name string, command *exec.Cmd, onStart func(processID int)) childExit {
	startTime := time.Now()
	output, err := command.StderrPipe()
	if err == nil {
		err = startProcess(command)
	}
	if err != nil {
		s.failures.Store(name, childFailure{err.Error(), time.Now()})
		return childExit{cause: fmt.Errorf("start process: %w", err)}
	}
	onStart(command.Process.Pid)
	cancelStop := context.AfterFunc(ctx, func() { stopProcess(command.Process, shutdownTimeout) })
	defer cancelStop()
	cause := copyOutput(output, s.Directory.getChildLogFile(name))
	if err := command.Wait(); command.ProcessState == nil {
		return childExit{cause: err}
	}
	status := command.ProcessState.Sys().(syscall.WaitStatus)
	if cause == "" {
		cause = command.ProcessState.String()
	}
	if status.ExitStatus() != 0 && status.Signal() != syscall.SIGTERM {
		s.failures.Store(name, childFailure{cause, time.Now()})
	}
	return childExit{
		cause:       errors.New(cause),
		uptime:      time.Since(startTime),
		wasSignaled: status.ExitStatus() == 0 || status.Signal() == syscall.SIGKILL || status.Signal() == syscall.SIGTERM,
	}
}

// newChildCommand adds the arguments, variables and files that nodes and services have in common.
func (s *supervisor) newChildCommand(machineName, subcommand string, arguments ...string) *exec.Cmd {
	command := exec.Command(s.Executable, append([]string{subcommand, "--config", s.clusterFile, "--members", s.Directory.GetMembersFile()}, arguments...)...)
	if s.EnableFaults {
		command.Args = append(command.Args, "--enable-faults")
	}
	command.Env = append(os.Environ(), service.Machine{Name: machineName, Directory: string(s.Directory), RunID: s.runID}.FormatEnvironment()...)
	command.ExtraFiles = []*os.File{s.lock}
	if s.counterFile != nil {
		affinity.PassCounterFile(command, s.counterFile)
	}
	return command
}

func (s *supervisor) newNodeCommand(node topology.Node) *exec.Cmd {
	command := s.newChildCommand(node.Machine, "node", "--id", strconv.FormatUint(uint64(node.ID), 10), "--data-dir", s.Directory.GetNodeDirectory(node.ID))
	if s.ForcesRecovery && !s.isReady.Load() {
		command.Args = append(command.Args, "--recover")
	} else if s.ForcesRecovery {
		command.Args = append(command.Args, "--after-recover")
	}
	if cpus, err := affinity.GetAllowed(); err == nil && s.machineName == "" && affinity.NeedsPlacement(cpus, len(s.selectNodes(s.cluster.Load()))) {
		command.Args = append(command.Args, "--place-by-role")
	}
	if s.hasReservedCPUs {
		command.Args = append(command.Args, "--load-on-all-cpus")
	}
	// A node has one event loop, and each further P costs memory. An inherited value takes precedence.
	command.Env = append([]string{"GOMAXPROCS=2"}, command.Env...)
	return command
}

// stopProcess sends SIGTERM, and SIGKILL after timeout. It does not wait.
func stopProcess(process *os.Process, timeout time.Duration) {
	// These calls fail only if the process has exited. SIGCONT lets a paused process handle SIGTERM.
	_ = process.Signal(syscall.SIGTERM)
	_ = process.Signal(syscall.SIGCONT)
	time.AfterFunc(timeout, func() { _ = process.Kill() })
}
