package stockclients

import (
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
)

// Results of a script other than an encoded reply.
const (
	replyAsLeader   = ""
	closeConnection = "close"
	stopReplying    = "silence"
)

const approvalReply = "*2\r\n:1\r\n:90\r\n"

const (
	mockClockMilliseconds = 1_000_000
	mockIncarnation       = "00000000000000aa"
)

// script takes a command with its name in upper case.
type script func(command []string) string

// mockNode is a server on loopback that follows a script. As a leader, it returns each key as its own value.
// Like a real node, it executes no write on a connection after it has refused one.
type mockNode struct {
	address, host       string
	port                int
	script              atomic.Value
	sockets             sync.Map // the keys are net.Conn, and the value is true once a firewall discards its data
	openSocketCount     atomic.Int64
	discardedDebitCount atomic.Int64
	// isLocal accepts debits without a CLIENT DEADLINE, because no network can delay them.
	isLocal atomic.Bool
}

func startMockNode(t *testing.T, host string) *mockNode {
	listener, err := net.Listen("tcp", host+":0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	node := &mockNode{address: listener.Addr().String(), host: host, port: listener.Addr().(*net.TCPAddr).Port}
	node.setResult(replyAsLeader)
	go node.acceptConnections(listener)
	return node
}

func startMockGateways(t *testing.T, nodeCount int) (nodes []*mockNode) {
	for range nodeCount {
		nodes = append(nodes, startMockNode(t, "127.0.0.1"))
	}
	return nodes
}

func isDebit(command []string) bool { return command[0] == "DEBIT" || command[0] == "FCALL" }

func encodeBulk(text string) string { return string(resp.AppendBulk(nil, text)) }

func (n *mockNode) setScript(script script) { n.script.Store(script) }

func (n *mockNode) setResult(result string) { n.setScript(func([]string) string { return result }) }

func (n *mockNode) setDebitScript(script script) {
	n.setScript(func(command []string) string {
		if isDebit(command) {
			return script(command)
		}
		return replyAsLeader
	})
}

func (n *mockNode) closeSockets() {
	for socket := range n.sockets.Range {
		socket.(net.Conn).Close()
	}
}

func (n *mockNode) discardInputOfSockets() {
	for socket := range n.sockets.Range {
		n.sockets.Store(socket, true)
	}
}

func (n *mockNode) acceptConnections(listener net.Listener) {
	for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
		go n.serveConnection(socket)
	}
}

func (n *mockNode) serveConnection(socket net.Conn) {
	defer socket.Close()
	n.sockets.Store(socket, false)
	n.openSocketCount.Add(1)
	defer n.openSocketCount.Add(-1)
	var reader respconn.Reader
	var isSilent, hasRefused, hasDeadline bool
	for {
		requests, err := reader.ReadReplies(socket)
		if err != nil {
			return
		}
		for _, request := range requests {
			command := []string{strings.ToUpper(string(request.PopElement().Bytes))}
			for request.Count > 0 {
				command = append(command, string(request.PopElement().Bytes))
			}
			if isDiscarded, _ := n.sockets.Load(socket); isDiscarded.(bool) {
				if isDebit(command) && slices.Contains(command, "swipe") {
					n.discardedDebitCount.Add(1)
				}
				continue
			}
			result := "-TRYAGAIN an earlier write was refused\r\n"
			if !hasRefused || !isDebit(command) {
				result = n.executeCommand(command)
			}
			if hasDeadline = hasDeadline || slices.Contains(command, "DEADLINE") && command[2] != "0"; isDebit(command) && !hasDeadline && !n.isLocal.Load() {
				result = "-ERR this connection has no CLIENT DEADLINE\r\n"
			}
			if result == closeConnection {
				return
			}
			if isDebit(command) {
				hasRefused = strings.HasPrefix(result, "-TRYAGAIN")
			}
			if isSilent = isSilent || result == stopReplying; !isSilent {
				_, _ = socket.Write([]byte(result)) // the next read fails too
			}
		}
	}
}

func (n *mockNode) executeCommand(command []string) string {
	switch result := n.script.Load().(script)(command); {
	case result != replyAsLeader:
		return result
	case isDebit(command):
		return approvalReply
	case command[0] == "GET":
		return encodeBulk(command[1])
	case command[0] == "CLIENT" && command[1] == "INCARNATION":
		return encodeBulk(mockIncarnation)
	case command[0] == "CLIENT" && command[1] == "DEADLINE":
		return fmt.Sprintf(":%d\r\n", mockClockMilliseconds)
	case command[0] == "HELLO":
		return "%2\r\n+proto\r\n:3\r\n+version\r\n+6.0.0\r\n"
	case command[0] == "COMMAND":
		return "*0\r\n"
	}
	return "+OK\r\n"
}
