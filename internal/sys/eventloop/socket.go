package eventloop

import (
	"errors"
	"fmt"
	"net/netip"
	"time"

	"golang.org/x/sys/unix"
)

// openSocket returns a non-blocking TCP socket for address. SO_REUSEADDR lets a restarted process
// bind its port while old connections are in TIME_WAIT, or an outgoing connection has that port.
func openSocket(address netip.AddrPort) (int, unix.Sockaddr, error) {
	host, port := address.Addr().Unmap(), int(address.Port())
	family, socketAddress := unix.AF_INET6, unix.Sockaddr(&unix.SockaddrInet6{Addr: host.As16(), Port: port})
	if host.Is4() {
		family, socketAddress = unix.AF_INET, &unix.SockaddrInet4{Addr: host.As4(), Port: port}
	}
	fd, err := unix.Socket(family, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return -1, nil, err
	}
	err = errors.Join(unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1), unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1))
	if host.IsLoopback() {
		// Advice only. Loopback has no congestion, and Reno costs the least CPU time (journal/wake-up-coalescing.md).
		_ = unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
	}
	if err != nil {
		closeDescriptor(fd)
		return -1, nil, err
	}
	return fd, socketAddress, nil
}

func convertSocketAddress(address unix.Sockaddr) netip.AddrPort {
	switch address := address.(type) {
	case *unix.SockaddrInet4:
		return netip.AddrPortFrom(netip.AddrFrom4(address.Addr), uint16(address.Port))
	case *unix.SockaddrInet6:
		return netip.AddrPortFrom(netip.AddrFrom16(address.Addr).Unmap(), uint16(address.Port))
	}
	return netip.AddrPort{}
}

// getSocketError returns the pending error of a socket, or fallback if there is none.
func getSocketError(fd int, fallback error) error {
	code, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_ERROR)
	if err != nil {
		return err
	}
	if code != 0 {
		return unix.Errno(code)
	}
	return fallback
}

// SetFailureTimeouts makes the kernel close the connection when sent data stays unacknowledged
// for ackTimeout. After idleTimeout without traffic the kernel sends a keep-alive probe, which
// wakes neither process, and closes the connection if there is no answer. The kernel counts
// idleTimeout in whole seconds.
func (c *Conn) SetFailureTimeouts(ackTimeout, idleTimeout time.Duration) error {
	return setFailureTimeouts(c.fd, ackTimeout, idleTimeout)
}

func setFailureTimeouts(fd int, ackTimeout, idleTimeout time.Duration) error {
	if err := errors.Join(
		setAckTimeout(fd, ackTimeout),
		unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_KEEPIDLE, max(1, int(idleTimeout/time.Second))),
		unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_KEEPINTVL, 1),
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_KEEPALIVE, 1)); err != nil {
		return fmt.Errorf("set ackTimeout %v and idleTimeout %v: %w", ackTimeout, idleTimeout, err)
	}
	return nil
}

// SetAckTimeout changes the ackTimeout of SetFailureTimeouts. An error closes the connection.
func (c *Conn) SetAckTimeout(ackTimeout time.Duration) {
	if c.state == stateClosed {
		return
	}
	if err := setAckTimeout(c.fd, ackTimeout); err != nil {
		c.closeWithCause(fmt.Errorf("set ackTimeout %v: %w", ackTimeout, err))
	}
}

func setAckTimeout(fd int, ackTimeout time.Duration) error {
	return setTCPOption(fd, unix.TCP_USER_TIMEOUT, int32(ackTimeout.Milliseconds()))
}

// HasUnacknowledgedOutput reports whether the remote kernel may lack a part of the output.
func (c *Conn) HasUnacknowledgedOutput() bool {
	if c.state == stateClosed || c.CountUnsent() > 0 {
		return true
	}
	size, errno := readQueueSize(c.fd, unix.SIOCOUTQ)
	return errno != 0 || size > 0
}
