// Package looplink runs the read links of routers on an event loop, for the gateway and the load generator.
package looplink

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/credentials"
	"github.com/bellhaven-pay/leasekv/internal/protocol/readlink"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
)

// Host is the owner of a Pool.
type Host[P any] interface {
	// ReadClock is that of the routers.
	ReadClock() time.Duration
	// DialServer calls finishDial later, as Loop.Dial does.
	DialServer(address string, finishDial func(*eventloop.Conn, credentials.Credentials, error) eventloop.Handler)
	// FinishRead takes a result of channel.HandleReply, and the encoding of reply.
	FinishRead(channel routing.LinkChannel[P], request routing.Request[P], reply *resp.Reply, encoding []byte)
}

// Pool holds one link to each gateway. Its methods must run on the loop.
type Pool[P any] struct {
	// Stage is that of the links.
	Stage  eventloop.Stage
	meters routing.LinkMeters
	host   Host[P]
	links  map[string]*link[P]
}

// NewPool returns a Pool without links.
func NewPool[P any](host Host[P]) *Pool[P] { return &Pool[P]{host: host, links: map[string]*link[P]{}} }

// GetLinkMeters implements that method of routing.LinkHost.
func (p *Pool[P]) GetLinkMeters() *routing.LinkMeters { return &p.meters }

// FlushLinks sends the buffered requests now.
func (p *Pool[P]) FlushLinks() {
	for _, l := range p.links {
		if l.socket != nil {
			l.socket.FlushOutput()
		}
	}
}

// CloseLinkTo makes the link to address fail, if there is one.
func (p *Pool[P]) CloseLinkTo(address string) {
	if l := p.links[address]; l != nil {
		l.HandleClose(nil)
	}
}

type link[P any] struct {
	pool    *Pool[P]
	address string
	socket  *eventloop.Conn // nil while dialing
	// handshakeCount replies precede the frames. Until then, earlyOutput holds the probes.
	handshakeCount int
	earlyOutput    []byte
	channels       map[uint32]routing.LinkChannel[P]
	lastNumber     uint32
	isClosed       bool
	reply          resp.Reply
}

// channelSocket implements routing.ChannelSocket.
type channelSocket[P any] struct {
	*link[P]
	number uint32
}

// OpenChannel implements that method of routing.LinkHost.
func (p *Pool[P]) OpenChannel(channel routing.LinkChannel[P]) routing.ChannelSocket {
	l := p.links[channel.GetAddress()]
	if l == nil {
		l = &link[P]{pool: p, address: channel.GetAddress(), handshakeCount: 1, channels: map[uint32]routing.LinkChannel[P]{}}
		p.links[l.address] = l
		p.host.DialServer(l.address, l.finishDial)
	}
	l.lastNumber++
	l.channels[l.lastNumber] = channel
	return &channelSocket[P]{l, l.lastNumber}
}

func (l *link[P]) finishDial(socket *eventloop.Conn, login credentials.Credentials, err error) eventloop.Handler {
	if err != nil || l.isClosed {
		l.HandleClose(err)
		return nil
	}
	socket.SetStage(l.pool.Stage)
	if l.socket = socket; login.TLS != nil {
		socket.ConnectTLS(login.ConfigureTLS(l.address))
	}
	if login.Secret != "" {
		l.handshakeCount++
		socket.Output = resp.AppendCommand(socket.Output, respconn.ListAuthArguments(login)...)
	}
	socket.Output = resp.AppendCommand(socket.Output, readlink.ListUpgradeArguments()...)
	socket.MarkDirty()
	return l
}

// HandleInput implements eventloop.Handler.
func (l *link[P]) HandleInput(input []byte) (consumed int) {
	if l.handshakeCount > 0 {
		return l.continueHandshake(input)
	}
	var frame readlink.Reply
	for arrivalTime := l.pool.host.ReadClock(); !l.isClosed; {
		size, err := readlink.ParseReply(input[consumed:], &frame)
		if err != nil {
			l.CloseLink()
		}
		if consumed += size; size == 0 {
			break
		}
		if channel := l.channels[frame.Channel]; channel != nil {
			if request, hasResult := channel.HandleReply(&frame, arrivalTime, &l.reply); hasResult {
				l.pool.host.FinishRead(channel, request, &l.reply, frame.Payload)
			}
		}
	}
	return consumed
}

func (l *link[P]) continueHandshake(input []byte) (consumed int) {
	for ; l.handshakeCount > 0; l.handshakeCount-- {
		reply, size, err := resp.ParseReply(input[consumed:])
		if err != nil || size > 0 && reply.Kind != resp.KindSimpleString {
			l.CloseLink()
		}
		if consumed += size; size == 0 || l.isClosed {
			return consumed
		}
	}
	l.socket.Output, l.earlyOutput = append(l.socket.Output, l.earlyOutput...), nil
	l.socket.MarkDirty()
	return consumed
}

// HandleClose implements eventloop.Handler.
func (l *link[P]) HandleClose(error) {
	l.CloseLink()
	for _, channel := range l.channels {
		channel.HandleClose()
	}
}

// CloseLink leaves the channels to HandleClose, which the loop or finishDial calls later.
func (l *link[P]) CloseLink() {
	if l.isClosed {
		return
	}
	delete(l.pool.links, l.address)
	if l.isClosed = true; l.socket != nil {
		l.socket.Abort()
	}
}

func (s *channelSocket[P]) SendRequest(request readlink.Request) bool {
	switch request.Channel = s.number; {
	case s.isClosed:
		return false
	case s.handshakeCount > 0:
		s.earlyOutput = readlink.AppendRequest(s.earlyOutput, &request)
	case !request.FitsBehind(s.socket.CountUnsent()):
		return false
	default:
		s.socket.Output = readlink.AppendRequest(s.socket.Output, &request)
		s.socket.MarkDirty()
	}
	return true
}

func (s *channelSocket[P]) Close() { delete(s.channels, s.number) }
