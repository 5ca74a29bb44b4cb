package gateway

import (
	"cmp"
	"errors"
	"fmt"
	"net"

	"github.com/bellhaven-pay/leasekv/internal/node/server"
	"github.com/bellhaven-pay/leasekv/internal/protocol/credentials"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
	"github.com/bellhaven-pay/leasekv/internal/sys/fifo"
)

const (
	// maxUnsentSize bounds the output of a connection to a node. Sending resumes with the next reply.
	maxUnsentSize = 256 << 10
	// maxPacedSize bounds the unanswered writes of a paced connection. In a socket they could no longer be cancelled, and would
	// execute minutes after their client has gone.
	maxPacedSize = 256 << 10
	// dialTimeout only ends a dial that the router has abandoned.
	dialTimeout = routing.DefaultRetryTimeout
)

// nodeConnection implements routing.Socket on the event loop. It speaks RESP3, from which either version can be derived.
type nodeConnection struct {
	shard  *shardRoute
	route  *routing.Connection[*request]
	socket *eventloop.Conn // nil while dialing
	parser resp.ReplyParser
	// handshakeCount replies precede the first request. The last states the node's identity.
	handshakeCount int
	isClosed       bool
	// relay is the gateway through which the connection goes, or "".
	relay string
	// isSerial is explained at fullShardMemory.
	isSerial bool
	// pacedSizes holds the size of each unanswered write on a paced route, and pacedSize their sum.
	pacedSizes fifo.Queue[int]
	pacedSize  int
	// user is the one that the feed and the audit log attribute the next request to.
	user string
}

type dialHandler = func(*eventloop.Conn, credentials.Credentials, error) eventloop.Handler

// DialServer implements looplink.Host.
func (b *backend) DialServer(address string, finishDial dialHandler) {
	b.linkRelays[address] = b.options.paths.detours.GetRelay(address)
	b.dialAddress(address, b.linkRelays[address], finishDial)
}

// dialAddress connects through relay, unless that is empty. Names, credentials and tunnels may block, so a goroutine gets them.
func (b *backend) dialAddress(address, relay string, finishDial dialHandler) {
	go func() {
		var login credentials.Credentials
		resolved, err := b.hosts.resolveAddress(address)
		if err == nil && b.options.GetCredentials != nil {
			login, err = b.options.GetCredentials()
		}
		fd, isUnix := -1, false
		if err == nil {
			fd, isUnix, err = b.options.paths.preparePath(address, relay)
		}
		b.loop.Post(func() {
			if err != nil {
				finishDial(nil, login, err)
				return
			}
			if !isUnix {
				fd, isUnix = b.options.localDialer.OpenSocket(address)
			}
			if isUnix {
				if err := b.loop.AdoptLocalConn(fd, false, func(socket *eventloop.Conn) eventloop.Handler { return finishDial(socket, login, nil) }); err != nil {
					finishDial(nil, login, err)
				}
				return
			}
			b.loop.Dial(resolved, dialTimeout, eventloop.PriorityClient, func(socket *eventloop.Conn, err error) eventloop.Handler {
				if err != nil {
					err = connectError{err}
				}
				return finishDial(socket, login, err)
			})
		})
	}()
}

// connectError is the failure of a dial that is usual, and therefore not logged.
type connectError struct{ error }

func (e connectError) Unwrap() error { return e.error }

// OpenSocket implements routing.Host.
func (s *shardRoute) OpenSocket(route *routing.Connection[*request]) routing.Socket[*request] {
	c := &nodeConnection{shard: s, route: route, relay: s.backend.options.paths.detours.GetRelay(route.GetAddress())}
	s.backend.dialAddress(route.GetAddress(), c.relay, c.finishDial)
	return c
}

func (c *nodeConnection) finishDial(socket *eventloop.Conn, login credentials.Credentials, err error) eventloop.Handler {
	if _, isUsual := errors.AsType[connectError](err); isUsual {
		c.checkFailedDial(err)
		c.route.HandleClose(err)
	} else if err != nil {
		c.failHandshake(err)
	}
	if c.isClosed {
		return nil
	}
	socket.SetStage(c.shard.backend.links.Stage)
	c.socket, c.handshakeCount = socket, 3
	if login.TLS != nil {
		socket.ConnectTLS(login.ConfigureTLS(c.route.GetAddress()))
	}
	if login.Secret != "" {
		c.handshakeCount++
		c.SendCommand(respconn.ListAuthArguments(login)...)
	}
	socket.InputLimit, socket.ReadsAfterRemoteClose = resp.MaxReplySize, true
	c.SendCommand("HELLO", "3")
	if c.isSerial = c.shard.isFull(); c.isSerial {
		c.SendCommand("CLIENT", "SETINFO", "LIB-NAME", server.SerialGatewayName)
	} else {
		c.SendCommand("CLIENT", "SETINFO", "LIB-NAME", server.PipeliningGatewayName)
	}
	c.SendCommand(routing.ListIdentityArguments()...)
	c.route.HandleDialEnd()
	return c
}

// HandleInput implements eventloop.Handler.
func (c *nodeConnection) HandleInput(input []byte) (consumed int) {
	c.shard.backend.detectClockStop()
	for consumed < len(input) && !c.isClosed {
		reply, size, err := c.parser.ParseReply(input[consumed:])
		if err != nil {
			c.route.HandleClose(err)
		}
		if size == 0 {
			break
		}
		if c.handshakeCount > 0 {
			if err := c.continueHandshake(reply); err != nil {
				c.failHandshake(err)
			}
		} else if routed, hasResult := c.route.HandleReply(&reply); hasResult {
			if c.pacedSizes.GetLength() > 0 {
				c.pacedSize -= c.pacedSizes.Pop()
			}
			routed.Payload.recordUncertainty(routed.IsUncertain)
			routed.Payload.handleReply(c, input[consumed:][:size])
			if routed.Class.IsWrite() {
				c.adaptToMemory(input[consumed:][:size])
			}
		}
		consumed += size
	}
	if !c.isClosed {
		c.route.HandleProgress()
	}
	return consumed
}

func (c *nodeConnection) continueHandshake(reply resp.Reply) error {
	if reply.Kind == resp.KindError {
		return fmt.Errorf("the node refused the gateway: %.200s", reply.Bytes)
	}
	if c.handshakeCount--; c.handshakeCount > 0 {
		return nil
	}
	identity, err := routing.ParseIdentity(reply)
	if err != nil {
		return err
	}
	if err := c.shard.backend.verifyIdentity(identity, c.shard.number); err != nil {
		return err
	}
	info := nodeInfo(reply.Bytes)
	if c.shard.requiresQuorum || !c.shard.backend.mayUseLease(info, c.route.GetAddress()) {
		c.route.DisableLease()
	}
	c.route.RecordIdentity(identity)
	c.route.HandleOpen()
	return nil
}

func (c *nodeConnection) failHandshake(err error) {
	if b := c.shard.backend; !c.isClosed {
		b.handshakeLog.LogRefusal(b.options.Logger, "cannot use a node", "address", c.route.GetAddress(), "cause", err)
	}
	c.route.HandleClose(err)
}

// HandleEndOfInput implements eventloop.EndOfInputHandler, so that no further write is sent on the connection.
func (c *nodeConnection) HandleEndOfInput() {
	c.route.HandleClose(errors.New("the node closed the connection"))
}

// HandleClose implements eventloop.Handler.
func (c *nodeConnection) HandleClose(err error) {
	if errors.Is(err, eventloop.ErrTLS) {
		c.failHandshake(err)
	}
	c.route.HandleClose(cmp.Or(err, net.ErrClosed))
}

func (c *nodeConnection) SendRequest(routed *routedRequest) {
	r := routed.Payload
	if routed.Class.IsWrite() {
		r.queue.beginAttempt(r, c)
	}
	if routed.Class.IsWrite() || r.hasRules || c.user != "" {
		c.announceUser(r.user)
	}
	if c.shard.isPaced {
		c.pacedSizes.Push(len(r.data))
		c.pacedSize += len(r.data)
	}
	c.socket.Output = append(c.socket.Output, r.data...)
	c.socket.MarkDirty()
}

func (c *nodeConnection) SendCommand(arguments ...string) {
	c.socket.Output = resp.AppendCommand(c.socket.Output, arguments...)
	c.socket.MarkDirty()
}

func (c *nodeConnection) CanSend() bool {
	return c.socket.CountUnsent() < maxUnsentSize && c.pacedSize < maxPacedSize
}

// Close resets the connection. Otherwise the kernel would retransmit its abandoned writes for minutes.
func (c *nodeConnection) Close() {
	if c.isClosed = true; c.socket != nil {
		c.socket.Abort()
	}
}
