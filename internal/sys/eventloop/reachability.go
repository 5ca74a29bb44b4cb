package eventloop

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"
)

// TCP_USER_TIMEOUT also resets a connection whose remote host answers every probe of its closed receive window.
// So while the output of a client connection is pending, the loop disables that timeout and applies its own.
const (
	reachabilityInterval = unreachableTimeout / 12
	// minUnansweredCount allows for one lost probe.
	minUnansweredCount = 3
	// maxProbeInterval bounds the backoff of the probes of a closed window. Before Linux 6.15 it is fixed at two minutes.
	maxProbeInterval = unreachableTimeout / (minUnansweredCount + 1)
)

func (c *Conn) watchReachability() {
	if c.reachabilityTimer == nil {
		c.reachabilityTimer = c.loop.NewTimer(c.checkReachability)
	}
	if !c.reachabilityTimer.IsScheduled() {
		c.reachabilityTimer.Reset(reachabilityInterval)
	}
}

func (c *Conn) checkReachability() {
	info, err := unix.GetsockoptTCPInfo(c.fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	switch {
	case err != nil:
	case info.Unacked == 0 && info.Notsent_bytes == 0:
		err = setAckTimeout(c.fd, unreachableTimeout)
	case isUnreachable(info):
		c.Abort()
	default:
		err = errors.Join(setAckTimeout(c.fd, 0), limitProbeInterval(c.fd))
		c.watchReachability()
	}
	if err != nil {
		c.closeWithCause(err)
	}
}

func limitProbeInterval(fd int) error {
	if err := unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS, int(maxProbeInterval.Milliseconds())); !errors.Is(err, unix.ENOPROTOOPT) {
		return err
	}
	return nil
}

func isUnreachable(info *unix.TCPInfo) bool {
	return time.Duration(info.Last_ack_recv)*time.Millisecond >= unreachableTimeout && max(info.Probes, info.Retransmits) >= minUnansweredCount
}
