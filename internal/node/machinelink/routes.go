package machinelink

import (
	"hash/crc32"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/admission"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/node/transport"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
)

// The placement is loaded again after maxReloadInterval, or minReloadInterval after the use of an unknown node.
const (
	minReloadInterval = 250 * time.Millisecond
	maxReloadInterval = 10 * time.Second
)

// machine is the other end of a link.
type machine struct {
	// id stands for a node ID in the transport.
	id    raft.NodeID
	name  string
	batch []byte
}

// routes holds the machines that share a shard with this one.
type routes struct {
	cluster *topology.Cluster
	// machines is indexed by machine.id, and nodeMachines by the IDs of their nodes.
	machines, nodeMachines map[raft.NodeID]*machine
	unflushed              []*machine
	reloadTimer            *eventloop.Timer
	isReloadRequested      bool
	reloadLog              admission.RefusalLog
}

// computeMachineID never returns raft.None. Of two machines with one ID, only the first gets a link.
func computeMachineID(name string) raft.NodeID {
	return max(raft.NodeID(crc32.ChecksumIEEE([]byte(name))), 1)
}

// CountMachineNodes returns the number of nodes that belong to this machine.
func (l *Links) CountMachineNodes() int { return len(l.cluster.GetMachineNodes(l.options.MachineName)) }

func (l *Links) findMachineName(id raft.NodeID) string {
	if machine := l.machines[id]; machine != nil {
		return machine.name
	}
	return ""
}

// findMachine returns nil for an unknown node.
func (l *Links) findMachine(node raft.NodeID) *machine {
	machine := l.nodeMachines[node]
	if machine == nil {
		l.requestReload()
	}
	return machine
}

func (l *Links) requestReload() {
	if !l.isReloadRequested {
		l.isReloadRequested = true
		l.reloadTimer.Reset(minReloadInterval)
	}
}

func (l *Links) reloadCluster() {
	l.isReloadRequested = true
	go func() {
		cluster, err := l.options.LoadCluster()
		l.loop.Post(func() {
			l.isReloadRequested = false
			l.reloadTimer.Reset(maxReloadInterval)
			if err != nil {
				l.reloadLog.LogRefusal(l.options.Logger, "the service keeps its links, because the members cannot be loaded", "error", err)
				return
			}
			l.cluster = cluster
			l.updateMachines()
		})
	}()
}

// updateMachines makes the links those of cluster.
func (l *Links) updateMachines() {
	if l.incarnation == nil {
		return
	}
	l.FlushMessages()
	previous := l.machines
	l.machines, l.nodeMachines = map[raft.NodeID]*machine{}, map[raft.NodeID]*machine{}
	for _, local := range l.cluster.GetMachineNodes(l.options.MachineName) {
		for _, peer := range l.cluster.GetShardNodes(local.Shard) {
			l.addRoute(peer)
		}
	}
	for id := range previous {
		if l.machines[id] == nil {
			l.transport.RemovePeer(id)
		}
	}
	l.transport.CheckCertificates()
}

func (l *Links) addRoute(peer topology.Node) {
	id := computeMachineID(peer.Machine)
	if l.machines[id] == nil {
		address, hasGateway := l.cluster.FindGatewayAddress(peer.Machine)
		if !hasGateway || id == computeMachineID(l.options.MachineName) {
			return
		}
		l.transport.AddPeer(transport.Peer{ID: id, Shard: serviceShard, Address: address})
		l.machines[id] = &machine{id: id, name: peer.Machine}
	}
	if machine := l.machines[id]; machine.name == peer.Machine {
		l.nodeMachines[peer.ID] = machine
	}
}

func (l *Links) handleConnected(id raft.NodeID) {
	if l.machines[id] == nil {
		l.requestReload()
	}
}
