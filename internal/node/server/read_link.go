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
	// OpenLink returns the function that takes the requests of a link. It appends each reply to socket.Output, at
	// once or before a later client.FinishCallback.
	OpenLink(client Client, socket *eventloop.Conn) func(*readlink.Request)
}

// readLink is the state of a connection that carries frames instead of commands.
type readLink struct {
	handleRequest func(*readlink.Request)
	request       readlink.Request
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
	c.link = &readLink{handleRequest: backend.OpenLink(c, c.socket)}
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
		c.link.handleRequest(&c.link.request)
	}
	return consumed
}
