package transport

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
)

const minRedialDelay = 10 * time.Millisecond

// link is the state of one peer. Both nodes dial while they have no connection, so a restarted
// node never waits for the other's redial timer.
type link struct {
	transport *Transport
	peer      Peer
	// current is the established connection, and outgoing the dialed one that is in its handshake.
	current, outgoing *session
	isDialing         bool
	isClosed          bool
	lastDialTime      time.Time
	// redialDelay is the minimum time from lastDialTime to the next attempt.
	redialDelay time.Duration
	redialTimer *eventloop.Timer
	// lastIncarnation is that of the process that connected last, and previousIncarnation that of the one before.
	lastIncarnation, previousIncarnation uint64
}

func newLink(transport *Transport, peer Peer) *link {
	l := &link{transport: transport, peer: peer}
	l.redialTimer = transport.options.Loop.NewTimer(l.ensureConnection)
	l.ensureConnection()
	return l
}

func (l *link) close() {
	l.isClosed = true
	l.redialTimer.Stop()
	l.closeSessions()
}

// ReconnectPeer replaces the connection to the peer, and so discards the frames in flight.
func (t *Transport) ReconnectPeer(id raft.NodeID) {
	if link := t.links[id]; link != nil {
		link.closeSessions()
	}
}

func (l *link) closeSessions() {
	for _, session := range []*session{l.current, l.outgoing} {
		if session != nil {
			session.close()
		}
	}
}

func (l *link) hasWorkingConnection() bool { return l.current != nil && !l.current.isSilent() }

// ensureConnection dials, now or after the back-off, unless a working connection exists or is in progress.
func (l *link) ensureConnection() {
	if l.isClosed || l.isUnlisted() || l.isDialing || l.hasWorkingConnection() || l.outgoing != nil {
		return
	}
	elapsed, interval := time.Since(l.lastDialTime), l.transport.getRedialInterval()
	if elapsed < l.redialDelay {
		l.redialTimer.Reset(l.redialDelay - elapsed)
		return
	}
	l.redialDelay = min(2*l.redialDelay, interval)
	if elapsed > 2*interval {
		l.redialDelay = minRedialDelay
	}
	l.isDialing, l.lastDialTime = true, time.Now()
	l.transport.options.Loop.Dial(l.peer.Address, interval, eventloop.PriorityPeer, l.handleDialResult)
}

func (l *link) handleDialResult(conn *eventloop.Conn, err error) eventloop.Handler {
	l.isDialing = false
	switch {
	case err != nil:
		l.transport.options.Logger.Debug("cannot connect to peer", "peer", l.peer.ID, "error", err)
		l.ensureConnection()
		return nil
	case l.isClosed || l.hasWorkingConnection():
		conn.Close()
		return nil
	}
	if preamble := l.transport.options.Preamble; preamble != 0 {
		conn.SendPreamble(preamble)
	}
	l.transport.startTLS(conn, l.peer.Address)
	session := newSession(l.transport, conn, l)
	l.outgoing = session
	session.sendHello()
	return session
}

// establishSession makes a session that has completed its handshake the current one, or closes it.
func (l *link) establishSession(session *session) {
	if l.outgoing == session {
		l.outgoing = nil
	}
	previous := l.current
	if previous != nil && !session.rank.canReplace(previous.rank) {
		session.close()
		return
	}
	l.current, l.transport.links[l.peer.ID] = session, l
	l.recordIncarnation(session.remote.incarnation)
	l.redialTimer.Stop()
	if previous != nil {
		previous.close()
	}
	l.transport.counters.Connections++
	l.transport.options.OnConnected(l.peer.ID)
}

func (l *link) detachSession(session *session) {
	switch session {
	case l.current:
		l.current = nil
		if l.isUnlisted() {
			delete(l.transport.links, l.peer.ID)
		}
		l.transport.options.OnDisconnected(l.peer.ID)
	case l.outgoing:
		l.outgoing = nil
	}
	l.ensureConnection()
}
