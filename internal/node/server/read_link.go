package server

import (
	"errors"
	"fmt"

	"github.com/bellhaven-pay/leasekv/internal/protocol/readlink"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
)

// LinkBackend is a Backend that serves read links.
type LinkBackend interface {
	// OpenLink continues previous, unless that is nil. It is an idle Link of another Server of this process.
	OpenLink(client Client, socket *eventloop.Conn, previous Link) Link
}

// Link takes the requests of one read link.
type Link interface {
	// HandleRequest appends the reply to the socket's Output, at once or before a later Client.FinishCallback.
	HandleRequest(request *readlink.Request)
	// IsIdle reports whether all requests are answered.
	IsIdle() bool
}

// readLink is the state of a connection that carries frames instead of commands.
type readLink struct {
	Link
	request readlink.Request
}

func runClientReadLink(c *connection, arguments [][]byte) error {
	backend, isSupported := c.server.backend.(LinkBackend)
	switch {
	case !isSupported:
		return errors.New("CLIENT READLINK needs a connection to a gateway")
	case c.server.handOver != nil:
		return codedError("TRYAGAIN this gateway is being replaced")
	case string(arguments[2]) != readlink.Version:
		return fmt.Errorf("version %s of CLIENT READLINK must be %s", quoteArgument(arguments[2]), readlink.Version)
	case !c.session.IsEmpty() || c.mode != modeNormal || c.transaction != nil:
		return errors.New("CLIENT READLINK needs a connection without unanswered requests or a transaction")
	}
	c.link = &readLink{Link: backend.OpenLink(c, c.socket, nil)}
	c.addReply(resp.AppendSimpleString(nil, "OK"))
	return nil
}

// parseFrames is parseRequest for a read link. A frame has no error reply, so any failure closes the link.
func (c *connection) parseFrames(input []byte) (consumed int) {
	for c.isEnding = c.role < roleRead; !c.isEnding; {
		size, err := readlink.ParseRequest(input[consumed:], &c.link.request)
		if c.isEnding = err != nil; size == 0 {
			break
		}
		consumed += size
		c.requestCount++
		if request := &c.link.request; c.rules == nil || c.allowsFrame(request) {
			c.link.HandleRequest(request)
		} else { // The client then asks the node, which refuses the request and records that.
			c.socket.Output = readlink.AppendReply(c.socket.Output, &readlink.Reply{Tag: request.Tag, Status: readlink.StatusDeclined})
		}
	}
	return consumed
}
