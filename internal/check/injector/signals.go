package injector

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
)

// PauseNodes sends SIGSTOP to the nodes, and waits until they have stopped. The other threads of a process run until one has taken the signal.
func (i *Injector) PauseNodes(nodes []topology.Node) error {
	const stopTimeout = 10 * time.Second
	return adminclient.ForEachNode(nodes, func(node topology.Node) error {
		err := i.signalNode(node, unix.SIGSTOP)
		for deadline := time.Now().Add(stopTimeout); err == nil && !i.IsPaused(node); time.Sleep(time.Millisecond) {
			if _, err = i.client.FindProcessID(node); err == nil && time.Now().After(deadline) {
				err = fmt.Errorf("the process has not stopped within %v", stopTimeout)
			}
		}
		return err
	})
}

// ResumeNodes sends SIGCONT to the nodes.
func (i *Injector) ResumeNodes(nodes []topology.Node) error {
	return adminclient.ForEachNode(nodes, i.resumeNode)
}

func (i *Injector) resumeNode(node topology.Node) error { return i.signalNode(node, unix.SIGCONT) }

// KillNodes sends SIGKILL to the nodes and waits until they have exited. A supervisor restarts them.
func (i *Injector) KillNodes(ctx context.Context, nodes []topology.Node) error {
	return adminclient.ForEachNode(nodes, func(node topology.Node) error { return i.killNode(ctx, node) })
}

// KillAndHold is KillNodes, but the supervisor restarts the nodes only after HealNodes. Until then the
// caller may modify their data directories.
func (i *Injector) KillAndHold(ctx context.Context, nodes []topology.Node) error {
	if i.directory == "" {
		return errors.New("holding a node needs the --data-dir of its supervisor")
	}
	return adminclient.ForEachNode(nodes, func(node topology.Node) error {
		wasHeld := i.directory.IsHeld(node.ID)
		if err := i.directory.HoldNode(node.ID); err != nil {
			return err
		}
		err := i.killNode(ctx, node)
		if err != nil && !wasHeld {
			return errors.Join(err, i.directory.ReleaseNode(node.ID))
		}
		return err
	})
}

func (i *Injector) signalNode(node topology.Node, signal unix.Signal) error {
	process, err := i.openProcess(node)
	if err != nil {
		return err
	}
	defer unix.Close(process)
	return os.NewSyscallError("pidfd_send_signal", unix.PidfdSendSignal(process, signal, nil, 0))
}

func (i *Injector) killNode(ctx context.Context, node topology.Node) error {
	const pollTimeoutMilliseconds = 50
	process, err := i.openProcess(node)
	if err != nil {
		return err
	}
	defer unix.Close(process)
	if err := unix.PidfdSendSignal(process, unix.SIGKILL, nil, 0); err != nil {
		return os.NewSyscallError("pidfd_send_signal", err)
	}
	for ctx.Err() == nil {
		// A pidfd becomes readable when all threads of the process have exited.
		readyCount, err := unix.Poll([]unix.PollFd{{Fd: int32(process), Events: unix.POLLIN}}, pollTimeoutMilliseconds)
		if readyCount > 0 || err != nil && !errors.Is(err, unix.EINTR) {
			return os.NewSyscallError("poll", err)
		}
	}
	return fmt.Errorf("wait for the process to exit: %w", context.Cause(ctx))
}

// openProcess returns a pidfd of the node. It looks the process up again after opening, so that
// a reused process ID never receives a signal.
func (i *Injector) openProcess(node topology.Node) (int, error) {
	processID, err := i.client.FindProcessID(node)
	if err != nil {
		return 0, err
	}
	process, err := unix.PidfdOpen(processID, 0)
	if errors.Is(err, unix.ESRCH) {
		return 0, adminclient.ErrNoProcess
	} else if err != nil {
		return 0, os.NewSyscallError("pidfd_open", err)
	}
	if currentID, _ := i.client.FindProcessID(node); currentID != processID {
		unix.Close(process)
		return 0, adminclient.ErrNoProcess
	}
	return process, nil
}
