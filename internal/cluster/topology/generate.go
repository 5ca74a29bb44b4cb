package topology

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// Values of read_mode.
const (
	ReadModeLease       = "lease"
	ReadModeClientLease = "client-lease"
	ReadModeQuorum      = "quorum"
)

// Defaults of optional settings.
const (
	DefaultShardCount         = 4
	DefaultReplicaCount       = 5
	DefaultBasePort           = 7000
	DefaultRequestTimeout     = 1500 * time.Millisecond
	DefaultRequestIDRetention = 48 * time.Hour
	DefaultRebalanceDelay     = 30 * time.Second
)

// Limits of a cluster.
const (
	MaxReplicaCount = 9
	MaxMachineCount = 4096
	// MaxMemoryLimitMiB is the maximum and the default of memory_limit_mib.
	MaxMemoryLimitMiB = kv.MaxMemoryUsage / mebibyte
	// DefaultFeedSizeMiB and MaxFeedSizeMiB are values of feed_size_mib.
	DefaultFeedSizeMiB, MaxFeedSizeMiB = kv.DefaultFeedCapacity / mebibyte, kv.MaxFeedCapacity / mebibyte
	mebibyte                           = 1 << 20
	// PortsPerNode counts the client, peer and admin ports, and space for a machine's monitor port.
	PortsPerNode = 4
	maxPort      = 65535
)

// Plan is the input of GenerateCluster. A zero field selects its default.
type Plan struct {
	ShardCount   int
	ReplicaCount int
	// Machines defaults to NewLocalMachines(ReplicaCount).
	Machines           []Machine
	BasePort           int
	Profile            string
	ReadMode           string
	RequestIDRetention time.Duration
	RebalanceDelay     time.Duration
	MemoryLimitMiB     int64
	FeedSizeMiB        int64
	AllowInsecure      bool
	// UsesTLS sets security_directory to DefaultSecurityDirectory.
	UsesTLS bool
	// LeaderMachine, if set, is the preferred leader of every shard that it holds.
	LeaderMachine string
	// ZoneCount assigns the machines to the zones z1, z2, ... in turn.
	ZoneCount  int
	LeaderZone string
	// AcceptsZoneRisk permits shards that cannot survive the loss of every zone, as with two zones. It is off
	// because the zones would promise what they do not give (journal/zones.md).
	AcceptsZoneRisk bool
}

// NewLocalMachines returns count simulated machines on the loopback address, named m1, m2, ...
func NewLocalMachines(count int) []Machine {
	var machines []Machine
	for index := range count {
		machines = append(machines, Machine{Name: fmt.Sprintf("m%d", index+1), Host: "127.0.0.1"})
	}
	return machines
}

// GenerateCluster returns a cluster with a random ID. The node at index i has ID i+1 and the ports
// BasePort+i (client), BasePort+nodeCount+i (peer) and BasePort+2*nodeCount+i (admin).
// The monitor ports and the gateway ports follow.
func GenerateCluster(plan Plan) (*Cluster, error) {
	plan.ShardCount = cmp.Or(plan.ShardCount, DefaultShardCount)
	plan.ReplicaCount = cmp.Or(plan.ReplicaCount, DefaultReplicaCount)
	plan.BasePort = cmp.Or(plan.BasePort, DefaultBasePort)
	if plan.Machines == nil {
		plan.Machines = NewLocalMachines(min(plan.ReplicaCount, MaxReplicaCount))
	}
	if err := assignZones(&plan); err != nil {
		return nil, err
	}
	if err := plan.validatePlan(); err != nil {
		return nil, err
	}
	timing, err := FindProfile(cmp.Or(plan.Profile, ProfileDefault))
	if err != nil {
		return nil, err
	}
	file := newClusterFile(timing)
	if timing.IsAdaptive() {
		file.Timing.MinElectionTimeout = new(timing.MinElectionTimeout.String())
	}
	file.FormatVersion = formatVersion
	file.ClusterID = strings.ToLower(rand.Text())
	file.ReadMode = cmp.Or(plan.ReadMode, getDefaultReadMode(plan.Profile))
	file.RequestIDRetention = cmp.Or(plan.RequestIDRetention, DefaultRequestIDRetention).String()
	file.RebalanceDelay = cmp.Or(plan.RebalanceDelay, DefaultRebalanceDelay).String()
	file.MemoryLimitMiB = cmp.Or(plan.MemoryLimitMiB, MaxMemoryLimitMiB)
	if plan.FeedSizeMiB != 0 {
		file.FeedSizeMiB = &plan.FeedSizeMiB
	}
	file.AllowInsecure = plan.AllowInsecure
	if plan.UsesTLS {
		file.SecurityDirectory = DefaultSecurityDirectory
	}
	file.ShardCount, file.ReplicaCount = plan.ShardCount, plan.ReplicaCount
	for _, machine := range plan.Machines {
		file.Machines = append(file.Machines, machineTable(machine))
	}
	file.MonitorPort = plan.getMonitorPort()
	file.GatewayPort = plan.getGatewayPort()
	file.LeaderZone = plan.LeaderZone
	if file.Shards, err = plan.placeNodes(); err != nil {
		return nil, err
	}
	return file.buildCluster()
}

func assignZones(p *Plan) error {
	switch {
	case p.ZoneCount == 0:
		return nil
	case HasZones(p.Machines):
		return errors.New("give either --zones or the zone of each machine, not both")
	case p.ZoneCount < 0 || p.ZoneCount > len(p.Machines):
		return fmt.Errorf("zone count %d must be between 1 and the machine count %d", p.ZoneCount, len(p.Machines))
	}
	p.Machines = slices.Clone(p.Machines)
	for index := range p.Machines {
		p.Machines[index].Zone = fmt.Sprintf("z%d", 1+index%p.ZoneCount)
	}
	return nil
}

func (p Plan) validateZones() error {
	hasZones := HasZones(p.Machines)
	for _, machine := range p.Machines {
		if hasZones && machine.Zone == "" {
			return fmt.Errorf("machine %s has no zone, but other machines have one", machine.Name)
		}
		if p.LeaderZone != "" && machine.Name == p.LeaderMachine && machine.Zone != p.LeaderZone {
			return fmt.Errorf("leader machine %s is not in leader zone %q", machine.Name, p.LeaderZone)
		}
	}
	if p.LeaderZone != "" && !slices.ContainsFunc(p.Machines, func(machine Machine) bool { return machine.Zone == p.LeaderZone }) {
		return fmt.Errorf("leader zone %q is not the zone of a machine", p.LeaderZone)
	}
	return nil
}

func (p Plan) getNodeCount() int { return p.ShardCount * p.ReplicaCount }

func (p Plan) getMonitorPort() int { return p.BasePort + (PortsPerNode-1)*p.getNodeCount() }

func (p Plan) getGatewayPort() int {
	return p.getMonitorPort() + max(p.getNodeCount(), len(p.Machines)+MinMonitorPortGap)
}

func (p Plan) validatePlan() error {
	lastPort := p.getGatewayPort() + len(p.Machines) - 1
	switch {
	case p.ShardCount < 1 || p.ShardCount > slot.Count:
		return fmt.Errorf("shard count %d must be between 1 and %d", p.ShardCount, slot.Count)
	case p.ReplicaCount < 1 || p.ReplicaCount > MaxReplicaCount:
		return fmt.Errorf("replica count %d must be between 1 and %d", p.ReplicaCount, MaxReplicaCount)
	case len(p.Machines) < p.ReplicaCount:
		return fmt.Errorf("machine count %d is less than replica count %d: the replicas of a shard must be on different machines; add machines or lower --replicas",
			len(p.Machines), p.ReplicaCount)
	case p.BasePort < 1 || p.BasePort > maxPort || lastPort > maxPort:
		return fmt.Errorf("base port %d needs the ports %d to %d, which must be between 1 and %d", p.BasePort, p.BasePort, lastPort, maxPort)
	case p.LeaderMachine != "" && !slices.ContainsFunc(p.Machines, func(m Machine) bool { return m.Name == p.LeaderMachine }):
		return fmt.Errorf("leader machine %q is not the name of a machine", p.LeaderMachine)
	}
	return p.validateZones()
}

// placeNodes lets the Allocator choose each node's machine, which without zones is round-robin.
func (p Plan) placeNodes() ([]shardTable, error) {
	allocator := Allocator{LeaderZone: p.LeaderZone, NodeCounts: map[string]int{}}
	layouts, shards := make([]Layout, p.ShardCount), make([]shardTable, p.ShardCount)
	for shard := range layouts {
		layout := &layouts[shard]
		for replica, machine := range p.chooseMachines(allocator, shard) {
			index := shard*p.ReplicaCount + replica
			id, port := raft.NodeID(index+1), p.BasePort+index
			layout.Nodes = append(layout.Nodes, Node{ID: id, Shard: shard, Machine: machine.Name, Zone: machine.Zone})
			shards[shard].Nodes = append(shards[shard].Nodes, nodeTable{
				ID: int64(id), Machine: machine.Name, ClientPort: port, PeerPort: port + p.getNodeCount(), AdminPort: port + 2*p.getNodeCount(),
			})
			if machine.Name == p.LeaderMachine {
				layout.PreferredLeader = id
			}
		}
		if err := CountZoneVoters(layout.Nodes).CheckZoneLoss(); err != nil && !p.AcceptsZoneRisk {
			return nil, fmt.Errorf("%w; use 3 zones with 3 replicas, or 3 zones of at least 2, 2 and 1 machines with 5 replicas, or give --accept-zone-risk", err)
		}
	}
	err := SpreadLeaders(layouts, p.LeaderZone, p.LeaderMachine != "")
	for shard, layout := range layouts {
		shards[shard].Index, shards[shard].PreferredLeader = shard, int64(layout.PreferredLeader)
	}
	return shards, err
}

func (p Plan) chooseMachines(allocator Allocator, shard int) (machines []Machine) {
	if len(p.Machines) == p.ReplicaCount {
		return p.Machines
	}
	var nodes []Node
	for range p.ReplicaCount {
		// With duplicate names it may find none. buildCluster reports those.
		machine, _ := allocator.ChooseMachine(p.Machines, shard, nodes, p.ReplicaCount)
		allocator.NodeCounts[machine.Name]++
		machines, nodes = append(machines, machine), append(nodes, Node{Machine: machine.Name, Zone: machine.Zone})
	}
	return machines
}

// CheckMatch returns an error for each non-zero field of the plan that differs from cluster. Once
// the members have changed, it ignores the fields that only describe the first placement.
func (p Plan) CheckMatch(cluster *Cluster) error {
	if cluster.SumRevisions() > 0 {
		p.Machines, p.BasePort, p.LeaderMachine, p.ZoneCount = nil, 0, "", 0
	}
	if p.ReadMode == ReadModeLease && cluster.Timing.IsAdaptive() {
		p.ReadMode = ReadModeClientLease
	}
	if p.ShardCount == cluster.InitialShardCount {
		p.ShardCount = 0
	}
	failures := []error{
		compareSetting("shard count", p.ShardCount, cluster.ShardCount),
		compareSetting("replica count", p.ReplicaCount, cluster.ReplicaCount),
		compareSetting("machine count", len(p.Machines), len(cluster.Machines)),
		compareSetting("zone count", p.ZoneCount, len(cluster.ListZones())),
		compareSetting("leader zone", p.LeaderZone, cluster.LeaderZone),
		compareSetting("base port", p.BasePort, cluster.Nodes[0].ClientPort),
		compareSetting("TLS", p.UsesTLS, cluster.IsSecured()),
		compareSetting("read mode", p.ReadMode, cluster.GetReadMode()),
		compareSetting("request ID retention", p.RequestIDRetention, cluster.RequestIDRetention),
		compareSetting("rebalance delay", p.RebalanceDelay, cluster.RebalanceDelay),
		compareSetting("memory_limit_mib", p.MemoryLimitMiB, cluster.MemoryLimit/mebibyte),
		compareSetting("feed_size_mib", p.FeedSizeMiB, cmp.Or(cluster.FeedSize/mebibyte, DefaultFeedSizeMiB)),
	}
	if p.Profile != "" {
		failures = append(failures, checkProfile(p.Profile, cluster.Timing))
	}
	if p.LeaderMachine != "" {
		nodes, err := cluster.FindMachineNodes(p.LeaderMachine)
		if slices.ContainsFunc(nodes, func(node Node) bool { return cluster.GetPreferredLeader(node.Shard) != node.ID }) {
			err = fmt.Errorf("leader machine %s was requested, but the cluster has other preferred leaders", p.LeaderMachine)
		}
		failures = append(failures, err)
	}
	return errors.Join(failures...)
}

func compareSetting[T comparable](name string, requested, actual T) error {
	var zero T
	if requested == zero || requested == actual {
		return nil
	}
	return fmt.Errorf("%s %+v was requested, but the cluster has %+v", name, requested, actual)
}
