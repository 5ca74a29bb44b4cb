package machinelink

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"

	"github.com/bellhaven-pay/leasekv/internal/node/diskio"
	"github.com/bellhaven-pay/leasekv/internal/node/fault"
	"github.com/bellhaven-pay/leasekv/internal/node/servicelink"
	"github.com/bellhaven-pay/leasekv/internal/node/transport"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/shm"
)

// localNodes holds what the Reporters of the connected nodes have sent.
type localNodes struct {
	states map[raft.NodeID]*localNode
	// faultedNodes is empty unless a fault is injected.
	faultedNodes map[raft.NodeID]*fault.ServiceLinks
	// incarnation is that of most nodes, or nil before the first has reported one.
	incarnation *raft.HistoryID
}

// localNode is one connection of a node. It implements servicelink.Handler.
type localNode struct {
	links *Links
	conn  *servicelink.Conn
	state nodeState
}

// AcceptNode is a servicelink.Acceptor.
func (l *Links) AcceptNode(conn *servicelink.Conn) servicelink.Handler {
	return &localNode{links: l, conn: conn}
}

func (n *localNode) HandleMessage(message servicelink.Message) error {
	if message.Kind != kindState {
		return nil
	}
	if len(message.Files) != 1 {
		return fmt.Errorf("the state of a node has %d files, expected 1", len(message.Files))
	}
	segment, err := shm.MapSegment(message.Files[0], false)
	if err != nil {
		return err
	}
	defer segment.Close()
	var state nodeState
	if err := json.Unmarshal(segment.Data, &state); err != nil {
		return err
	}
	n.links.loop.Post(func() {
		n.state, n.links.states[n.conn.Node] = state, n
		n.links.applyState(n.conn.Node, state)
		// A failure ends the connection, and with it the node's wait.
		_ = n.conn.SendMessage(servicelink.Message{Kind: kindStateApplied})
	})
	return nil
}

func (n *localNode) HandleClose() {
	n.links.loop.Post(func() {
		if n.links.states[n.conn.Node] == n {
			delete(n.links.states, n.conn.Node)
			n.links.applyState(n.conn.Node, nodeState{})
		}
	})
}

func (l *Links) applyState(id raft.NodeID, state nodeState) {
	if delete(l.faultedNodes, id); !state.Faults.IsZero() {
		l.faultedNodes[id] = fault.NewServiceLinks(l.loop, rand.Uint64(),
			func(from raft.NodeID, _ transport.Channel, payload []byte) {
				l.receiver.ReceiveMessage(from, id, payload)
			},
			func(to raft.NodeID, _ transport.Channel, payload []byte) { l.queueMessage(id, to, payload) })
		l.faultedNodes[id].SetSettings(state.Faults)
	}
	l.receiver.SetDiskFaults(l.mergeDiskFaults())
	l.updateIncarnation()
}

// mergeDiskFaults treats the shared log as a part of every node's disk.
func (l *Links) mergeDiskFaults() (merged diskio.Faults) {
	for _, node := range l.states {
		disk := node.state.Faults.Disk
		merged.IsStalled, merged.IsFailing = merged.IsStalled || disk.IsStalled, merged.IsFailing || disk.IsFailing
		merged.DropsUnsyncedWrites, merged.Delay = merged.DropsUnsyncedWrites || disk.DropsUnsyncedWrites, max(merged.Delay, disk.Delay)
	}
	return merged
}

// updateIncarnation keeps a machine that a restore has left behind from evicting the link of its namesake.
// Safety does not depend on it, because each message names a random grant ID.
func (l *Links) updateIncarnation() {
	nodeCounts, next := map[raft.HistoryID]int{}, l.incarnation
	for _, node := range l.states {
		if incarnation := node.state.Incarnation; incarnation != nil {
			nodeCounts[*incarnation]++
		}
	}
	for incarnation, nodeCount := range nodeCounts {
		if next == nil || nodeCount > nodeCounts[*next] {
			next = &incarnation
		}
	}
	if next != l.incarnation {
		l.incarnation = next
		l.transport.SetClusterID(fmt.Sprint(l.cluster.ID, " of incarnation ", *next))
		l.updateMachines()
	}
}
