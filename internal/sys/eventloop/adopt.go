package eventloop

import (
	"net/netip"

	"golang.org/x/sys/unix"
)

// adoptSocket passes fd, a connected non-blocking stream socket, to accept. It takes the ownership of fd, also if it fails.
func (l *Loop) adoptSocket(fd int, priority Priority, remoteAddress netip.AddrPort, accept func(*Conn) Handler) error {
	conn, err := l.addConn(fd, priority, remoteAddress)
	if err == nil {
		conn.usesBudgets = priority == PriorityClient
		conn.setHandler(accept(conn))
	}
	return err
}

// MoveToLoop passes a client connection that has just been accepted to the accept function of another loop.
// A failure, for lack of descriptors or memory, closes it.
func (c *Conn) MoveToLoop(target *Loop, accept func(*Conn) Handler) {
	defer c.Close()
	if fd, err := unix.FcntlInt(uintptr(c.fd), unix.F_DUPFD_CLOEXEC, 0); err == nil {
		target.Post(func() { _ = target.adoptSocket(fd, PriorityClient, c.remoteAddress, accept) })
	}
}
