package topology

import (
	"fmt"
	"math"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// omittedRetention is that of a file without request_id_retention, which nodes of release 0.5.0 must read alike.
const omittedRetention = time.Hour

const formatVersion = 1

// clusterFile is the TOML schema. Durations stay strings until buildCluster, so that a number
// without a unit is an error.
type clusterFile struct {
	FormatVersion      int            `toml:"format_version"`
	ClusterID          string         `toml:"cluster_id"`
	Incarnation        string         `toml:"incarnation"`
	ShardCount         int            `toml:"shard_count"`
	InitialShardCount  int            `toml:"initial_shard_count"`
	ReplicaCount       int            `toml:"replica_count"`
	ReadMode           string         `toml:"read_mode"`
	RequestTimeout     string         `toml:"request_timeout"`
	RequestIDRetention string         `toml:"request_id_retention"`
	RebalanceDelay     string         `toml:"rebalance_delay"`
	ReplaceAfter       string         `toml:"replace_after"`
	MemoryLimitMiB     int64          `toml:"memory_limit_mib"`
	FeedSizeMiB        *int64         `toml:"feed_size_mib"`
	AllowInsecure      bool           `toml:"allow_insecure"`
	MonitorPort        int            `toml:"monitor_port"`
	GatewayPort        int            `toml:"gateway_port"`
	LeaderZone         string         `toml:"leader_zone"`
	SecurityDirectory  string         `toml:"security_directory"`
	Timing             timingTable    `toml:"timing"`
	Machines           []machineTable `toml:"machine"`
	Shards             []shardTable   `toml:"shard"`
}

type timingTable struct {
	ElectionTimeout    string  `toml:"election_timeout"`
	MinElectionTimeout *string `toml:"min_election_timeout"`
	LeaseDuration      string  `toml:"lease_duration"`
	MaxClockDrift      float64 `toml:"max_clock_drift"`
	MaxClockPause      *string `toml:"max_clock_pause"`
	HeartbeatInterval  *string `toml:"heartbeat_interval"`
}

type machineTable struct {
	Name       string `toml:"name"`
	Host       string `toml:"host"`
	ListenHost string `toml:"listen_host"`
	Zone       string `toml:"zone"`
}

type shardTable struct {
	Index           int         `toml:"index"`
	Revision        uint64      `toml:"revision"`
	LastNodeID      int64       `toml:"last_node_id"`
	PreferredLeader int64       `toml:"preferred_leader"`
	Nodes           []nodeTable `toml:"nodes"`
}

type nodeTable struct {
	ID         int64  `toml:"id"`
	Machine    string `toml:"machine"`
	ClientPort int    `toml:"client_port"`
	PeerPort   int    `toml:"peer_port"`
	AdminPort  int    `toml:"admin_port"`
	IsLearner  bool   `toml:"learner"`
	IsDrained  bool   `toml:"drained"`
	Replaces   int64  `toml:"replaces"`
}

// newClusterFile returns a file with the given timing and the default of every other optional key.
func newClusterFile(timing raft.Timing) clusterFile {
	return clusterFile{
		ReadMode:           ReadModeLease,
		RequestTimeout:     DefaultRequestTimeout.String(),
		RequestIDRetention: omittedRetention.String(),
		RebalanceDelay:     DefaultRebalanceDelay.String(),
		ReplaceAfter:       DefaultReplaceAfter.String(),
		MemoryLimitMiB:     MaxMemoryLimitMiB,
		Timing: timingTable{
			ElectionTimeout:   timing.ElectionTimeout.String(),
			LeaseDuration:     timing.LeaseDuration.String(),
			MaxClockDrift:     timing.MaxClockDrift,
			MaxClockPause:     new(timing.MaxClockPause.String()),
			HeartbeatInterval: new(timing.HeartbeatInterval.String()),
		},
	}
}

// valueError is an invalid value. key is a path such as shard[2].nodes[0].machine.
type valueError struct {
	key     string
	value   any
	problem string
}

func (e *valueError) Error() string { return fmt.Sprintf("%s = %#v: %s", e.key, e.value, e.problem) }

var (
	namePattern     = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]*$`)
	hostNamePattern = regexp.MustCompile(`^([A-Za-z0-9_-]+\.)*[A-Za-z0-9_-]*[A-Za-z][A-Za-z0-9_-]*\.?$`)
)

// builder converts a clusterFile to a Cluster and keeps the first error.
type builder struct {
	cluster  Cluster
	machines map[string]Machine
	nodeIDs  map[int64]bool
	// portOwners maps each advertised host and port to the ID of its node.
	portOwners map[endpoint]int64
	err        error
}

type endpoint struct {
	host string
	port int
}

func (f *clusterFile) buildCluster() (*Cluster, error) {
	b := builder{machines: map[string]Machine{}, nodeIDs: map[int64]bool{}, portOwners: map[endpoint]int64{}}
	b.addSettings(f)
	b.addIncarnation(f.Incarnation)
	b.addTiming(f.Timing)
	if len(f.Machines) > MaxMachineCount {
		return nil, fmt.Errorf("machine count %d must be at most %d", len(f.Machines), MaxMachineCount)
	}
	for index, machine := range f.Machines {
		b.addMachine(fmt.Sprintf("machine[%d].", index), Machine(machine))
	}
	if len(f.Shards) != f.ShardCount {
		b.rejectValue("shard_count", f.ShardCount, "the file has %d [[shard]] tables", len(f.Shards))
	}
	for index := 0; index < len(f.Shards) && b.err == nil; index++ {
		b.addShard(index, f.Shards[index])
	}
	b.checkMachinePorts()
	if b.err != nil {
		return nil, b.err
	}
	cluster := b.cluster // The copy lets the garbage collector free the builder.
	return &cluster, nil
}

func (b *builder) rejectValue(key string, value any, format string, arguments ...any) {
	if b.err == nil {
		b.err = &valueError{key: key, value: value, problem: fmt.Sprintf(format, arguments...)}
	}
}

func (b *builder) checkRange(key string, value, minimum, maximum int64) {
	if value < minimum || value > maximum {
		b.rejectValue(key, value, "must be between %d and %d", minimum, maximum)
	}
}

func (b *builder) checkName(key, value string) {
	const maxLength = 64
	if len(value) > maxLength || !namePattern.MatchString(value) {
		b.rejectValue(key, value, `must be 1 to %d letters, digits, ".", "_" or "-", starting with a letter or digit`, maxLength)
	}
}

func (b *builder) parseDuration(key, value string, minimum time.Duration) time.Duration {
	const maximum = 365 * 24 * time.Hour
	duration, err := time.ParseDuration(value)
	if err != nil {
		b.rejectValue(key, value, `must be a duration with a unit, such as "250ms", "10s" or "1h"`)
	} else if duration < minimum || duration > maximum {
		b.rejectValue(key, value, "must be between %v and %v", minimum, maximum)
	}
	return duration
}

func (b *builder) addSettings(f *clusterFile) {
	if f.FormatVersion != formatVersion {
		b.rejectValue("format_version", f.FormatVersion, "this program reads only version %d", formatVersion)
	}
	b.checkName("cluster_id", f.ClusterID)
	b.checkRange("shard_count", int64(f.ShardCount), 1, slot.Count)
	b.checkRange("initial_shard_count", int64(f.InitialShardCount), 0, slot.Count)
	b.checkRange("replica_count", int64(f.ReplicaCount), 1, MaxReplicaCount)
	b.checkRange("memory_limit_mib", f.MemoryLimitMiB, 1, MaxMemoryLimitMiB)
	if f.ReadMode != ReadModeLease && f.ReadMode != ReadModeClientLease && f.ReadMode != ReadModeQuorum {
		b.rejectValue("read_mode", f.ReadMode, "must be %q, %q or %q", ReadModeLease, ReadModeClientLease, ReadModeQuorum)
	}
	const maxPathLength = 1000
	if len(f.SecurityDirectory) > maxPathLength || !pathPattern.MatchString(f.SecurityDirectory) {
		b.rejectValue("security_directory", f.SecurityDirectory, "must be a path of at most %d printable ASCII characters", maxPathLength)
	}
	b.cluster = Cluster{
		ID: f.ClusterID, ShardCount: f.ShardCount, InitialShardCount: f.InitialShardCount, ReplicaCount: f.ReplicaCount,
		IsQuorumRead:        f.ReadMode == ReadModeQuorum,
		RequiresClientLease: f.ReadMode == ReadModeClientLease,
		RequestTimeout:      b.parseDuration("request_timeout", f.RequestTimeout, time.Millisecond),
		RequestIDRetention:  b.parseDuration("request_id_retention", f.RequestIDRetention, time.Second),
		RebalanceDelay:      b.parseDuration("rebalance_delay", f.RebalanceDelay, time.Second),
		MemoryLimit:         f.MemoryLimitMiB * mebibyte,
		SecurityDirectory:   f.SecurityDirectory,
		AllowInsecure:       f.AllowInsecure,
		MonitorPort:         f.MonitorPort,
		GatewayPort:         f.GatewayPort,
		LeaderZone:          f.LeaderZone,
	}
	b.addReplaceAfter(f.ReplaceAfter)
	if f.FeedSizeMiB != nil {
		b.checkRange("feed_size_mib", *f.FeedSizeMiB, 1, MaxFeedSizeMiB)
		b.cluster.FeedSize = *f.FeedSizeMiB * mebibyte
	}
	if f.LeaderZone != "" {
		b.checkName("leader_zone", f.LeaderZone)
	}
}

func (b *builder) addTiming(table timingTable) {
	// A file that omits max_clock_pause is valid if this value leaves a lease, even if the default does not.
	const fallbackMaxClockPause = 3 * time.Second
	timing := raft.Timing{
		ElectionTimeout: b.parseDuration("timing.election_timeout", table.ElectionTimeout, time.Millisecond),
		LeaseDuration:   b.parseDuration("timing.lease_duration", table.LeaseDuration, time.Millisecond),
		MaxClockDrift:   table.MaxClockDrift,
		MaxClockPause:   raft.NewDefaultTiming().MaxClockPause,
	}
	if table.MinElectionTimeout != nil {
		timing.MinElectionTimeout = b.parseDuration("timing.min_election_timeout", *table.MinElectionTimeout, time.Millisecond)
	}
	timing.HeartbeatInterval = computeDefaultHeartbeatInterval(timing)
	if table.HeartbeatInterval != nil {
		timing.HeartbeatInterval = b.parseDuration("timing.heartbeat_interval", *table.HeartbeatInterval, time.Millisecond)
	}
	if table.MaxClockPause != nil {
		timing.MaxClockPause = b.parseDuration("timing.max_clock_pause", *table.MaxClockPause, 0)
	} else if timing.Validate() != nil {
		timing.MaxClockPause = fallbackMaxClockPause
	}
	if !(timing.MaxClockDrift >= 0 && timing.MaxClockDrift < 1) {
		b.rejectValue("timing.max_clock_drift", table.MaxClockDrift, "must be a fraction, at least 0 and less than 1")
	}
	if err := timing.Validate(); err != nil {
		b.rejectValue("timing.election_timeout", table.ElectionTimeout, "%v", err)
	}
	b.cluster.Timing = timing
	// A short lease tolerates too short a freeze for a client that does not time it.
	b.cluster.RequiresClientLease = b.cluster.RequiresClientLease || timing.IsAdaptive() && !b.cluster.IsQuorumRead
}

func (b *builder) addMachine(prefix string, machine Machine) {
	b.checkName(prefix+"name", machine.Name)
	if _, found := b.machines[machine.Name]; found {
		b.rejectValue(prefix+"name", machine.Name, "another machine has this name")
	}
	if address, err := netip.ParseAddr(machine.Host); err == nil && address.IsUnspecified() {
		b.rejectValue(prefix+"host", machine.Host, "must be an address that clients can connect to; listen_host takes a wildcard address")
	}
	b.checkHost(prefix+"host", machine.Host)
	if machine.ListenHost != "" {
		b.checkHost(prefix+"listen_host", machine.ListenHost)
	}
	if machine.Zone != "" {
		b.checkName(prefix+"zone", machine.Zone)
	}
	b.machines[machine.Name] = machine
	b.cluster.Machines = append(b.cluster.Machines, machine)
}

func (b *builder) checkHost(key, host string) {
	if !IsValidHost(host) {
		b.rejectValue(key, host, "must be a host name or an IP address, without a port")
	}
	if !IsLoopback(host) && !b.cluster.IsSecured() && !b.cluster.AllowInsecure {
		b.rejectValue(key, host, "an address other than loopback needs security_directory (the flag --tls) for TLS and authentication, or else it needs allow_insecure = true")
	}
}

func (b *builder) addShard(shard int, table shardTable) {
	prefix := "shard[" + strconv.Itoa(shard) + "]."
	if table.Index != shard {
		b.rejectValue(prefix+"index", table.Index, "must be %d, because shards are listed in order from 0", shard)
	}
	b.checkRange(prefix+"last_node_id", table.LastNodeID, 0, math.MaxUint32)
	b.cluster.Revisions = append(b.cluster.Revisions, Revision{Number: table.Revision, LastNodeID: raft.NodeID(table.LastNodeID)})
	if len(table.Nodes) > raft.MaxMemberCount {
		b.rejectValue(prefix+"index", table.Index, "the shard has %d nodes, and the limit is %d", len(table.Nodes), raft.MaxMemberCount)
		return
	}
	if table.Revision == 0 && len(table.Nodes) != b.cluster.ReplicaCount {
		b.rejectValue(prefix+"index", table.Index, "the shard has %d nodes, but replica_count is %d", len(table.Nodes), b.cluster.ReplicaCount)
		return
	}
	for replica, node := range table.Nodes {
		nodePrefix := prefix + "nodes[" + strconv.Itoa(replica) + "]."
		b.addNode(nodePrefix, shard, replica, node)
		if slices.ContainsFunc(table.Nodes[:replica], func(other nodeTable) bool { return other.Machine == node.Machine }) {
			b.rejectValue(nodePrefix+"machine", node.Machine, "another replica of the shard is on this machine")
		}
	}
	if !slices.ContainsFunc(table.Nodes, func(node nodeTable) bool { return node.ID == table.PreferredLeader && !node.IsLearner }) {
		b.rejectValue(prefix+"preferred_leader", table.PreferredLeader, "must be the id of a node of shard %d", shard)
	}
	b.cluster.PreferredLeaders = append(b.cluster.PreferredLeaders, raft.NodeID(table.PreferredLeader))
}

func (b *builder) addNode(prefix string, shard, replica int, node nodeTable) {
	b.checkRange(prefix+"id", node.ID, 1, math.MaxUint32)
	if b.nodeIDs[node.ID] {
		b.rejectValue(prefix+"id", node.ID, "another node has this id")
	}
	b.nodeIDs[node.ID] = true
	machine, found := b.machines[node.Machine]
	if !found {
		b.rejectValue(prefix+"machine", node.Machine, "no [[machine]] table has this name")
	}
	b.checkRange(prefix+"replaces", node.Replaces, 0, math.MaxUint32)
	if b.cluster.Revisions[shard].Number == 0 && (node.IsLearner || node.IsDrained || node.Replaces != 0) {
		b.rejectValue(prefix+"id", node.ID, "only leasekv member and leasekv drain may set learner, drained and replaces")
	}
	b.addPort(prefix+"client_port", endpoint{machine.Host, node.ClientPort}, node.ID)
	b.addPort(prefix+"peer_port", endpoint{machine.Host, node.PeerPort}, node.ID)
	b.addPort(prefix+"admin_port", endpoint{machine.Host, node.AdminPort}, node.ID)
	b.cluster.Nodes = append(b.cluster.Nodes, Node{
		ID: raft.NodeID(node.ID), Shard: shard, Replica: replica,
		Machine: machine.Name, Host: machine.Host, ListenHost: machine.ListenHost, Zone: machine.Zone,
		ClientPort: node.ClientPort, PeerPort: node.PeerPort, AdminPort: node.AdminPort,
		IsLearner: node.IsLearner, IsDrained: node.IsDrained, Replaces: raft.NodeID(node.Replaces),
	})
}

func (b *builder) addPort(key string, address endpoint, id int64) {
	b.checkRange(key, int64(address.port), 1, maxPort)
	// A changed shard may reuse the port of a removed node that an outdated shard still lists.
	if b.cluster.Revisions[len(b.cluster.Revisions)-1].Number > 0 {
		return
	}
	if owner, found := b.portOwners[address]; found {
		b.rejectValue(key, address.port, "node %d already uses this port on host %s", owner, address.host)
	}
	b.portOwners[address] = id
}
