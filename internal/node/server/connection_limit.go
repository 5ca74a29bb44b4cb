package server

import (
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
)

// reservedDescriptorCount is kept for the node's files, peers and admin port. Failing to open a log
// segment would end the process.
const reservedDescriptorCount = 1024

// computeConnectionLimits divides the descriptor limit of a process between the admitted connections and
// the pending ones, which have not authenticated or are receiving their refusal.
func computeConnectionLimits(descriptorLimit, maxConnections int) (admittedLimit, pendingLimit int) {
	socketLimit := descriptorLimit - min(descriptorLimit/2, reservedDescriptorCount)
	pendingLimit = min(socketLimit/2, MaxPendingConnections)
	return min(socketLimit-pendingLimit, maxConnections), pendingLimit
}

// LimitRelayedConnections lowers maxConnections to what a gateway with TLS can hand over. It then needs two descriptors for each.
func LimitRelayedConnections(maxConnections int) int {
	admittedLimit, _ := computeConnectionLimits(readDescriptorLimit(), 2*maxConnections)
	return admittedLimit / 2
}

func readDescriptorLimit() int {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		panic(fmt.Sprintf("read RLIMIT_NOFILE: %v", err))
	}
	return int(limit.Cur)
}

func (s *Server) checkConnectionLimit(otherCount int) error {
	if otherCount < s.settings.MaxConnections {
		return nil
	}
	s.counters.RefusedConnections++
	return fmt.Errorf("max number of clients reached: the connection limit is %d", s.getTotalConnectionLimit())
}

// refusedConnection holds a descriptor until its client has read the refusal and closed.
type refusedConnection struct {
	server *Server
	socket *eventloop.Conn
}

func (s *Server) refuseConnection(socket *eventloop.Conn, cause error) eventloop.Handler {
	socket.Output = appendError(socket.Output, cause)
	socket.CloseAfterFlush()
	if evicted, hasEvicted := s.refused.AddConnection(socket, socket.GetRemoteAddress().Addr()); hasEvicted {
		evicted.Close()
	}
	return refusedConnection{s, socket}
}

// HandleInput implements eventloop.Handler.
func (refusedConnection) HandleInput(input []byte) (consumed int) { return len(input) }

// HandleClose implements eventloop.Handler.
func (c refusedConnection) HandleClose(error) { c.server.refused.RemoveConnection(c.socket) }
