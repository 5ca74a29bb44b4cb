package server

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
	"github.com/bellhaven-pay/leasekv/internal/shard/session"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
)

func TestRefusalCoversAWriteThatAnotherShardHasDelayed(t *testing.T) {
	for _, code := range []string{"TRYAGAIN", "CLUSTERDOWN", "MOVED"} {
		t.Run(code, func(t *testing.T) {
			c, nodes := connectToScriptedNodes(t)
			stalled, refusing, host := nodes[0], nodes[1], &fixedTimeHost{}
			c.server.sessions.Host = host
			refusal, expected := "-"+code+" cause\r\n", "-TRYAGAIN an earlier write.*\r\n"
			if code == "MOVED" {
				refusal = fmt.Sprintf("-MOVED %d host:1\r\n", slot.ComputeSlot([]byte(refusing.key)))
				expected = refusal
			}
			write, otherWrite := resp.AppendCommand(nil, "INCR", refusing.key), resp.AppendCommand(nil, "INCR", stalled.key)
			c.HandleInput(otherWrite)
			c.HandleInput(write)
			c.session.AddQueuedSize(session.MaxQueuedSize)
			require.Zero(t, c.HandleInput(write))
			c.session.AddQueuedSize(-session.MaxQueuedSize)
			host.now = host.now.Add(time.Millisecond)
			refusing.handler.HandleInput([]byte(refusal))
			host.now = host.now.Add(time.Hour)
			stalled.handler.HandleInput([]byte(":1\r\n"))
			c.advanceQueue()
			c.HandleInput(write)
			c.HandleInput(write) // This one was still in the socket.
			require.Regexp(t, "^:1\r\n"+refusal+expected+expected+"$", string(c.socket.Output))

			c.HandleInput(otherWrite)
			host.now = host.now.Add(time.Hour)
			c.HandleInput(write)
			require.Equal(t, 2, c.session.CountRequests(), "forwarded writes")
		})
	}
}

type discardingHandler struct{}

func (discardingHandler) HandleInput(input []byte) int { return len(input) }
func (discardingHandler) HandleClose(error)            {}

// An endpoint closes a stream when it answers its writes with UNCERTAIN, and opens another for the next write.
func TestWriteOfAClosedStreamIsNotProposedAfterThatOfTheNextStream(t *testing.T) {
	h := startHarness(t)
	_, direct := h.connectWithHandler()
	sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	var links [2]*eventloop.Multiplexer
	var accepted []*connection
	options := eventloop.MultiplexerOptions{OnInput: func() {}, OnClose: func() {}, Accept: func(stream *eventloop.Conn) eventloop.Handler {
		c := h.server.AcceptForwarded(stream).(*connection)
		if accepted = append(accepted, c); len(accepted) == 2 {
			h.changeRoute(replica.Route{Leader: h.server.self.id, Term: 3})
		}
		return c
	}}
	for index, socket := range sockets {
		h.callOnLoop(func() { links[index], err = direct.socket.GetLoop().NewMultiplexer(socket, options) })
		require.NoError(t, err)
	}
	var first *eventloop.Conn
	h.callOnLoop(func() {
		h.server.sessions.Host, h.replica.commitsAtOnce = &fixedTimeHost{sessionHost: sessionHost{h.server}}, true
		h.changeRoute(replica.Route{Term: 2})
		first = links[0].OpenStream(discardingHandler{})
		first.SendBytes(encodeCommands("SET c 1"))
	})
	h.waitUntil("a held write", func() bool { return len(accepted) == 1 && !accepted[0].session.IsIdle() })
	h.callOnLoop(func() {
		first.Close()
		links[0].OpenStream(discardingHandler{}).SendBytes(encodeCommands("SET c 2"))
	})
	h.waitUntil("idle sessions", func() bool { return len(accepted) == 2 && accepted[0].session.IsIdle() && accepted[1].session.IsIdle() })
	h.connectClient().runScript("GET c => 2")
}
