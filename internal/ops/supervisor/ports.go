package supervisor

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"time"
)

const (
	// blockSize ports share one lock.
	blockSize = 64
	// Linux's default of ip_local_port_range.
	defaultFirstEphemeralPort, defaultLastEphemeralPort = 32768, 60999
)

// PortRange is a range of loopback ports that were free when it was reserved.
type PortRange struct {
	BasePort int
	locks    []io.Closer
}

// ReservePorts finds count consecutive free ports outside the host's ephemeral range, so that no
// outgoing connection takes one. Until Release, no other caller on this host receives them, also
// while a node that uses them is down. If other callers hold too many, it waits for up to a minute.
func ReservePorts(count int) (*PortRange, error) {
	const immediateCount, attemptCount, retryDelay = 200, 6200, 10 * time.Millisecond
	firstPort, endPort := selectPortRange(readEphemeralRange())
	// A machine that joins takes a further monitor port, and its nodes skip the ports kept for those.
	const spareCount = 80
	blockCount := (count + spareCount + blockSize - 1) / blockSize
	choiceCount := (endPort-firstPort)/blockSize - blockCount + 1
	err := errors.New("the range is too small")
	for attempt := 0; attempt < attemptCount && choiceCount > 0; attempt++ {
		ports := &PortRange{BasePort: firstPort + blockSize*rand.IntN(choiceCount)}
		if err = ports.lockAndProbe(blockCount * blockSize); err == nil {
			return ports, nil
		}
		if ports.Release(); attempt >= immediateCount {
			time.Sleep(retryDelay)
		}
	}
	return nil, fmt.Errorf("no %d consecutive free ports between %d and %d: %w", count, firstPort, endPort, err)
}

// readEphemeralRange returns the ports of outgoing connections, or the default if /proc does not show them.
func readEphemeralRange() (firstPort, lastPort int) {
	text, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	if _, err := fmt.Sscan(string(text), &firstPort, &lastPort); err != nil {
		return defaultFirstEphemeralPort, defaultLastEphemeralPort
	}
	return firstPort, lastPort
}

// selectPortRange prefers the upper half of the ports below the ephemeral range, and then the ports
// above it. If neither has minCount ports, a collision with an outgoing connection is unavoidable.
func selectPortRange(firstEphemeralPort, lastEphemeralPort int) (firstPort, endPort int) {
	const minCount, portCount = 2048, 1 << 16
	endPort = min(firstEphemeralPort, defaultFirstEphemeralPort) / (2 * blockSize) * (2 * blockSize)
	if endPort/2 >= minCount {
		return endPort / 2, endPort
	}
	if firstPort = (lastEphemeralPort/blockSize + 1) * blockSize; portCount-firstPort >= minCount {
		return firstPort, portCount
	}
	return defaultFirstEphemeralPort / 2, defaultFirstEphemeralPort
}

// lockAndProbe uses one abstract Unix socket as the lock of each block of ports.
func (r *PortRange) lockAndProbe(count int) error {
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
