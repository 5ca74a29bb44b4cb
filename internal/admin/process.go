package admin

import (
	"errors"
	"fmt"
	"net"
	"time"

	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/topology"
)

// A node with faults enabled listens on an abstract Unix socket, only so that the kernel can
// report its process ID to the connecting process. Unlike a status request, that works while the
// process is paused. Unlike a PID file, it is never stale and never refers to another host.

func formatProcessSocket(clusterID string, node topology.Node) string {
	return fmt.Sprintf("@leasekv/%s/%d", formatTarget(clusterID, node.ID), node.AdminPort)
}

func advertiseProcess(clusterID string, node topology.Node) (net.Listener, error) {
	const acceptRetryDelay = 100 * time.Millisecond
	listener, err := net.Listen("unix", formatProcessSocket(clusterID, node))
	if err != nil {
		return nil, fmt.Errorf("process socket: %w", err)
	}
	go func() {
		for {
			switch connection, err := listener.Accept(); {
			case err == nil:
				connection.Close()
			case errors.Is(err, net.ErrClosed):
				return
			default:
				time.Sleep(acceptRetryDelay)
			}
		}
	}()
	return listener, nil
}

// ErrNoProcess means that FindProcessID found no process for a node.
var ErrNoProcess = errors.New("no process of this node runs on this host with --enable-faults")

// FindProcessID returns the process ID of a node that runs on this host with --enable-faults.
func (c *Client) FindProcessID(node topology.Node) (int, error) {
	socket, err := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
	if err != nil {
		return 0, fmt.Errorf("create socket: %w", err)
	}
	defer unix.Close(socket)
	err = unix.Connect(socket, &unix.SockaddrUnix{Name: formatProcessSocket(c.cluster.ID, node)})
	if errors.Is(err, unix.ECONNREFUSED) {
		return 0, ErrNoProcess
	} else if err != nil {
		return 0, fmt.Errorf("connect to process socket: %w", err)
	}
	credentials, err := unix.GetsockoptUcred(socket, unix.SOL_SOCKET, unix.SO_PEERCRED)
	if err != nil {
		return 0, fmt.Errorf("read SO_PEERCRED: %w", err)
	}
	if credentials.Pid <= 0 { // The process is in another PID namespace.
		return 0, ErrNoProcess
	}
	return int(credentials.Pid), nil
}
