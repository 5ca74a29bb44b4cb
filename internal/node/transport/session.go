package transport

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
)

const (
	// handshakeStepTimeout is long enough for one round trip between two lagging event loops, and starts again
	// with each step of TLS, up to maxHandshakeDuration. The kernel detects a silent link.
	handshakeStepTimeout = 5 * time.Second
	maxHandshakeDuration = 4 * handshakeStepTimeout
)

// session is one TCP connection to a peer. It implements eventloop.Handler.
type session struct {
	transport *Transport
	conn      *eventloop.Conn
	// link is nil for an accepted connection until its hello is verified.
	link              *link
	rank              rank
	remote            remoteProcess
	remoteDirectoryID string
	version           raft.ProtocolVersion // the negotiated version, or 0 during the handshake
	isClosed          bool
	handshakeTimer    *eventloop.Timer
	idleTimer         *eventloop.Timer
	startTime         time.Time
	liveness          liveness
	// helloSequence is that of this node's hello, and hasFrame is true after the first frame that follows the handshake.
	helloSequence uint64
	hasFrame      bool
}

func newSession(transport *Transport, conn *eventloop.Conn, link *link) *session {
	s := &session{transport: transport, conn: conn, link: link, startTime: time.Now()}
	s.liveness.timer = transport.options.Loop.NewTimer(s.handleTick)
	s.idleTimer = transport.options.Loop.NewTimer(s.checkIdleState)
	s.handshakeTimer = transport.options.Loop.NewTimer(func() {
		transport.reportRefusal(s.getPeerID(), conn, fmt.Errorf("no hello within %v", time.Since(s.startTime).Truncate(time.Second)))
		s.close()
	})
	s.handshakeTimer.Reset(handshakeStepTimeout)
	if err := conn.SetFailureTimeouts(transport.getAckTimeout(), keepAliveInterval); err != nil {
		transport.reportRefusal(s.getPeerID(), conn, err)
		conn.Close()
	}
	return s
}

// HandleHandshakeRequest implements eventloop.HandshakeHandler.
func (s *session) HandleHandshakeRequest() { s.conn.StartHandshake() }

// HandleHandshakeStep implements eventloop.HandshakeHandler.
func (s *session) HandleHandshakeStep() {
	if !s.isClosed {
		s.handshakeTimer.Reset(min(handshakeStepTimeout, maxHandshakeDuration-time.Since(s.startTime)))
	}
}

func (s *session) getPeerID() raft.NodeID {
	if s.link == nil {
		return raft.None
	}
	return s.link.peer.ID
}

func (s *session) sendFrame(channel Channel, payload []byte) {
	s.leaveIdleState()
	s.conn.Output = AppendFrame(s.conn.Output, channel, payload, s.version)
	s.conn.MarkDirty()
}

func (s *session) sendHello() {
	t := s.transport
	t.lastRank.sequence++
	s.rank, s.helloSequence = t.lastRank, t.lastRank.sequence
	s.sendFrame(channelHello, appendHello(nil, hello{
		versions: supportedVersions, sender: t.options.Identity, receiver: s.link.peer.ID, rank: s.rank, generation: t.getGeneration(t.options.Identity.ID),
		retention: t.options.RequestIDRetention, directoryID: t.getDirectoryID(),
	}))
}

// HandleInput implements eventloop.Handler.
func (s *session) HandleInput(input []byte) (consumed int) {
	s.recordInput()
	for !s.isClosed {
		isEstablished := s.version != 0
		channel, payload, size, err := ParseFrame(input[consumed:], s.version)
		// A part of a frame is answered too, because a slow link may take any time for the rest.
		if consumed < len(input) && Channel(input[consumed])&^checksumFlag != channelAck {
			s.scheduleAck()
		}
		consumed += size
		switch {
		case err != nil && isEstablished:
			s.abortSession(err)
		case err != nil:
			s.refuseHandshake(s.getPeerID(), err)
		case size == 0:
			return consumed
		case isEstablished:
			s.handleFrame(channel, payload)
		default:
			s.handleHandshake(channel, payload)
		}
	}
	return len(input)
}

func (s *session) handleFrame(channel Channel, payload []byte) {
	t, peer := s.transport, &s.link.peer
	if !s.hasFrame {
		s.hasFrame = true
		if err := s.recordRunningProcess(); err != nil {
			s.abortSession(err)
			return
		}
	}
	switch {
	case channel == ChannelHints, channel == ChannelLayouts, channel == ChannelHistories, channel == ChannelBatches, channel == ChannelSlots,
		(channel == ChannelRaft || channel == ChannelUsers) && peer.Shard == t.options.Identity.Shard:
		t.counters.ReceivedFrames++
		t.options.OnFrame(peer.ID, channel, payload)
	case channel == channelAck:
	case channel == channelRefusal:
		s.handleRefusal(payload)
	default:
		s.abortSession(fmt.Errorf("frame on channel %d is not permitted from a node of shard %d", channel, peer.Shard))
	}
}

func (s *session) handleHandshake(channel Channel, payload []byte) {
	switch channel {
	case channelHello:
		remote, err := decodeVerifiedHello(payload)
		if err == nil {
			err = s.acceptHello(remote)
		}
		if err != nil {
			s.refuseHandshake(remote.sender.ID, err)
		}
	case channelRefusal:
		s.handleRefusal(payload)
	default:
		s.refuseHandshake(s.getPeerID(), fmt.Errorf("frame on channel %d precedes the hello", channel))
	}
}

func (s *session) acceptHello(remote hello) error {
	t := s.transport
	version, err := negotiateVersion(supportedVersions, remote.versions)
	if err != nil {
		return err
	}
	link := s.link
	if link == nil {
		link = t.findLink(remote.sender)
	}
	var expected *Peer
	if link != nil {
		expected = &link.peer
	}
	if err := remote.checkIdentity(t.options.Identity, expected); err != nil {
		return err
	}
	if err := t.checkCertificate(s.conn, remote.sender.ID); err != nil {
		return err
	}
	s.remote, s.remoteDirectoryID = remoteProcess{remote.rank.incarnation, remote.generation}, remote.directoryID
	if err := cmp.Or(s.checkDuplicate(remote.sender.ID), link.checkReplacement(s.remote)); err != nil {
		return err
	}
	if s.link == nil {
		s.link = link
		t.unidentified.RemoveConnection(s)
		s.sendHello()
	}
	if remote.sender.ID < t.options.Identity.ID {
		s.rank = remote.rank
	}
	s.version = version
	s.handshakeTimer.Stop()
	t.recordRetention(remote)
	link.establishSession(s)
	return nil
}

// refuseHandshake logs cause and sends it to the other side, so that both logs name it.
func (s *session) refuseHandshake(peer raft.NodeID, cause error) {
	s.transport.reportRefusal(peer, s.conn, cause)
	text := []byte(cause.Error())
	s.sendFrame(channelRefusal, text[:min(len(text), maxHandshakeSize)])
	s.conn.CloseAfterFlush()
	s.detachFromLink()
}

func (s *session) handleRefusal(text []byte) {
	s.transport.reportRefusal(s.getPeerID(), s.conn, fmt.Errorf("refused by the peer: %s", text[:min(len(text), maxHandshakeSize)]))
	s.close()
}

func (s *session) abortSession(cause error) {
	s.transport.options.Logger.Warn("closing peer connection", "peer", s.getPeerID(), "cause", cause)
	s.close()
}

func (s *session) close() {
	s.conn.Close()
	s.detachFromLink()
}

// detachFromLink ends the session's use, which can precede the release of its socket.
func (s *session) detachFromLink() {
	if s.isClosed {
		return
	}
	s.isClosed = true
	s.liveness.timer.Stop()
	s.idleTimer.Stop()
	s.handshakeTimer.Stop()
	if s.link != nil {
		s.link.detachSession(s)
	}
}

// HandleEndOfInput implements eventloop.EndOfInputHandler. Unsent frames are useless by then.
func (s *session) HandleEndOfInput() { s.close() }

// HandleClose implements eventloop.Handler.
func (s *session) HandleClose(err error) {
	s.transport.unidentified.RemoveConnection(s)
	if s.version == 0 && errors.Is(err, eventloop.ErrTLS) {
		s.transport.reportRefusal(s.getPeerID(), s.conn, err)
	} else if err != nil && s.link != nil && s.link.current == s {
		s.transport.options.Logger.Info("lost peer connection", "peer", s.link.peer.ID, "error", err)
	}
	s.detachFromLink()
}
