package eventloop

import "golang.org/x/sys/unix"

// HasRemoteClosed is HasEndedInput, but with a system call it also sees a close behind unread input.
func (c *Conn) HasRemoteClosed() bool {
	if c.hasEndedInput || !c.isPaused || c.state != stateOpen {
		return c.hasEndedInput
	}
	readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(c.fd), Events: unix.POLLRDHUP}}, 0) // It is -1 after an error.
	return readyCount > 0
}

// AwaitsAcknowledgement reports whether transmitted output is unacknowledged. A closed socket answers it with a reset instead.
func (c *Conn) AwaitsAcknowledgement() bool {
	info, err := unix.GetsockoptTCPInfo(c.fd, unix.IPPROTO_TCP, unix.TCP_INFO) // It fails for a Unix socket.
	return err == nil && info.Unacked > 0
}
