package bench

import (
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
)

const mockReplicaCount = 2

// mockRequest is a command for a key, received by the leader of its shard.
type mockRequest struct {
	arguments []string
	node      int
}

func (r mockRequest) isWrite() bool {
	return slices.Contains([]string{"DEBIT", "DECRBY", "SET", "AUTHORIZE", "CAPTURE"}, r.arguments[0])
}

// Replies with which an interceptor closes the connection, or makes it silent.
var closeReply, silentReply = []byte("close"), []byte("silent")

// interceptor may replace the reply to a request. With nil, the request is executed correctly.
type interceptor func(m *mockCluster, request mockRequest) []byte

// mockCluster is a linearizable Redis Cluster in memory, unless its interceptor makes it wrong.
type mockCluster struct {
	addresses        []string
	hasDebit         bool
	hasExcessCapture atomic.Bool

	mutex      sync.Mutex // guards the following fields, and is held while intercept runs
	intercept  interceptor
	random     *rand.Rand
	leaders    []int // node by shard
	slotMap    *slot.Map
	values     map[string]string
	previous   map[string]string   // the value before the last write
	decisions  map[string][]byte   // by key and request ID
	holds      []mockHold          // that expire within the test
	holdKeys   map[string][]string // by key and request ID, until the capture
	writeCount int                 // executed, without MSET
	// maxPipelineDepth is the largest number of GET commands that arrived together.
	maxPipelineDepth int
	readerCount      int // connections that sent a GET
}

func startMockCluster(t testing.TB, shardCount int, hasDebit bool, intercept interceptor) *mockCluster {
	m := &mockCluster{slotMap: slot.NewEvenMap(shardCount),
		hasDebit: hasDebit, intercept: intercept, random: rand.New(rand.NewPCG(1, 2)),
		values: map[string]string{}, previous: map[string]string{}, decisions: map[string][]byte{}, holdKeys: map[string][]string{},
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for node := range shardCount * mockReplicaCount {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		t.Cleanup(func() { listener.Close() })
		m.addresses = append(m.addresses, listener.Addr().String())
		if node%mockReplicaCount == 0 {
			m.leaders = append(m.leaders, node)
		}
		go func() {
			for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
				go m.serveConnection(socket, node)
			}
		}()
	}
	return m
}

func (m *mockCluster) serveConnection(socket net.Conn, node int) {
	defer socket.Close()
	var parser resp.RequestParser
	var input, output []byte
	buffer, isSilent, isReader := make([]byte, 16<<10), false, false
	for size, err := socket.Read(buffer); err == nil; size, err = socket.Read(buffer) {
		input, output = append(input, buffer[:size]...), output[:0]
		for depth := 0; !isSilent; {
			arguments, consumed, err := parser.ParseRequest(input, nil)
			if err != nil || consumed == 0 {
				break
			}
			request := mockRequest{node: node}
			for _, argument := range arguments {
				request.arguments = append(request.arguments, string(argument))
			}
			input = input[consumed:]
			if request.arguments[0] != "CLIENT" { // A lease probe accompanies a read.
				depth++
			}
			m.mutex.Lock()
			if request.arguments[0] == "GET" {
				m.maxPipelineDepth = max(m.maxPipelineDepth, depth)
				if !isReader {
					m.readerCount, isReader = m.readerCount+1, true
				}
			}
			reply := m.routeRequest(request)
			m.mutex.Unlock()
			switch string(reply) {
			case string(closeReply):
				return
			case string(silentReply):
				isSilent = true
			default:
				output = append(output, reply...)
			}
		}
		if _, err := socket.Write(output); err != nil {
			return
		}
	}
}

func (m *mockCluster) routeRequest(request mockRequest) []byte {
	switch name := request.arguments[0]; {
	case name == "CLUSTER":
		return m.formatSlots()
	case name == "READONLY":
		return []byte("+OK\r\n")
	case name == "PING":
		return []byte("+PONG\r\n")
	case name == "INFO":
		return []byte("$0\r\n\r\n")
	case name == "COMMAND" && m.hasDebit:
		return []byte("*2\r\n*1\r\n$5\r\ndebit\r\n*1\r\n$9\r\nauthorize\r\n")
	case name == "COMMAND":
		return []byte("*1\r\n*-1\r\n")
	}
	m.expireHolds()
	keySlot := slot.ComputeSlot([]byte(request.getKey()))
	if leader := m.leaders[m.slotMap.FindShard(keySlot)]; leader != request.node {
		return fmt.Appendf(nil, "-MOVED %d %s\r\n", keySlot, m.addresses[leader])
	}
	if m.intercept != nil {
		if reply := m.intercept(m, request); reply != nil {
			return reply
		}
	}
	return m.executeRequest(request)
}

func (m *mockCluster) formatSlots() []byte {
	reply := resp.AppendArrayHeader(nil, len(m.leaders))
	for shard, leader := range m.leaders {
		slots := m.slotMap.GetSlots(shard)[0]
		reply = fmt.Appendf(reply, "*4\r\n:%d\r\n:%d\r\n", slots.First, slots.Last)
		for _, node := range []int{leader, leader ^ 1} {
			host, port, _ := net.SplitHostPort(m.addresses[node])
			reply = fmt.Appendf(resp.AppendBulk(resp.AppendArrayHeader(reply, 2), host), ":%s\r\n", port)
		}
	}
	return reply
}

func (m *mockCluster) executeRequest(request mockRequest) []byte {
	name, key, arguments := request.arguments[0], request.arguments[1], request.arguments[1:]
	switch {
	case name == "EXISTS":
		return resp.AppendInteger(nil, 0)
	case name == "GET":
		return appendMockValue(nil, m.values, key)
	case name == "MGET":
		reply := resp.AppendArrayHeader(nil, len(arguments))
		for _, other := range arguments {
			if slot.ComputeSlot([]byte(other)) != slot.ComputeSlot([]byte(key)) {
				return resp.AppendError(nil, "CROSSSLOT keys of different slots")
			}
			reply = appendMockValue(reply, m.values, other)
		}
		return reply
	case name == "MSET":
		for pair := range slices.Chunk(arguments, 2) {
			m.values[pair[0]], m.previous[pair[0]] = pair[1], pair[1]
		}
		return resp.AppendSimpleString(nil, "OK")
	case name == "SET":
		m.storeValue(key, arguments[1])
		return resp.AppendSimpleString(nil, "OK")
	case name == "AUTHORIZE":
		return m.openHold(arguments)
	case name == "CAPTURE":
		return m.captureHold(key, arguments[2], arguments[1])
	case name == "DECRBY":
		return resp.AppendInteger(nil, m.decrementValue(key))
	case name == "DEBIT" && m.hasDebit:
		if id := key + arguments[2]; m.decisions[id] == nil {
			m.decisions[id] = fmt.Appendf(nil, "*2\r\n:1\r\n:%d\r\n", m.decrementValue(key))
		}
		return m.decisions[key+arguments[2]]
	}
	return resp.AppendError(nil, "ERR unknown command")
}

func appendMockValue(reply []byte, values map[string]string, key string) []byte {
	if value, isFound := values[key]; isFound {
		return resp.AppendBulk(reply, value)
	}
	return resp.AppendNull(reply, resp.Version2)
}

func (m *mockCluster) storeValue(key, value string) {
	m.previous[key], m.values[key] = m.values[key], value
	m.writeCount++
}

func (m *mockCluster) getBalance(key string) int64 {
	balance, _ := strconv.ParseInt(m.values[key], 10, 64)
	return balance
}

func (m *mockCluster) decrementValue(key string) int64 {
	m.storeValue(key, strconv.FormatInt(m.getBalance(key)-1, 10))
	return m.getBalance(key)
}

// inspectState calls inspect with the mutex held.
func (m *mockCluster) inspectState(inspect func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	inspect()
}
