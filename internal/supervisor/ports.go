package supervisor

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
)

// PortRange is a range of loopback ports that were free when it was reserved.
type PortRange struct {
	BasePort int
	locks    []io.Closer
}

// ReservePorts finds count consecutive free ports below Linux's default ephemeral range, from
// which no outgoing connection takes its port. Until Release, no other caller on this host
// receives them, also while a node that uses them is down.
func ReservePorts(count int) (*PortRange, error) {
	const firstPort, endPort, blockSize, attemptCount = 16384, 32768, 64, 200
	// A machine that joins takes a further monitor port, and its nodes skip the ports kept for those.
	const spareCount = 80
	blockCount := (count + spareCount + blockSize - 1) / blockSize
	choiceCount := (endPort-firstPort)/blockSize - blockCount + 1
	err := errors.New("the range is too small")
	for attempt := 0; attempt < attemptCount && choiceCount > 0; attempt++ {
		ports := &PortRange{BasePort: firstPort + blockSize*rand.IntN(choiceCount)}
		if err = ports.lockAndProbe(blockCount*blockSize, blockSize); err == nil {
			return ports, nil
		}
		ports.Release()
	}
	return nil, fmt.Errorf("no %d consecutive free ports between %d and %d: %w", count, firstPort, endPort, err)
}

// lockAndProbe uses one abstract Unix socket as the lock of each block of ports.
func (r *PortRange) lockAndProbe(count, blockSize int) error {
	for port := r.BasePort; port < r.BasePort+count; port++ {
		if port%blockSize == 0 {
			lock, err := net.Listen("unix", fmt.Sprintf("@leasekv-ports/%d", port))
			if err != nil {
				return err
			}
			r.locks = append(r.locks, lock)
		}
		listener, err := net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", port))
		if err != nil {
			return err
		}
		listener.Close()
	}
	return nil
}

// Release lets other callers of ReservePorts receive the ports.
func (r *PortRange) Release() {
	for _, lock := range r.locks {
		lock.Close()
	}
}
