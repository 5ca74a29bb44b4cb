package hints

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// stepDuration is the simulated one-way delay.
const stepDuration = 2 * time.Millisecond

type packet struct {
	from, to raft.NodeID
	payload  []byte
}

// network simulates the gossip of a whole cluster.
type network struct {
	t         *testing.T
	cluster   *topology.Cluster
	now       time.Time
	nodes     []*Gossip // by ID; nil while a node is down
	peers     [][]raft.NodeID
	packets   []packet
	sentCount int
	lossRate  float64
	random    *rand.Rand
	expected  []Hint
}

func newNetwork(t *testing.T, shardCount, replicaCount int) *network {
	cluster, err := topology.GenerateCluster(topology.Plan{ShardCount: shardCount, ReplicaCount: replicaCount})
	require.NoError(t, err)
	n := &network{
		t: t, cluster: cluster, now: time.Unix(1, 0), random: rand.New(rand.NewPCG(1, 2)), expected: make([]Hint, 2*shardCount),
		nodes: make([]*Gossip, len(cluster.Nodes)+1), peers: make([][]raft.NodeID, len(cluster.Nodes)+1),
	}
	for _, node := range cluster.Nodes {
		n.peers[node.ID] = ListOverlayPeers(cluster, node.ID)
		for _, member := range cluster.GetShardNodes(node.Shard) {
			if member.ID != node.ID {
				n.peers[node.ID] = append(n.peers[node.ID], member.ID)
			}
		}
		n.startNode(node.ID)
	}
	return n
}

func (n *network) startNode(id raft.NodeID) {
	n.nodes[id] = NewGossip(Options{
		ShardCount: n.cluster.ShardCount,
		Now:        func() time.Time { return n.now },
		Send: func(peer raft.NodeID, payload []byte) {
			n.sentCount++
			if n.random.Float64() >= n.lossRate {
				n.packets = append(n.packets, packet{id, peer, slices.Clone(payload)})
			}
		},
	})
	for _, peer := range n.peers[id] {
		if n.nodes[peer] != nil {
			n.nodes[id].HandleConnected(peer)
			n.nodes[peer].HandleConnected(id)
		}
	}
}

func (n *network) electLeader(shard int) {
	members := slices.DeleteFunc(slices.Clone(n.cluster.GetShardNodes(shard)), func(node topology.Node) bool { return n.nodes[node.ID] == nil })
	leader := members[n.random.IntN(len(members))].ID
	n.expected[shard] = Hint{Leader: leader, Version: n.expected[shard].Version + 1}
	n.nodes[leader].PublishLeader(shard, leader, n.expected[shard].GetTerm())
}

// runStep reports whether the cluster is idle.
func (n *network) runStep() (isIdle bool) {
	n.now = n.now.Add(stepDuration)
	packets := n.packets
	n.packets = nil
	for _, delivered := range packets {
		if receiver := n.nodes[delivered.to]; receiver != nil {
			require.NoError(n.t, receiver.ReceiveMessage(delivered.from, delivered.payload))
		}
	}
	isIdle = true
	for _, node := range n.nodes {
		if node != nil && node.Process() != noDeadline {
			isIdle = false
		}
	}
	return isIdle && len(n.packets) == 0
}

// runUntilConverged returns the simulated time until every running node holds the expected hints.
func (n *network) runUntilConverged(timeout time.Duration) (elapsed time.Duration) {
	n.t.Helper()
	isStale := func(node *Gossip) bool { return node != nil && !slices.Equal(node.table.hints, n.expected) }
	for ; slices.ContainsFunc(n.nodes, isStale); elapsed += stepDuration {
		if elapsed > timeout {
			n.t.Fatalf("expected convergence within %v", timeout)
		}
		n.runStep()
	}
	return elapsed
}

func (n *network) runUntilIdle() {
	n.t.Helper()
	for stepCount := 0; !n.runStep(); stepCount++ {
		if stepCount > 10_000 {
			n.t.Fatal("expected the traffic to end")
		}
	}
}

func TestOverlayIsSymmetricWithSmallDegree(t *testing.T) {
	for _, size := range [][2]int{{1, 1}, {1, 5}, {2, 3}, {7, 1}, {64, 1}, {64, 5}, {100, 3}} {
		cluster := newNetwork(t, size[0], size[1]).cluster
		for _, node := range cluster.Nodes {
			peers := ListOverlayPeers(cluster, node.ID)
			if len(peers) > 5 || size[1] > 1 && len(peers) > 4 {
				t.Fatalf("size %v: expected at most 4 peers (5 with one replica), actual %v", size, peers)
			}
			for _, peer := range peers {
				if actual := ListOverlayPeers(cluster, peer); !slices.Contains(actual, node.ID) {
					t.Fatalf("size %v: expected node %d among the peers of %d, actual %v", size, node.ID, peer, actual)
				}
			}
		}
	}
}

func TestLeaderChangesSpreadWithinOneSecond(t *testing.T) {
	for _, size := range [][3]int{{2, 3, 1}, {64, 1, 0}, {16, 5, 0}, {64, 5, 0}, {64, 5, 1}, {64, 5, 2}, {256, 5, 0}, {256, 5, 1}} {
		t.Run(fmt.Sprintf("%dx%d with %d machines down", size[0], size[1], size[2]), func(t *testing.T) {
			n := newNetwork(t, size[0], size[1])
			for _, machine := range n.cluster.GetMachineNames()[:size[2]] {
				for _, node := range n.cluster.GetMachineNodes(machine) {
					n.nodes[node.ID] = nil
				}
			}
			n.electLeader(0)
			elapsed := n.runUntilConverged(time.Second)
			t.Logf("one change: %v, %d messages", elapsed, n.sentCount)
			n.sentCount = 0
			for shard := range size[0] {
				n.electLeader(shard)
				if shard%4 == 0 {
					n.runStep()
				}
			}
			elapsed = n.runUntilConverged(time.Second)
			t.Logf("every shard: %v after the last change, %d messages", elapsed, n.sentCount)
		})
	}
}

func TestRestartedNodeReceivesTheTable(t *testing.T) {
	n := newNetwork(t, 16, 3)
	for shard := range 16 {
		n.electLeader(shard)
	}
	n.runUntilIdle()
	n.startNode(7)
	n.runUntilConverged(2 * sendInterval)
	n.runUntilIdle()
}

func TestLostMessagesAreRepairedAndTrafficEnds(t *testing.T) {
	n := newNetwork(t, 16, 3)
	n.lossRate = 1
	n.electLeader(3)
	for range 1000 {
		n.runStep()
	}
	n.lossRate = 0
	n.runUntilConverged(time.Second)
	n.lossRate = 0.3
	n.electLeader(4)
	n.runUntilIdle()
	n.runUntilConverged(0)
}

func TestHighestTermWins(t *testing.T) {
	gossip := NewGossip(Options{ShardCount: 1})
	for _, hint := range []Hint{{1, 4, ""}, {2, 5, ""}, {3, 4, ""}, {raft.None, 9, ""}} {
		gossip.PublishLeader(0, hint.Leader, hint.GetTerm())
	}
	if expected, actual := (Hint{Leader: 2, Version: 5}), gossip.GetTable().GetHint(0); actual != expected || gossip.GetTable().GetVersion() != 2 {
		t.Fatalf("expected %v at version 2, actual %v at version %d", expected, actual, gossip.GetTable().GetVersion())
	}
}

func FuzzReceive(f *testing.F) {
	f.Add(appendMessage(nil, &message{entries: []entry{{1, Hint{Leader: 2, Version: 3}}}}))
	f.Add(appendMessage(nil, &message{entries: []entry{{1, Hint{Leader: 2, Version: 3}}, {4, Hint{Leader: 2, Version: 3}}}}))
	f.Add([]byte{formatVersion + 1, 0, 0})
	f.Fuzz(func(t *testing.T, payload []byte) {
		gossip := NewGossip(Options{ShardCount: 4, Send: func(raft.NodeID, []byte) {}})
		if err := gossip.ReceiveMessage(1, payload); err != nil && gossip.GetTable().GetVersion() != 0 {
			t.Fatalf("expected no change after error %v, actual table %v", err, gossip.table.hints)
		}
		gossip.Process()
	})
}
