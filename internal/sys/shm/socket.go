package shm

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"

	"golang.org/x/sys/unix"
)

const (
	// MaxMessageSize and MaxDescriptorCount bound one message of a Conn. The latter is the kernel's SCM_MAX_FD.
	MaxMessageSize     = 16 << 10
	MaxDescriptorCount = 253
	network            = "unixpacket"
)

// Conn passes messages and descriptors to a process of the same user. It ends when that process exits.
type Conn struct{ *net.UnixConn }

// Listener accepts connections of the same user.
type Listener struct{ listener *net.UnixListener }

// Listen binds an address. One that starts with "@" is abstract, and leaves no file.
func Listen(address string) (Listener, error) {
	listener, err := net.ListenUnix(network, &net.UnixAddr{Name: address})
	return Listener{listener}, err
}

// Accept returns the next connection, and closes those of other users.
func (l Listener) Accept() (Conn, error) {
	for {
		accepted, err := l.listener.AcceptUnix()
		if err != nil {
			return Conn{}, err
		}
		if conn, err := checkUser(accepted); err == nil {
			return conn, nil
		}
	}
}

// Close makes Accept return net.ErrClosed.
func (l Listener) Close() error { return l.listener.Close() }

// Dial connects to a Listener. It does not wait for a paused process.
func Dial(address string) (Conn, error) {
	conn, err := net.DialUnix(network, nil, &net.UnixAddr{Name: address})
	if err != nil {
		return Conn{}, err
	}
	return checkUser(conn)
}

// checkUser is necessary because an abstract address has no permissions. It closes conn after an error.
func checkUser(conn *net.UnixConn) (Conn, error) {
	var credentials *unix.Ucred
	raw, err := conn.SyscallConn()
	if err == nil {
		controlErr := raw.Control(func(descriptor uintptr) {
			credentials, err = unix.GetsockoptUcred(int(descriptor), unix.SOL_SOCKET, unix.SO_PEERCRED)
		})
		err = errors.Join(err, controlErr)
	}
	if err == nil && int(credentials.Uid) != os.Geteuid() {
		err = fmt.Errorf("process %d belongs to user %d, expected user %d", credentials.Pid, credentials.Uid, os.Geteuid())
	}
	if err != nil {
		conn.Close()
		return Conn{}, err
	}
	return Conn{conn}, nil
}

// Send sends a message, which must not be empty, with duplicates of the descriptors.
func (c Conn) Send(message []byte, descriptors ...int) error {
	_, _, err := c.WriteMsgUnix(message, unix.UnixRights(descriptors...), nil)
	return err
}

// Receive waits for a message. The caller owns the descriptors.
func (c Conn) Receive() (message []byte, descriptors []int, err error) {
	message, control := make([]byte, MaxMessageSize), make([]byte, unix.CmsgSpace(unix.SizeofInt*MaxDescriptorCount))
	size, controlSize, flags, _, err := c.ReadMsgUnix(message, control)
	if err != nil {
		return nil, nil, err
	}
	controlMessages, err := unix.ParseSocketControlMessage(control[:controlSize])
	if len(controlMessages) > 0 {
		descriptors, err = unix.ParseUnixRights(&controlMessages[0])
	}
	if size == 0 {
		err = io.EOF
	} else if flags&(unix.MSG_TRUNC|unix.MSG_CTRUNC) != 0 {
		err = fmt.Errorf("a message exceeds %d bytes, or its descriptors exceed the limit of open files", MaxMessageSize)
	}
	if err != nil {
		for _, descriptor := range descriptors {
			unix.Close(descriptor)
		}
		return nil, nil, err
	}
	return message[:size], descriptors, nil
}
