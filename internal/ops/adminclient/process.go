package adminclient

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

// ErrNoProcess means that FindProcessID found no process for a node.
var ErrNoProcess = errors.New("no process of this node runs on this host with --enable-faults")

// FindProcessID returns the process ID of a node that runs on this host with --enable-faults.
func (c *Client) FindProcessID(node topology.Node) (int, error) {
	socket, err := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
	if err != nil {
		return 0, fmt.Errorf("create socket: %w", err)
	}
	defer unix.Close(socket)
	err = unix.Connect(socket, &unix.SockaddrUnix{Name: adminapi.FormatProcessSocket(c.cluster.ID, node)})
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
