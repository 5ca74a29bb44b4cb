package eventloop

import (
	"time"

	"golang.org/x/sys/unix"
)

const deliveryPollInterval = 10 * time.Millisecond

// AbortAfterDelivery makes CloseAfterFlush end with a reset, once the remote host has acknowledged all output.
func (c *Conn) AbortAfterDelivery() {
	c.abortTimer = c.loop.NewTimer(c.abortIfDelivered)
	c.abortTimer.Reset(deliveryPollInterval)
}

func (c *Conn) abortIfDelivered() {
	// The FIN counts as one byte.
	if size, err := unix.IoctlGetInt(c.fd, unix.SIOCOUTQ); err == nil && size <= 1 && c.state == stateLingering {
		c.Abort()
	} else {
		c.abortTimer.Reset(deliveryPollInterval)
	}
}
