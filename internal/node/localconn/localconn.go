// Package localconn connects a gateway to the nodes of its own machine through Unix sockets, which cost less CPU time
// than TCP on loopback (journal/service-process.md). A node treats such a connection like any client's, with TLS and AUTH.
package localconn

import (
	"fmt"
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/node/servicelink"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
)

const (
	// kindAddress states the client address of a node that accepts kindSocket.
	kindAddress servicelink.Kind = 12 + iota
	// kindSocket passes the node's end of a new connection.
	kindSocket
)

// Listener is the side of a node. It implements servicelink.Handler.
type Listener struct {
	Address string
	Loop    *eventloop.Loop
	Accept  func(*eventloop.Conn) eventloop.Handler
}

// AcceptService is a servicelink.Acceptor.
func (l Listener) AcceptService(conn *servicelink.Conn) servicelink.Handler {
	// A failure ends the connection, and the next one repeats the message.
	_ = conn.SendMessage(servicelink.Message{Kind: kindAddress, Payload: []byte(l.Address)})
	return l
}

// HandleMessage implements servicelink.Handler.
func (l Listener) HandleMessage(message servicelink.Message) error {
	if message.Kind != kindSocket {
		return nil
	}
	if len(message.Files) != 1 {
		return fmt.Errorf("a local connection has %d files, expected 1", len(message.Files))
	}
	fd, err := unix.FcntlInt(message.Files[0].Fd(), unix.F_DUPFD_CLOEXEC, 0)
	if err == nil {
		// A failure closes the socket, and the gateway dials again.
		l.Loop.Post(func() { _ = l.Loop.AdoptLocalConn(fd, true, l.Accept) })
	}
	return os.NewSyscallError("fcntl", err)
}

// HandleClose implements servicelink.Handler. The connections stay open.
func (Listener) HandleClose() {}

// Dialer is the side of the gateway. It is safe for concurrent use.
type Dialer struct {
	// conns maps each client address to a *servicelink.Conn.
	conns sync.Map
}

// OpenSocket returns the argument of AdoptLocalConn, unless address must be dialed with TCP.
func (d *Dialer) OpenSocket(address string) (fd int, isOpen bool) {
	conn, found := d.conns.Load(address)
	if !found {
		return 0, false
	}
	sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0, false
	}
	remote := os.NewFile(uintptr(sockets[1]), "local connection")
	defer remote.Close()
	// After a failure, the caller reads the end of the input.
	_ = conn.(*servicelink.Conn).SendMessage(servicelink.Message{Kind: kindSocket, Files: []*os.File{remote}})
	return sockets[0], true
}

// AcceptNode is a servicelink.Acceptor.
func (d *Dialer) AcceptNode(conn *servicelink.Conn) servicelink.Handler {
	return &nodeHandler{dialer: d, conn: conn}
}

type nodeHandler struct {
	dialer  *Dialer
	conn    *servicelink.Conn
	address string
}

func (h *nodeHandler) HandleMessage(message servicelink.Message) error {
	if message.Kind == kindAddress {
		h.address = string(message.Payload)
		h.dialer.conns.Store(h.address, h.conn)
	}
	return nil
}

func (h *nodeHandler) HandleClose() { h.dialer.conns.CompareAndDelete(h.address, h.conn) }
