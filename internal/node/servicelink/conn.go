// Package servicelink connects a node to the service of its machine. The connection only passes shared memory and
// reports the end of either process; the work itself goes through that memory (journal/machine-service.md).
package servicelink

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"

	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/shm"
)

// The limits of a Message.
const (
	MaxPayloadSize = 8 << 10
	MaxFileCount   = 64
)

// Kind identifies the format of a Message and of the memory that it passes. A changed format takes a new Kind,
// which a process of another release ignores.
type Kind byte

// The kinds of messages. Those of the shared log are 16 to 31, and those of reads start at 32.
const (
	kindHello Kind = 1
)

// Message is valid until HandleMessage returns. Its files are then closed.
type Message struct {
	Kind    Kind
	Payload []byte
	Files   []*os.File
}

// Handler is one function of the service, on one side of one connection. Its methods run on that connection's goroutine.
type Handler interface {
	// HandleMessage gets every message, and ignores those of other handlers. An error closes the connection.
	HandleMessage(message Message) error
	// HandleClose is the last call. The other process may still run and access shared memory.
	HandleClose()
}

// Acceptor returns the Handler of a new connection.
type Acceptor func(conn *Conn) Handler

// Conn is safe for concurrent use.
type Conn struct {
	// Node and Owner identify the node's process. They are set only on the side of the service.
	Node   raft.NodeID
	Owner  *shm.OwnerView
	socket *net.UnixConn
}

// SendMessage never blocks. If the message cannot be queued, it closes the connection and returns the cause.
func (c *Conn) SendMessage(message Message) error {
	var rights []byte
	if len(message.Files) > 0 {
		descriptors := make([]int, len(message.Files))
		for index, file := range message.Files {
			descriptors[index] = int(file.Fd())
		}
		rights = unix.UnixRights(descriptors...)
	}
	err := controlSocket(c.socket, func(fd int) error {
		return unix.Sendmsg(fd, append([]byte{byte(message.Kind)}, message.Payload...), rights, nil, unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL)
	})
	if err != nil {
		c.Close()
	}
	return err
}

// Close leads to Handler.HandleClose on both sides. The node then connects again.
func (c *Conn) Close() { _ = c.socket.Close() }

func controlSocket(socket *net.UnixConn, operation func(fd int) error) error {
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := raw.Control(func(fd uintptr) { err = operation(int(fd)) })
	return errors.Join(controlErr, err)
}

// CheckUser returns an error if the peer of socket runs as another user. An abstract socket has no permissions.
func CheckUser(socket *net.UnixConn) error {
	peer, err := GetPeerCredentials(socket)
	if err == nil && int(peer.Uid) != os.Geteuid() {
		return fmt.Errorf("process %d has the user ID %d, expected %d", peer.Pid, peer.Uid, os.Geteuid())
	}
	return err
}

// GetPeerCredentials returns those of the process at the other end of socket.
func GetPeerCredentials(socket *net.UnixConn) (peer *unix.Ucred, err error) {
	err = controlSocket(socket, func(fd int) (err error) {
		peer, err = unix.GetsockoptUcred(fd, unix.SOL_SOCKET, unix.SO_PEERCRED)
		return err
	})
	return peer, err
}

// receiveMessage blocks until it has passed one message to handle.
func (c *Conn) receiveMessage(handle func(Message) error) error {
	data, control := make([]byte, 1+MaxPayloadSize), make([]byte, unix.CmsgSpace(4*MaxFileCount))
	size, controlSize, flags, _, err := c.socket.ReadMsgUnix(data, control)
	if err != nil {
		return err
	}
	if size == 0 {
		return io.EOF
	}
	message := Message{Kind: Kind(data[0]), Payload: data[1:size]}
	// The kernel encodes the control messages, and no option of this socket enables another type.
	controlMessages, _ := unix.ParseSocketControlMessage(control[:controlSize])
	for index := range controlMessages {
		descriptors, _ := unix.ParseUnixRights(&controlMessages[index])
		for _, fd := range descriptors {
			message.Files = append(message.Files, os.NewFile(uintptr(fd), "received file"))
		}
	}
	defer func() {
		for _, file := range message.Files {
			_ = file.Close()
		}
	}()
	if flags&(unix.MSG_TRUNC|unix.MSG_CTRUNC) != 0 {
		return fmt.Errorf("a message of kind %d exceeds %d bytes, %d files or RLIMIT_NOFILE", message.Kind, MaxPayloadSize, MaxFileCount)
	}
	return handle(message)
}

// runConnection returns, with the socket closed, once ctx is done or the connection has ended. Neither is an error.
func (c *Conn) runConnection(ctx context.Context, exchangeHello func() error, acceptors []Acceptor) error {
	defer c.Close()
	defer context.AfterFunc(ctx, c.Close)()
	err := CheckUser(c.socket)
	if err == nil {
		err = exchangeHello()
	}
	if err == nil {
		err = c.dispatchMessages(acceptors)
	}
	if errors.Is(err, io.EOF) || errors.Is(err, net.ErrClosed) || errors.Is(err, unix.ECONNRESET) {
		return nil
	}
	return err
}

func (c *Conn) dispatchMessages(acceptors []Acceptor) (err error) {
	handlers := make([]Handler, len(acceptors))
	for index, accept := range acceptors {
		handlers[index] = accept(c)
	}
	for err == nil {
		err = c.receiveMessage(func(message Message) (err error) {
			for _, handler := range handlers {
				err = errors.Join(err, handler.HandleMessage(message))
			}
			return err
		})
	}
	for _, handler := range handlers {
		handler.HandleClose()
	}
	return err
}
