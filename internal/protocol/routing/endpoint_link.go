package routing

import (
	"fmt"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/sys/fifo"
)

// endpointShard is the shard that an endpoint states in its Identity.
const endpointShard = "any"

// handshakeCommands must all succeed before a link carries a request. CLIENT LEASE OFF covers every
// shard, so no read uses a lease that the client has not timed.
var handshakeCommands = [][]string{
	ListIdentityArguments(), {"CLIENT", "REDIRECT", "NODES"}, resp.ListDeferArguments(), {"CLIENT", "LEASE", "OFF"},
}

// Link is one socket to an endpoint. It finds the Connection that each reply belongs to.
// The host reports the socket's events to it. After HandleClose, it ignores them.
type Link[P any] struct {
	endpoint *Endpoint[P]
	socket   Socket[P]

	// senders has an element for each request that has neither a reply nor a placeholder.
	senders  fifo.Queue[*Connection[P]]
	deferred map[resp.Tag]*Connection[P]
	// taggedSender is nil unless the last reply was its deferred header.
	taggedSender *Connection[P]

	handshakeReplyCount int
	silence             time.Duration // in monitor intervals
	isReady, isClosed   bool
}

// GetAddress returns the host and port of the endpoint.
func (l *Link[P]) GetAddress() string { return l.endpoint.address }

// HandleOpen reports that the socket is connected and authenticated.
func (l *Link[P]) HandleOpen() {
	if !l.isClosed {
		for _, arguments := range handshakeCommands {
			l.socket.SendCommand(arguments...)
		}
	}
}

// HandleProgress reports that the endpoint has sent something.
func (l *Link[P]) HandleProgress() { l.silence = 0 }

// HandleClose closes the socket. The nodes take over, so the cause fails no request.
func (l *Link[P]) HandleClose(error) {
	if l.isClosed {
		return
	}
	if l.isReady {
		l.endpoint.host.ReportLinkLoss()
	}
	l.isReady, l.isClosed, l.endpoint.link = false, true, nil
	l.socket.Close()
}

// MatchReply takes the next reply. Unless the result is nil, the host passes the reply on to its
// HandleReply, in the order of these calls, and later calls its HandleProgress.
func (l *Link[P]) MatchReply(reply *resp.Reply) (sender *Connection[P]) {
	switch tag := resp.Tag(reply.Integer); {
	case l.isClosed:
	case !l.isReady:
		if err := l.checkHandshakeReply(*reply); err != nil {
			l.HandleClose(err)
		}
		return nil
	case l.taggedSender != nil:
		sender, l.taggedSender = l.taggedSender, nil
	case reply.Kind == resp.KindDeferredHeader:
		sender, l.taggedSender = l.deferred[tag], l.deferred[tag]
		delete(l.deferred, tag)
	case l.senders.GetLength() > 0:
		if sender = l.senders.Pop(); reply.Kind == resp.KindPlaceholder {
			l.deferred[tag] = sender
		}
	}
	if sender == nil {
		l.HandleClose(describeUnexpectedReply(reply))
	}
	return sender
}

func (l *Link[P]) checkHandshakeReply(reply resp.Reply) error {
	if reply.Kind == resp.KindError || reply.IsDeferralMarker() {
		return fmt.Errorf("the endpoint replied %.200q to %v", reply.Bytes, handshakeCommands[l.handshakeReplyCount])
	}
	if l.handshakeReplyCount == 0 {
		if err := l.verifyIdentity(reply); err != nil {
			return err
		}
	}
	if l.handshakeReplyCount++; l.handshakeReplyCount == len(handshakeCommands) {
		l.isReady, l.endpoint.redialDelay = true, 0
	}
	return nil
}

func (l *Link[P]) verifyIdentity(reply resp.Reply) error {
	identity, err := ParseIdentity(reply)
	if err != nil {
		return err
	}
	if identity.shard != endpointShard || identity.origin == "" {
		return fmt.Errorf("%w: %s is no endpoint of an initialized cluster", ErrWrongNode, l.GetAddress())
	}
	return l.endpoint.verifier.VerifyIdentity(identity, AnyShard)
}

func (l *Link[P]) isAnswering() bool { return l.isReady && l.silence < SuspicionTimeout }

// linkedSocket is the Socket of a Connection that shares a link. What it sends after the link has closed
// is lost, and Router.CheckEndpoint retries it.
type linkedSocket[P any] struct {
	link       *Link[P]
	connection *Connection[P]
}

func (s *linkedSocket[P]) SendRequest(request *Request[P]) {
	s.link.endpoint.host.Lock()
	defer s.link.endpoint.host.Unlock()
	if !s.link.isClosed {
		s.link.senders.Push(s.connection)
		s.link.socket.SendRequest(request)
	}
}

func (s *linkedSocket[P]) SendCommand(arguments ...string) {
	s.link.endpoint.host.Lock()
	defer s.link.endpoint.host.Unlock()
	if !s.link.isClosed {
		s.link.senders.Push(s.connection)
		s.link.socket.SendCommand(arguments...)
	}
}

// CanSend leaves it to the windows of the connections to bound the link's buffer.
func (*linkedSocket[P]) CanSend() bool { return true }

func (*linkedSocket[P]) Close() {}
