// Package proxy executes the requests that reach a machine's client endpoint. It answers reads from the shared
// memory of the local leaders, and forwards all other requests to a session on a node, which decides them as
// it would for a direct client. It has no socket, goroutine or clock of its own, and runs on one event loop.
package proxy

import (
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/session"
	"github.com/bellhaven-pay/leasekv/internal/shard/sharedread"
)

// TickInterval is the least time between two calls of Machine.AdvanceTimeouts. Timeouts count those calls, so
// that a pause of the endpoint is not taken for one of its nodes.
const TickInterval = 10 * time.Millisecond

// Options configures a Machine.
type Options struct {
	ShardCount     int
	RequestTimeout time.Duration
	Clock          sharedread.Clock
}

// Machine is the state that the connections of one event loop share.
type Machine struct {
	options Options
	// nodes lists those in use, and shardNodes has one of them, or nil, for each shard.
	nodes, shardNodes []*Node
	rotationCount     int

	// Scratch space, valid while reads are answered.
	batch     sharedread.Batch
	getNodes  [MaxBatchSize]*Node
	lookups   [MaxBatchSize]kv.Lookup
	replyEnds [MaxBatchSize]int
	read      session.Request
	replies   []byte
	encoded   []byte
}

// NewMachine returns a machine without nodes.
func NewMachine(options Options) *Machine {
	return &Machine{options: options, shardNodes: make([]*Node, options.ShardCount), batch: sharedread.Batch{Clock: options.Clock}}
}

// AddNode starts to use a node process, in place of any other of its shard.
func (m *Machine) AddNode(options NodeOptions) *Node {
	if previous := m.shardNodes[options.Shard]; previous != nil {
		m.RemoveNode(previous)
	}
	n := &Node{NodeOptions: options}
	m.nodes, m.shardNodes[n.Shard] = append(m.nodes, n), n
	return n
}

// RemoveNode fails the requests that wait for n. It is idempotent.
func (m *Machine) RemoveNode(n *Node) {
	if index := slices.Index(m.nodes, n); index >= 0 {
		m.nodes, m.shardNodes[n.Shard] = slices.Delete(m.nodes, index, index+1), nil
		n.failStreams()
	}
}

// selectNode returns preferred if that responds, and otherwise any node that does, which will redirect the client.
func (m *Machine) selectNode(preferred *Node) *Node {
	for remainingCount := len(m.nodes); !m.isResponding(preferred); remainingCount-- {
		if remainingCount == 0 {
			return nil
		}
		m.rotationCount++
		preferred = m.nodes[m.rotationCount%len(m.nodes)]
	}
	return preferred
}

func (m *Machine) isResponding(n *Node) bool {
	return n != nil && m.shardNodes[n.Shard] == n && !n.isSilent
}

// SumLeaderKeys summarizes the shards that the nodes lead.
func (m *Machine) SumLeaderKeys() (sum kv.KeyStatistics) {
	for _, n := range m.nodes {
		keys := n.Reader.GetLeaderKeys()
		sum.KeyCount += keys.KeyCount
		sum.ExpiringCount += keys.ExpiringCount
		sum.TTLSecondSum += keys.TTLSecondSum
	}
	return sum
}

// AdvanceTimeouts reports whether any request waits for a node, so that another call is due.
func (m *Machine) AdvanceTimeouts() (hasRequests bool) {
	for _, n := range m.nodes {
		n.advanceTimeouts(m.options.RequestTimeout)
		hasRequests = hasRequests || n.forwardedCount+len(n.waitingStreams) > 0
	}
	return hasRequests
}

// RecordLatency reports to the nodes the reads that were answered since the last call, and returns their number.
func (m *Machine) RecordLatency(latency time.Duration) (readCount uint64) {
	for _, n := range m.nodes {
		readCount += uint64(n.unrecordedReadCount)
		n.recordLatency(latency)
	}
	return readCount
}
