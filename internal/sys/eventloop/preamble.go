package eventloop

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sys/unix"
)

// A preamble is one unencrypted byte at the start of a connection. It lets a second protocol, on another loop, share a port.

// Diversion takes over the connections that start with Preamble.
type Diversion struct {
	Preamble byte
	// Loop continues such a connection after the preamble, with PriorityPeer, as if a listener had called Accept.
	Loop   *Loop
	Accept func(*Conn) Handler
}

// SetDiversion must be called in the accept function. The handler of a diverted connection sees only HandleClose.
func (c *Conn) SetDiversion(diversion *Diversion) { c.diversion = diversion }

// SendPreamble must be called first in the done function of Dial. A failure closes the connection.
func (c *Conn) SendPreamble(preamble byte) {
	if _, errno := sendBytes(c.fd, []byte{preamble}); errno != 0 {
		c.closeWithCause(fmt.Errorf("write: %w", errno))
	}
}

// checkPreamble reports whether the connection may read: its first input is no preamble.
func (c *Conn) checkPreamble() bool {
	var first [1]byte
	size, _, err := unix.Recvfrom(c.fd, first[:], unix.MSG_PEEK)
	if errors.Is(err, unix.EAGAIN) {
		return false
	}
	diversion := c.diversion
	if c.diversion = nil; size != 1 || first[0] != diversion.Preamble {
		return true
	}
	_, _ = receiveBytes(c.fd, first[:])
	// After a failure of either call, the remote side dials again.
	if fd, err := duplicateDescriptor(c.fd); err == nil {
		diversion.Loop.postSocket(fd, func() {
			if diverted, err := diversion.Loop.addConn(fd, PriorityPeer, c.remoteAddress); err == nil {
				diverted.setHandler(diversion.Accept(diverted))
			}
		})
	}
	c.Close()
	return false
}

// postSocket runs adopt on the loop, or closes fd if the loop stops first.
func (l *Loop) postSocket(fd int, adopt func()) {
	go func() {
		isAdopted := false
		// Call returns only after the task or the loop has ended.
		_ = l.Call(context.Background(), func() {
			isAdopted = true
			adopt()
		})
		if !isAdopted {
			closeDescriptor(fd)
		}
	}()
}
