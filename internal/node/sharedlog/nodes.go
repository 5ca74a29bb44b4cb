package sharedlog

import (
	"os"

	"github.com/bellhaven-pay/leasekv/internal/cluster/identityfile"
	"github.com/bellhaven-pay/leasekv/internal/node/servicelink"
	"github.com/bellhaven-pay/leasekv/internal/shard/grant"
	"github.com/bellhaven-pay/leasekv/internal/shard/service"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
	"github.com/bellhaven-pay/leasekv/internal/sys/shm"
)

// ListAcceptors returns the handlers of each node's connection.
func (s *Server) ListAcceptors() []servicelink.Acceptor {
	return []servicelink.Acceptor{s.links.AcceptNode, s.acceptNode}
}

// acceptNode starts the log for the first node, because the predecessor has then stopped listening.
func (s *Server) acceptNode(conn *servicelink.Conn) servicelink.Handler {
	s.loop.Post(func() {
		s.conns[conn] = true
		s.sendLoad(conn)
		s.sendLeaderCPUs(conn)
		if s.active != nil {
			s.offerLog(conn)
		} else if !s.timer.IsScheduled() {
			s.maintainLog()
		}
	})
	return &nodeHandler{server: s, conn: conn}
}

func (s *Server) sendLoad(conn *servicelink.Conn) {
	kind := kindNotBusy
	if s.pacer.isBusy {
		kind = kindBusy
	}
	// A failure ends only that connection.
	_ = conn.SendMessage(servicelink.Message{Kind: kind})
}

func (s *Server) offerLog(conn *servicelink.Conn) {
	reference := s.active.GetReference()
	s.runJob(func() error { return addUser(reference.Path, FormatNodeUser(conn.Node)) }, func() {
		timer, err := s.active.alarm.assignTimer(conn.Node, clock.System{}.Now().Raw)
		if err != nil {
			s.handleFailure(err)
			return
		}
		// A failure ends only that connection.
		_ = conn.SendMessage(servicelink.Message{Kind: kindAlarm, Files: []*os.File{timer}})
		_ = conn.SendMessage(servicelink.Message{Kind: kindLog, Payload: encodeReference(reference), Files: []*os.File{s.ownSignal}})
	})
}

// acceptGrant replaces the log after a node has been replaced on this machine, because a log serves one member of each shard.
func (s *Server) acceptGrant(terms grant.Terms, segment *grant.Segment, node grantor) {
	if log := s.active; log != nil {
		if previous, found := log.members[terms.Shard]; !found || previous.node == terms.Node {
			log.members[terms.Shard] = member{terms.Node, node.OwnerView, node.identityFile}
		} else if !previous.owner.IsAlive() {
			s.abandonLog()
		}
	}
	if s.active == nil {
		service.EndGrant(segment, node)
		return
	}
	s.active.service.AcceptGrant(terms, segment, node)
	s.hasSubmissions = true
}

type nodeHandler struct {
	server *Server
	conn   *servicelink.Conn
	// identityFile is empty for a node of 0.4.0.
	identityFile identityfile.Path
}

func (h *nodeHandler) HandleMessage(message servicelink.Message) error {
	switch message.Kind {
	case kindGrant:
		return h.receiveGrant(message)
	case kindIdentityFile:
		h.identityFile = identityfile.Path(message.Payload)
		return nil
	case kindOnlyLog:
		return h.releaseEarlierLogs(message)
	default:
		return nil
	}
}

func (h *nodeHandler) HandleClose() { h.server.loop.Post(func() { delete(h.server.conns, h.conn) }) }

func (h *nodeHandler) receiveGrant(message servicelink.Message) error {
	terms, err := grant.DecodeTerms(message.Payload)
	if err != nil {
		return err
	}
	node := grantor{OwnerView: h.conn.Owner, identityFile: h.identityFile}
	if node.signal, err = receiveSignal(message, 2); err != nil {
		return err
	}
	if node.memory, err = shm.MapSegment(message.Files[0], true); err != nil {
		node.signal.closeSignal()
		return err
	}
	segment, err := grant.NewSegment(node.memory.Data)
	if err != nil {
		node.ReleaseMemory()
		return err
	}
	h.server.loop.Post(func() { h.server.acceptGrant(terms, segment, node) })
	return nil
}

func (h *nodeHandler) releaseEarlierLogs(message servicelink.Message) error {
	s := h.server
	reference, err := decodeReference(message.Payload)
	if err != nil {
		return err
	}
	s.loop.Post(func() {
		if s.active != nil && s.active.GetReference() == reference {
			go removeUser(s.active.earlierLogs, FormatNodeUser(h.conn.Node))
		}
	})
	return nil
}

// grantor implements service.Grantor.
type grantor struct {
	*shm.OwnerView
	signal       signal
	memory       *shm.Segment
	identityFile identityfile.Path
}

func (g grantor) WakeNode() { g.signal.raiseSignal() }

func (g grantor) ReleaseMemory() {
	g.signal.closeSignal()
	g.memory.Close()
}
