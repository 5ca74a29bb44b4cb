package supervisor

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/identityfile"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/node/fault"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
	"github.com/bellhaven-pay/leasekv/internal/sys/affinity"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

const (
	// shutdownTimeout is the time between SIGTERM and SIGKILL.
	shutdownTimeout  = 5 * time.Second
	holdPollInterval = 5 * time.Millisecond
)

// HistoryFileVariable names the file in which a node records its history across reboots.
const HistoryFileVariable = "LEASEKV_HISTORY_FILE"

// processExit describes the end of one process.
type processExit struct {
	cause  error
	uptime time.Duration
	// wasSignaled is true after SIGKILL or SIGTERM, as opposed to a failure of the node itself.
	wasSignaled bool
	// hasLoaded is true if the process is known to have loaded its data.
	hasLoaded bool
}

// isRepairedByRestart is also true after replica.ErrCorrupt, which a node can find in any entry that it applies during its start.
func (e processExit) isRepairedByRestart() bool {
	return e.wasSignaled || strings.HasPrefix(e.cause.Error(), replica.ErrCorrupt.Error())
}

// superviseNode keeps one node running until ctx is done. It returns earlier only if a voter
// fails before the supervisor is ready, and a restart cannot repair it.
func (s *supervisor) superviseNode(ctx context.Context, node topology.Node) error {
	if err := fault.RemoveState(s.Directory.GetNodeDirectory(node.ID)); err != nil {
		return adminclient.AnnotateError(node, err)
	}
	var backoff restartBackoff
	for isRestart := false; ctx.Err() == nil; {
		// ctx outlasts a removal by removalDelay, and a new process would not find its ID in the document.
		if _, isMember := s.cluster.Load().FindNode(node.ID); !isMember || s.EnableFaults && s.Directory.IsHeld(node.ID) {
			clock.SleepUntilDone(ctx, holdPollInterval)
			continue
		}
		exit := s.runNode(ctx, node, isRestart)
		isRestart = true
		if ctx.Err() != nil {
			break
		}
		if !exit.isRepairedByRestart() && !s.isReady.Load() && isVoter(s.discoverCluster(ctx), node) {
			return adminclient.AnnotateError(node, exit.cause)
		}
		s.recordFailure(processName{node.Machine, node.ID}, exit)
		s.gateways.requestUpdate(node.Machine)
		delay := backoff.computeDelay(exit)
		s.Logger.Warn("node exited", "node", node.ID, "cause", exit.cause, "restart_delay", delay)
		clock.SleepUntilDone(ctx, delay)
	}
	return ctx.Err()
}

// runNode runs one process to its end. It waits for the end of the output before it calls Wait,
// which would otherwise occupy one thread for each running node.
func (s *supervisor) runNode(ctx context.Context, node topology.Node, isRestart bool) processExit {
	startTime := time.Now()
	defer s.trackNodeProcess(node)()
	command := s.newNodeCommand(node)
	output, err := command.StderrPipe()
	if err == nil {
		err = startProcess(command)
	}
	if err != nil {
		return processExit{cause: fmt.Errorf("start process: %w", err)}
	}
	s.processIDs.Store(node.ID, command.Process.Pid)
	cancelStop := context.AfterFunc(ctx, func() { stopProcess(command.Process, shutdownTimeout) })
	defer cancelStop()
	// A first run is no crash loop, so the start of all nodes needs no further requests.
	stopWatching := func() bool { return true }
	if isRestart {
		stopWatching = s.watchLoad(ctx, node)
	}
	cause := copyOutput(output, s.Directory.GetLogFile(node.ID))
	hasLoaded := stopWatching()
	exit := waitForExit(command, cause, startTime)
	exit.hasLoaded = hasLoaded
	return exit
}

// waitForExit takes the cause that the process has printed, if any.
func waitForExit(command *exec.Cmd, cause string, startTime time.Time) processExit {
	if err := command.Wait(); command.ProcessState == nil {
		return processExit{cause: err}
	}
	status := command.ProcessState.Sys().(syscall.WaitStatus)
	if cause == "" {
		cause = command.ProcessState.String()
	}
	return processExit{
		cause:       errors.New(cause),
		uptime:      time.Since(startTime),
		wasSignaled: status.ExitStatus() == 0 || status.Signal() == syscall.SIGKILL || status.Signal() == syscall.SIGTERM,
	}
}

func (s *supervisor) newNodeCommand(node topology.Node) *exec.Cmd {
	command := exec.Command(s.Executable, "node", "--config", s.clusterFile, "--members", s.Directory.GetMembersFile(),
		"--id", strconv.FormatUint(uint64(node.ID), 10), "--data-dir", s.Directory.GetNodeDirectory(node.ID))
	if s.EnableFaults {
		command.Args = append(command.Args, "--enable-faults")
	}
	if s.IsShardCountConfirmed {
		command.Args = append(command.Args, "--confirm-shard-count")
	}
	if configuration.IsGroupNode(node.ID) {
		command.Args = []string{s.Executable, GroupNodeCommand, "--config", s.clusterFile, "--id", strconv.FormatUint(uint64(node.ID), 10)}
	}
	if s.RecoveryID != "" {
		command.Args = append(command.Args, "--recover="+s.RecoveryID, "--allow-empty-recovery")
	}
	if cpus, err := affinity.GetAllowed(); err == nil && !configuration.IsGroupNode(node.ID) && affinity.NeedsPlacement(cpus, len(s.selectNodes(s.cluster.Load()))) {
		command.Args = append(command.Args, "--place-by-role")
	}
	if s.hasReservedCPUs && !configuration.IsGroupNode(node.ID) {
		command.Args = append(command.Args, "--load-on-all-cpus")
	}
	// A node has one event loop, and each further P costs memory. An inherited value takes precedence.
	command.Env = append([]string{"GOMAXPROCS=2"}, os.Environ()...)
	command.Env = append(command.Env, HistoryFileVariable+"="+s.Directory.GetHistoryFile(node.ID), identityfile.DirectoryVariable+"="+s.IdentityDirectory, s.Directory.formatCacheVariable())
	command.Env = append(command.Env, s.Directory.formatServiceVariable(node.Machine), s.formatConfirmationVariable())
	command.ExtraFiles = []*os.File{s.lock}
	if s.counterFile != nil {
		affinity.PassCounterFile(command, s.counterFile)
	}
	return command
}

// stopProcess sends SIGTERM, and SIGKILL after timeout. It does not wait.
func stopProcess(process *os.Process, timeout time.Duration) {
	// These calls fail only if the process has exited. SIGCONT lets a paused process handle SIGTERM.
	_ = process.Signal(syscall.SIGTERM)
	_ = process.Signal(syscall.SIGCONT)
	time.AfterFunc(timeout, func() { _ = process.Kill() })
}
