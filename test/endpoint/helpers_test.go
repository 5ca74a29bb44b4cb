// Package endpoint_test checks the client endpoints of real clusters.
package endpoint_test

import (
	"fmt"
	"io"
	"net"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/service"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
)

const shardCount = 4

// fixture is a cluster with a connection to the endpoint of the leader of shard 0, in which key is "100".
type fixture struct {
	*testcluster.Cluster
	*connection
	leader topology.Node
	key    string
}

func startFixture(t *testing.T, profile string, arguments ...string) *fixture {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ShardCount: shardCount, Profile: profile, Arguments: arguments})
	f := &fixture{Cluster: cluster, leader: cluster.WaitForLeader(0), key: findKey(0)}
	f.connection = f.waitForEndpoint(t)
	f.expectReplies("SET KEY 100", "OK")
	return f
}

func findKey(shard int) string {
	for number := 0; ; number++ {
		if key := fmt.Sprintf("{%d}", number); slot.FindShard(slot.ComputeSlot([]byte(key)), shardCount) == shard {
			return key
		}
	}
}

func (f *fixture) getAddress(machineName string) string {
	machine, _ := f.Topology.FindMachine(machineName)
	return machine.GetEndpointAddress()
}

func (f *fixture) getInstance() service.Instance {
	return service.Instance{Machine: f.leader.Machine, Kind: service.Endpoint}
}

func (f *fixture) listLeader() []topology.Node { return []topology.Node{f.leader} }

// waitForEndpoint connects once the leader has attached.
func (f *fixture) waitForEndpoint(t *testing.T) *connection {
	probe := respconn.Conn{Address: f.getAddress(f.leader.Machine)}
	defer probe.Close()
	testcluster.WaitUntil(t, func() error {
		reply, err := probe.Execute(testcluster.NewContext(t), "GET", f.key)
		if reply.Kind == resp.KindError {
			return fmt.Errorf("GET: %s", reply.Bytes)
		}
		return err
	})
	return dialAddress(t, probe.Address)
}

type connection struct {
	t       *testing.T
	socket  net.Conn
	reader  respconn.Reader
	replies []string
}

func dialAddress(t *testing.T, address string) *connection {
	socket, err := net.Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { socket.Close() })
	require.NoError(t, socket.SetDeadline(time.Now().Add(testcluster.Timeout)))
	return &connection{t: t, socket: socket}
}

// sendRequests sends lines in one write. KEY stands for a key of shard 0.
func (c *connection) sendRequests(requests string) {
	c.t.Helper()
	var encoded []byte
	for line := range strings.Lines(strings.ReplaceAll(requests, "KEY", findKey(0))) {
		encoded = resp.AppendCommand(encoded, strings.Fields(line)...)
	}
	_, err := c.socket.Write(encoded)
	require.NoError(c.t, err)
}

func (c *connection) readReply() string {
	c.t.Helper()
	for len(c.replies) == 0 {
		replies, err := c.reader.ReadReplies(c.socket)
		if err == io.EOF { //nolint:errorlint // A Reader returns it unwrapped.
			return "(closed)"
		}
		require.NoError(c.t, err)
		for _, reply := range replies {
			c.replies = append(c.replies, formatReply(reply))
		}
	}
	reply := c.replies[0]
	c.replies = c.replies[1:]
	return reply
}

func formatReply(reply resp.Reply) string {
	switch reply.Kind {
	case resp.KindInteger, resp.KindPlaceholder, resp.KindDeferredHeader:
		return string(reply.Kind) + strconv.FormatInt(reply.Integer, 10)
	case resp.KindNull:
		return "(nil)"
	case resp.KindArray, resp.KindMap:
		var elements []string
		for reply.Count > 0 {
			elements = append(elements, formatReply(reply.PopElement()))
		}
		return fmt.Sprint(elements)
	default:
		return string(reply.Bytes)
	}
}

func (c *connection) executeCommand(request string) string {
	c.t.Helper()
	c.sendRequests(request)
	return c.readReply()
}

// expectReplies requires that each reply equals its expected text, or continues it after a space.
func (c *connection) expectReplies(requests string, expected ...string) {
	c.t.Helper()
	c.sendRequests(requests)
	for index, text := range expected {
		if actual := c.readReply(); !strings.HasPrefix(actual+" ", text+" ") {
			c.t.Fatalf("reply %d to %.80q: expected %.80q, actual %.200q", index, requests, text, actual)
		}
	}
}
