package eventloop

import (
	"net/netip"

	"golang.org/x/sys/unix"
)

// AdoptLocalConn runs a connected Unix stream socket with PriorityClient, and with the loopback address as its
// remote address. It takes the ownership of fd, also if it fails.
func (l *Loop) AdoptLocalConn(fd int, isServerSide bool, accept func(*Conn) Handler) error {
	if err := unix.SetNonblock(fd, true); err != nil {
		closeDescriptor(fd)
		return err
	}
	c, err := l.addConn(fd, PriorityClient, netip.MustParseAddrPort("127.0.0.1:0"))
	if err != nil {
		return err
	}
	c.usesBudgets, c.isLocal = isServerSide, true
	l.sources[fd].applyCut = c.updateInterest
	c.updateInterest()
	c.setHandler(accept(c))
	return nil
}
