package client

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock/clocktest"
)

// Script results that are not replies.
const (
	closeConnection = "close"
	stopReplying    = "silence"
)

// script returns the encoded reply to a command, closeConnection or stopReplying.
type script func(arguments []string) string

// mockNode is a server on loopback that follows a script.
type mockNode struct {
	address  string
	listener net.Listener

	mutex    sync.Mutex
	script   script
	slotMap  []byte
	identity []byte
	commands [][]string
	sockets  []net.Conn
}

// startMockCluster returns the nodes of each shard. The first one leads, and the others redirect to it.
func startMockCluster(t testing.TB, shardCount, replicaCount int) [][]*mockNode {
	shards := make([][]*mockNode, shardCount)
	for shard := range shards {
		for range replicaCount {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			require.NoError(t, err)
			node := &mockNode{address: listener.Addr().String(), listener: listener}
			node.setIdentity("blue", shard)
			t.Cleanup(node.stopNode)
			go node.acceptConnections()
			shards[shard] = append(shards[shard], node)
		}
		electLeader(shards[shard][0], shards[shard][1:]...)
	}
	for _, node := range slices.Concat(shards...) {
		node.setSlotMap(shards)
	}
	return shards
}

func electLeader(leader *mockNode, followers ...*mockNode) {
	leader.setScript(answerAsLeader)
	for _, follower := range followers {
		follower.setScript(func([]string) string { return "-MOVED 0 " + leader.address + "\r\n" })
	}
}

// answerAsLeader returns each key as its own value.
func answerAsLeader(arguments []string) string {
	switch arguments[0] {
	case "GET":
		return string(resp.AppendBulk(nil, arguments[1]))
	case "DEBIT", "CREDIT":
		return "*2\r\n:1\r\n:90\r\n"
	}
	return ":1\r\n"
}

// scriptCommand answers the attempts of one command with results, repeating the last, and all else as a leader.
func scriptCommand(name string, results ...string) script {
	return func(arguments []string) string {
		if arguments[0] != name {
			return answerAsLeader(arguments)
		}
		result := results[0]
		if len(results) > 1 {
			results = results[1:]
		}
		return result
	}
}

func (n *mockNode) setScript(script script) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.script = script
}

func (n *mockNode) setIdentity(clusterID string, shard int) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.identity = resp.AppendBulk(nil, fmt.Sprintf("cluster_id:%s\r\nshard:%d\r\n", clusterID, shard))
}

func (n *mockNode) setSlotMap(shards [][]*mockNode) {
	data := resp.AppendArrayHeader(nil, len(shards))
	for shard, nodes := range shards {
		slots := slot.NewEvenMap(len(shards)).GetSlots(shard)[0]
		data = fmt.Appendf(data, "*%d\r\n:%d\r\n:%d\r\n", 2+len(nodes), slots.First, slots.Last)
		for _, node := range nodes {
			data = fmt.Appendf(data, "*2\r\n+127.0.0.1\r\n:%d\r\n", node.listener.Addr().(*net.TCPAddr).Port)
		}
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.slotMap = data
}

func (n *mockNode) getCommands(name string) [][]string {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(n.commands), func(arguments []string) bool { return arguments[0] != name })
}

func (n *mockNode) stopNode() {
	n.listener.Close()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.script = func([]string) string { return closeConnection }
	for _, socket := range n.sockets {
		socket.Close()
	}
}

func (n *mockNode) acceptConnections() {
	for {
		socket, err := n.listener.Accept()
		if err != nil {
			return
		}
		n.mutex.Lock()
		n.sockets = append(n.sockets, socket)
		n.mutex.Unlock()
		go n.serveConnection(socket)
	}
}

func (n *mockNode) serveConnection(socket net.Conn) {
	defer socket.Close()
	var parser resp.RequestParser
	var input []byte
	chunk, isSilent := make([]byte, 64<<10), false
	for {
		arguments, consumed, _ := parser.ParseRequest(input, nil)
		if consumed == 0 {
			size, err := socket.Read(chunk)
			if err != nil {
				return
			}
			input = append(input, chunk[:size]...)
			continue
		}
		result := n.executeCommand(arguments)
		input, isSilent = input[consumed:], isSilent || result == stopReplying
		if result == closeConnection {
			return
		}
		if !isSilent {
			if _, err := socket.Write([]byte(result)); err != nil {
				return
			}
		}
	}
}

func (n *mockNode) executeCommand(rawArguments [][]byte) string {
	var arguments []string
	for _, argument := range rawArguments {
		arguments = append(arguments, string(argument))
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.commands = append(n.commands, arguments)
	if strings.Join(arguments, " ") == "CLUSTER SLOTS" {
		return string(n.slotMap)
	}
	if arguments[0] == "INFO" {
		return string(n.identity)
	}
	return n.script(arguments)
}

func dialMock(t testing.TB, node *mockNode, options Options) *Client {
	options.Addresses, options.AllowAnyIncarnation = []string{node.address}, true
	client, err := Dial(t.Context(), options)
	require.NoError(t, err)
	t.Cleanup(func() { client.Close() })
	return client
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	clocktest.WaitUntil(t, 20*time.Second, description, condition)
}

// waitForReadError repeats a read, which must always fail, until its error matches each of expected.
func waitForReadError(t *testing.T, client *Client, timeout time.Duration, expected ...error) {
	t.Helper()
	waitUntil(t, fmt.Sprintf("a read fails with %q", expected), func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		value, _, err := client.Get(ctx, "key")
		require.Error(t, err, "GET returned %q", value)
		return !slices.ContainsFunc(expected, func(target error) bool { return !errors.Is(err, target) })
	})
}
