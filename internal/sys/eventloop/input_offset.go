package eventloop

import "golang.org/x/sys/unix"

// An input offset counts the bytes that the socket has received, which are ciphertext with TLS.

// GetInputOffset returns the offset at which the last read began. That read has completed the requests that HandleInput sees.
func (c *Conn) GetInputOffset() int64 { return c.inputOffset }

// MeasureWaitingInput returns the offset at which the kept and the unread input ends, or 0 if there is none.
// It makes a system call.
func (c *Conn) MeasureWaitingInput() (endOffset int64) {
	if c.state != stateOpen {
		return 0
	}
	unreadSize, _ := unix.IoctlGetInt(c.fd, unix.SIOCINQ) // It fails only for a listener.
	if unreadSize+len(c.keptInput) == 0 {
		return 0
	}
	return c.receivedSize + int64(unreadSize)
}
