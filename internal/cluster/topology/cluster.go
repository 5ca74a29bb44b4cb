// Package topology describes a cluster (settings, machines and the placement of nodes), and
// generates, reads and writes the cluster file.
package topology

import (
	"cmp"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sort"
	"strconv"
	"strings"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// Cluster is the validated content of a cluster file. It is immutable once it is shared.
type Cluster struct {
	ID         string
	ShardCount int
	// InitialShardCount is 0 unless a resize has made ShardCount differ from it.
	InitialShardCount int
	ReplicaCount      int
	Timing            raft.Timing
	// IsQuorumRead confirms each read with a majority, so that reads need no clock bounds. It is off because
	// it multiplies the read p99 by about five. Turn it on where a clock can stop for longer than
	// max_clock_pause (journal/switches.md).
	IsQuorumRead bool
	// RequiresClientLease gives quorum reads to every connection that does not time the lease itself, so that no
	// frozen clock of a leader makes a read stale. Only the fast profile turns it on, because stock clients
	// then have the latency of IsQuorumRead (journal/client-timed-lease.md).
	RequiresClientLease bool
	RequestTimeout      time.Duration
	RequestIDRetention  time.Duration
	// RebalanceDelay is how long the preferred leader must be ready before leadership returns to it.
	RebalanceDelay time.Duration
	// ReplaceAfter is 0 for the default. See GetReplaceAfter.
	ReplaceAfter time.Duration
	// MemoryLimit is the size of a shard's data, in bytes, from which writes that add data are refused.
	MemoryLimit int64
	// FeedSize is the size of the feed records that each shard retains, in bytes, or 0 for the default.
	FeedSize int64
	// AllowInsecure permits addresses other than loopback without certificates. It is off because every host
	// that reaches a port can then read and write all data. Turn it on only in a network of trusted hosts
	// (journal/switches.md).
	AllowInsecure bool
	// SecurityDirectory is the value of security_directory, or empty if TLS is off. It adds encryption and
	// authentication to every port. It is off because a loopback cluster should start without certificates,
	// and any other address requires it (journal/tls-on-the-event-loop.md).
	SecurityDirectory string
	// BaseDirectory contains the cluster file. It is set only if SecurityDirectory is.
	BaseDirectory string
	// MonitorPort is the first port for metrics on each host, or 0 for none.
	MonitorPort int
	// GatewayPort is the first port for gateways on each host, or 0 for none.
	GatewayPort int
	// LeaderZone is the zone in which commands place the preferred leaders. Empty means all zones.
	LeaderZone string
	Machines   []Machine
	// Nodes is ordered by shard, then by replica.
	Nodes []Node
	// PreferredLeaders and Revisions are indexed by shard.
	PreferredLeaders []raft.NodeID
	Revisions        []Revision
	// Slots and their SlotVersions are indexed by shard. They are nil in a cluster file, whose shards own even ranges.
	Slots        []slot.Set
	SlotVersions []uint64
	// FeedEnds holds kv.FeedStream.RetiredEnd for each number up to that of the highest retired shard. It is nil in a cluster file.
	FeedEnds []kv.FeedID
	// Incarnation identifies the init or full restore to which the layouts belong. It is 0 if that is
	// unknown, and in a cluster that release 0.1.0 created.
	Incarnation raft.HistoryID
	// Unconfirmed holds, by shard, the former Incarnation of each changed layout that no source of the present one has stated.
	Unconfirmed map[int]raft.HistoryID
}

// Machine is a failure domain. It holds at most one replica of each shard.
type Machine struct {
	Name string
	// Host is the host name or IP address that clients and peers connect to.
	Host string
	// ListenHost is the address that listeners bind to. Empty means Host.
	ListenHost string
	// Zone names the machines that can fail together, such as a datacenter. It is empty in a cluster without zones.
	Zone string `json:",omitempty"`
}

// Node is one replica of one shard.
type Node struct {
	// ID is 1 + Shard*ReplicaCount + Replica in a generated cluster, but any unique ID is valid.
	ID             raft.NodeID
	Shard, Replica int
	// Machine, Host and ListenHost are those of the node's machine.
	Machine, Host, ListenHost       string
	ClientPort, PeerPort, AdminPort int
	// Zone is that of the node's machine.
	Zone string `json:",omitempty"`
	// A learner receives the log and does not vote. A drained node leads only if no other node can.
	IsLearner, IsDrained bool
	// Replaces is the member that is removed once this node votes, or raft.None.
	Replaces raft.NodeID
}

// GetClientAddress returns the host:port that clients connect to.
func (n Node) GetClientAddress() string { return joinAddress(n.Host, n.ClientPort) }

// GetPeerAddress returns the host:port that other nodes connect to.
func (n Node) GetPeerAddress() string { return joinAddress(n.Host, n.PeerPort) }

// GetAdminAddress returns the host:port of the admin API.
func (n Node) GetAdminAddress() string { return joinAddress(n.Host, n.AdminPort) }

// GetListenAddress returns the host:port that the node binds for one of its ports.
func (n Node) GetListenAddress(port int) string {
	return joinAddress(cmp.Or(n.ListenHost, n.Host), port)
}

func joinAddress(host string, port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }

// IsLoopback reports whether host is "localhost" or a loopback IP address. It resolves no names.
func IsLoopback(host string) bool {
	address, err := netip.ParseAddr(host)
	return strings.EqualFold(host, "localhost") || err == nil && address.IsLoopback()
}

// FindNode returns the node with the given id.
func (c *Cluster) FindNode(id raft.NodeID) (Node, bool) {
	// A generated ID is the node's index plus one.
	index := int(id) - 1
	if index < 0 || index >= len(c.Nodes) || c.Nodes[index].ID != id {
		index = slices.IndexFunc(c.Nodes, func(node Node) bool { return node.ID == id })
	}
	if index < 0 {
		return Node{}, false
	}
	return c.Nodes[index], true
}

// CheckShards returns an error unless each of shards is the number of a shard.
func (c *Cluster) CheckShards(shards ...int) error {
	for _, shard := range shards {
		if shard < 0 || shard >= c.ShardCount {
			return fmt.Errorf("shard %d must be between 0 and %d", shard, c.ShardCount-1)
		}
	}
	return nil
}

// GetShardNodes returns the nodes of shard. The caller must not modify them.
func (c *Cluster) GetShardNodes(shard int) []Node {
	return slices.Clip(c.Nodes[c.FindShardOffset(shard):c.FindShardOffset(shard+1)])
}

// FindShardOffset returns the index in Nodes of the first node of shard.
func (c *Cluster) FindShardOffset(shard int) int {
	return sort.Search(len(c.Nodes), func(index int) bool { return c.Nodes[index].Shard >= shard })
}

// GetMachineNodes returns the nodes on the named machine.
func (c *Cluster) GetMachineNodes(name string) []Node {
	var nodes []Node
	for _, node := range c.Nodes {
		if node.Machine == name {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// FindMachineNodes is GetMachineNodes for a name from a user. It fails if there is no such node.
func (c *Cluster) FindMachineNodes(name string) ([]Node, error) {
	nodes := c.GetMachineNodes(name)
	if len(nodes) == 0 {
		return nil, fmt.Errorf("machine %q has no nodes; the machines are %s", name, strings.Join(c.GetMachineNames(), ", "))
	}
	return nodes, nil
}

// FindMachine returns the machine with the given name.
func (c *Cluster) FindMachine(name string) (Machine, bool) {
	index := slices.IndexFunc(c.Machines, func(machine Machine) bool { return machine.Name == name })
	if index < 0 {
		return Machine{}, false
	}
	return c.Machines[index], true
}

// GetMachineNames returns the names of the machines in file order.
func (c *Cluster) GetMachineNames() []string {
	var names []string
	for _, machine := range c.Machines {
		names = append(names, machine.Name)
	}
	return names
}

// GetMembers returns the layout of shard in the form that the log stores.
func (c *Cluster) GetMembers(shard int) raft.Membership { return c.GetLayout(shard).GetMembership() }

// GetPreferredLeader returns the node that ranks first in the elections of shard.
func (c *Cluster) GetPreferredLeader(shard int) raft.NodeID { return c.PreferredLeaders[shard] }

// GetReadMode returns the value of read_mode.
func (c *Cluster) GetReadMode() string {
	if c.IsQuorumRead {
		return ReadModeQuorum
	}
	if c.RequiresClientLease {
		return ReadModeClientLease
	}
	return ReadModeLease
}
