// Package gateway_test checks leasekv gateway on real clusters, as a client that never retries.
package gateway_test

import (
	"fmt"
	"net"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
)

var readyPattern = regexp.MustCompile(`listens on (\S+)`)

type gateway struct {
	*supervisor.Process
	address string
}

// startGateway runs a gateway on a free port, unless arguments has --listen.
func startGateway(t *testing.T, cluster *testcluster.Cluster, arguments ...string) gateway {
	return runGateway(t, append([]string{"--allow-any-incarnation", "--seeds", strings.Join(cluster.GetAddresses(), ",")}, arguments...)...)
}

func runGateway(t *testing.T, arguments ...string) gateway {
	process := testcluster.StartCommand(t, append([]string{"gateway", "--threads", "2", "--listen", "127.0.0.1:0"}, arguments...)...)
	testcluster.WaitForOutput(t, process, "listens on")
	return gateway{process, readyPattern.FindStringSubmatch(process.GetOutput())[1]}
}

type connection struct {
	net.Conn
	t       *testing.T
	reader  respconn.Reader
	replies []string
}

func dialServer(t *testing.T, address string) *connection {
	socket, err := net.Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { socket.Close() })
	return &connection{Conn: socket, t: t}
}

// sendCommands sends one pipeline. A failure shows in the replies.
func (c *connection) sendCommands(commands ...string) {
	var pipeline []byte
	for _, command := range commands {
		pipeline = resp.AppendCommand(pipeline, strings.Split(command, " ")...)
	}
	_, _ = c.Write(pipeline)
}

// readReply returns the next reply as text, or the cause of the connection's end.
func (c *connection) readReply() string {
	for len(c.replies) == 0 {
		_ = c.SetDeadline(time.Now().Add(testcluster.Timeout))
		replies, err := c.reader.ReadReplies(c.Conn)
		for _, reply := range replies {
			c.replies = append(c.replies, formatReply(reply))
		}
		if err != nil {
			c.replies = append(c.replies, "closed: "+err.Error())
		}
	}
	reply := c.replies[0]
	c.replies = c.replies[1:]
	return reply
}

func (c *connection) executeCommand(command string) string {
	c.sendCommands(command)
	return c.readReply()
}

func formatReply(reply resp.Reply) string {
	switch reply.Kind {
	case resp.KindInteger:
		return strconv.FormatInt(reply.Integer, 10)
	case resp.KindNull:
		return "nil"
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

// runScript sends the lines "command => reply" as one pipeline. A reply may end in "...".
func (c *connection) runScript(script string) {
	c.t.Helper()
	var commands, expectedReplies []string
	for line := range strings.Lines(strings.TrimSpace(script)) {
		command, expected, _ := strings.Cut(strings.TrimSpace(line), " => ")
		commands, expectedReplies = append(commands, command), append(expectedReplies, expected)
	}
	c.sendCommands(commands...)
	for index, expected := range expectedReplies {
		actual := c.readReply()
		if prefix, isPrefix := strings.CutSuffix(expected, "..."); actual != expected && (!isPrefix || !strings.HasPrefix(actual, prefix)) {
			c.t.Fatalf("%.80s: expected %.80q, actual %.300q", commands[index], expected, actual)
		}
	}
}

// readCounter returns a field of INFO.
func (c *connection) readCounter(name string) int {
	info := c.executeCommand("INFO")
	match := regexp.MustCompile(`\n` + name + `:(\d+)`).FindStringSubmatch(info)
	require.NotNil(c.t, match, "expected %s in %s", name, info)
	value, err := strconv.Atoi(match[1])
	require.NoError(c.t, err)
	return value
}

// findKey returns a key of shard.
func findKey(cluster *testcluster.Cluster, shard int) string {
	for number, slotMap := 0, cluster.Topology.BuildSlotMap(); ; number++ {
		if key := fmt.Sprint("key", number); slotMap.FindKeyShard([]byte(key)) == shard {
			return key
		}
	}
}
