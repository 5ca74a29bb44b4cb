package eventloop

import (
	"fmt"
	"slices"

	"golang.org/x/sys/unix"
)

// A process can pass its sockets to a successor, which continues them without the remote side noticing.

func duplicateDescriptor(fd int) (int, error) {
	return unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0)
}

// DuplicateSocket returns another descriptor of the listener, for AdoptListener. The caller owns it.
func (s *Listener) DuplicateSocket() (fd int, err error) { return duplicateDescriptor(s.fd) }

// AdoptListener is Listen for a socket that listens already. It takes the ownership of fd, also if it fails.
func (l *Loop) AdoptListener(fd int, priority Priority, accept func(*Conn) Handler) (*Listener, error) {
	s := &Listener{loop: l, fd: fd, priority: priority, accept: accept, overloadTime: Forever}
	s.retryTimer = l.NewTimer(func() { s.setInterest(unix.EPOLLIN) })
	address, err := unix.Getsockname(fd)
	if err == nil {
		err = l.registerDescriptor(fd, unix.EPOLLIN, source{priority: priority, handleEvent: s.acceptConns, release: s.Close})
	}
	if err != nil {
		closeDescriptor(fd)
		return nil, err
	}
	s.address = convertSocketAddress(address)
	return s, nil
}

// CanDetach reports whether the connection is open and not in a TLS handshake.
func (c *Conn) CanDetach() bool { return c.state == stateOpen && (c.tls == nil || c.hasTLSSession()) }

// GetUnsentOutput returns the part of Output that the socket has not accepted yet.
func (c *Conn) GetUnsentOutput() []byte { return c.Output[c.sentSize:] }

// KeepEncryptedInput adds the unread input of a TLS connection to the keptInput of DetachSocket, which must follow.
// MeasureWaitingInput of the successor then includes it, as it does without TLS. The relay reports any error of the session.
func (c *Conn) KeepEncryptedInput() {
	unreadSize, _ := unix.IoctlGetInt(c.fd, unix.SIOCINQ) // It fails only for a listener.
	if !c.hasTLSSession() || unreadSize == 0 {
		return
	}
	t, ciphertext := c.tls, make([]byte, unreadSize)
	size, errno := receiveBytes(c.fd, ciphertext)
	if errno != 0 {
		return
	}
	t.input, c.receivedSize = append(t.input, ciphertext[:size]...), c.receivedSize+int64(size)
	plaintext := make([]byte, len(t.input)+maxRecordSize)
	size, _ = t.decryptRecords(plaintext)
	t.input, c.keptInput = slices.Clone(t.input), append(c.keptInput, plaintext[:size]...)
}

// DetachSocket closes the Conn but not its socket, and returns the arguments of AdoptConn. The caller owns fd.
// It requires CanDetach. The successor must send GetUnsentOutput first.
func (c *Conn) DetachSocket() (fd int, keptInput []byte, err error) {
	if fd, err = duplicateDescriptor(c.fd); err == nil && c.tls != nil {
		fd, err = c.startRelay(fd)
	}
	if err != nil {
		return -1, nil, err
	}
	c.Close()
	return fd, c.keptInput, nil
}

// AdoptConn continues a connection as if a listener had accepted it. It takes the ownership of fd, also if it fails.
func (l *Loop) AdoptConn(fd int, keptInput []byte, accept func(*Conn) Handler) error {
	remoteAddress, err := unix.Getpeername(fd)
	if err != nil {
		closeDescriptor(fd)
		return fmt.Errorf("getpeername: %w", err)
	}
	c, err := l.addConn(fd, PriorityClient, convertSocketAddress(remoteAddress))
	if err != nil {
		return err
	}
	c.usesBudgets, c.keptInput, c.receivedSize, c.isPaused = true, keptInput, int64(len(keptInput)), true
	c.setHandler(accept(c))
	c.ResumeInput()
	return nil
}
