package server

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv/kvtest"
	"github.com/bellhaven-pay/leasekv/internal/shard/proxy"
	"github.com/bellhaven-pay/leasekv/internal/shard/sharedread"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
)

// scriptedNode is a leader with an empty table. The test supplies the input of its newest stream to handler.
type scriptedNode struct {
	*proxy.Node
	state   *kv.State
	handler proxy.StreamHandler
	key     string
}

func (n *scriptedNode) OpenStream(handler proxy.StreamHandler) proxy.Stream {
	n.handler = handler
	return n
}

func (*scriptedNode) SendPing()        {}
func (*scriptedNode) SendBytes([]byte) {}
func (*scriptedNode) PauseInput()      {}
func (*scriptedNode) ResumeInput()     {}
func (*scriptedNode) Close()           {}

// connectToScriptedNodes returns a connection to an endpoint. Its reads wait until State.PublishKeys.
func connectToScriptedNodes(t *testing.T) (c *connection, nodes [2]*scriptedNode) {
	cluster, err := topology.GenerateCluster(topology.Plan{ShardCount: len(nodes)})
	require.NoError(t, err)
	machine := proxy.NewMachine(proxy.Options{ShardCount: len(nodes), Clock: clock.System{}})
	for shard := range nodes {
		n, memory, page := &scriptedNode{state: kv.NewSeededState(1), key: "key"}, kvtest.Memory{}, new(sharedread.Page)
		for number := 0; slot.FindShard(slot.ComputeSlot([]byte(n.key)), len(nodes)) != shard; number++ {
			n.key = fmt.Sprint(number)
		}
		n.state.ShareKeys(kv.NewArena(memory))
		page.PublishLease(&sharedread.Lease{Term: 1, Table: n.state.GetTableID(), Expiry: clock.System{}.Now().Add(time.Hour)})
		reader := sharedread.NewReader(sharedread.Options{Page: page, Memory: memory, IsNodeAlive: func() bool { return true }})
		n.Node, nodes[shard] = machine.AddNode(proxy.NodeOptions{Shard: shard, Reader: reader, Link: n, Feedback: new(proxy.Feedback)}), n
	}
	s := NewEndpoint(Options{Cluster: cluster}, EndpointOptions{Machine: machine, LoopCount: 1})
	c = s.newConnection(newUnconnectedMultiplexer(t).OpenStream(refusedConnection{}))
	c.namesEndpoints = false // The streams then carry no change of mode.
	return c, nodes
}

// newUnconnectedMultiplexer returns a source of connections that keep their output.
func newUnconnectedMultiplexer(t *testing.T) *eventloop.Multiplexer {
	loop, err := eventloop.New()
	require.NoError(t, err)
	t.Cleanup(func() { loop.Close() })
	socket, err := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	streams, err := loop.NewMultiplexer(socket, eventloop.MultiplexerOptions{})
	require.NoError(t, err)
	return streams
}

func TestReadFollowsWriteAfterAStreamWithHeldReadsHasFailed(t *testing.T) {
	c, nodes := connectToScriptedNodes(t)
	n := nodes[0]
	c.HandleInput(resp.AppendCommand(nil, "TTL", n.key))
	n.handler.HandleInput([]byte(":-2\r\n"))
	c.HandleInput(resp.AppendCommand(nil, "GET", n.key))
	n.handler.HandleClose(nil)
	require.Contains(t, string(c.socket.Output), "TRYAGAIN")

	c.socket.Output = nil
	c.HandleInput(resp.AppendCommand(nil, "SET", n.key, "1"))
	n.state.PublishKeys()
	n.HandleActivity()
	c.HandleInput(resp.AppendCommand(nil, "GET", n.key))
	require.Equal(t, 2, c.session.CountRequests())
	n.handler.HandleClose(nil)
	require.Regexp(t, "^-UNCERTAIN .*\r\n-TRYAGAIN ", string(c.socket.Output))
}

// The error would take the position of the reply to GET, and so state that INCR was not executed.
func TestEndpointClosesForUnreadRepliesWithoutAnErrorBeforeAWrite(t *testing.T) {
	for name, writeReply := range map[string]string{"executed": ":1\r\n", "in flight": ""} {
		t.Run(name, func(t *testing.T) {
			c, nodes := connectToScriptedNodes(t)
			c.HandleInput(resp.AppendCommand(resp.AppendCommand(nil, "GET", nodes[0].key), "INCR", nodes[1].key))
			nodes[1].handler.HandleInput([]byte(writeReply))
			c.socket.Output = make([]byte, MaxUnreadReplySize)
			c.checkUnreadReplies()
			c.lastDrainTime, c.lastBlockedTime = time.Now().Add(-UnreadReplyTimeout), time.Now().Add(time.Hour)
			c.checkUnreadReplies()
			require.True(t, c.session.IsClosed())
			require.Empty(t, string(c.socket.Output[MaxUnreadReplySize:]))
		})
	}
}
