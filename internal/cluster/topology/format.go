package topology

import (
	"fmt"
	"strconv"
)

const settingsTemplate = `# leasekv cluster file. Every machine needs the same settings.
format_version = %d

# Data directories and peers of another cluster are refused. Never change these three values.
cluster_id = %q
shard_count = %d
replica_count = %d

# "lease": the leader answers reads from its lease, within the clock bounds of [timing].
# "client-lease": only for clients that also time the lease, as the Go client does. Others get quorum reads.
# "quorum": a majority confirms each batch of reads, which needs no clock bound.
read_mode = %q

# How long a request waits for a lease before it is refused as retryable.
request_timeout = "%v"

# How long the request ID of a DEBIT or CREDIT is remembered, at least.
# Nodes use no less than 2 minutes and 4 election timeouts.
request_id_retention = "%v"

# How long a shard's preferred leader must be caught up and stable before leadership returns to it.
rebalance_delay = "%v"

# From this size of its keys, values and request IDs, a shard refuses writes that add data. It
# never evicts. The maximum is %d.
memory_limit_mib = %d

# The certificates and users that leasekv certs creates. A relative path starts at this file's
# directory. With "", connections are neither encrypted nor authenticated.
security_directory = %q

# Without security_directory, an address other than loopback needs true here, and a network
# that only trusted hosts can reach.
allow_insecure = %t

`

const monitorTemplate = `# Each machine serves metrics, health checks and the status page on this port. Machines that
# share a host take consecutive ports, in the order of this file. 0 turns them off.
monitor_port = %d

`

const gatewayComment = `# Each machine runs a gateway on gateway_port, which any Redis client can use as a single server.
# Machines that share a host take consecutive ports. Without the key, no gateway runs.
`

const feedTemplate = `# Each node keeps this size of its shard's newest change records in memory, besides memory_limit_mib.
%sfeed_size_mib = %d

`

const leaderZoneTemplate = `# leasekv member and leasekv drain keep the preferred leaders in this zone.
leader_zone = %q

`

const timingTemplate = `# A leader uses this lease:
#   min(lease_duration, (election_timeout / (1 + max_clock_drift) - max_clock_pause) * (1 - max_clock_drift))
[timing]
# How long followers wait for a silent leader before they elect another.
election_timeout = "%v"
# With this key, as in --profile fast, they wait only ten of the leader's round trips, and at least this long.
# A pause of that length then causes an election, and only the Go client and gateways get lease reads.
# It needs a heartbeat_interval of about a twentieth of its value.
%s
lease_duration = "%v"
# The rate of each clock must be within this fraction of real time.
max_clock_drift = %s
# The total time for which a clock may stand still within one election_timeout.
max_clock_pause = "%v"
heartbeat_interval = "%v"

# Clients and peers connect to host. Nodes bind listen_host if it is set, otherwise host.
# Adding a machine moves no node: only the [[shard]] tables assign nodes to machines.
`

func (c *Cluster) formatSettings() []byte {
	data := fmt.Appendf(nil, settingsTemplate, formatVersion, c.ID, c.ShardCount, c.ReplicaCount,
		c.GetReadMode(), c.RequestTimeout, c.RequestIDRetention, c.RebalanceDelay,
		MaxMemoryLimitMiB, c.MemoryLimit/mebibyte, c.SecurityDirectory, c.AllowInsecure)
	if c.Incarnation != 0 {
		data = fmt.Appendf(data, incarnationTemplate, c.Incarnation)
	}
	if c.InitialShardCount != 0 {
		data = fmt.Appendf(data, initialShardCountTemplate, c.InitialShardCount)
	}
	data = fmt.Appendf(data, monitorTemplate, c.MonitorPort)
	// Keys that 0.3.0 refuses are omitted while unset, because commands rewrite this file during an upgrade.
	data = append(data, gatewayComment...)
	if c.GatewayPort != 0 {
		data = fmt.Appendf(data, "gateway_port = %d\n", c.GatewayPort)
	}
	data = append(data, '\n')
	if c.FeedSize != 0 {
		data = fmt.Appendf(data, feedTemplate, "", c.FeedSize/mebibyte)
	} else {
		data = fmt.Appendf(data, feedTemplate, "# ", DefaultFeedSizeMiB)
	}
	data = c.appendReplaceAfter(data)
	if c.LeaderZone != "" {
		data = fmt.Appendf(data, leaderZoneTemplate, c.LeaderZone)
	}
	minTimeoutLine := `# min_election_timeout = "1s"`
	if c.Timing.IsAdaptive() {
		minTimeoutLine = fmt.Sprintf(`min_election_timeout = "%v"`, c.Timing.MinElectionTimeout)
	}
	return fmt.Appendf(data, timingTemplate, c.Timing.ElectionTimeout, minTimeoutLine, c.Timing.LeaseDuration,
		strconv.FormatFloat(c.Timing.MaxClockDrift, 'f', -1, 64), c.Timing.MaxClockPause, c.Timing.HeartbeatInterval)
}

// Format returns the commented cluster file from which ParseCluster returns an equal cluster.
// Validated names and hosts are ASCII without escapes, so Go's quoting is valid TOML.
func (c *Cluster) Format() []byte {
	data := c.formatSettings()
	for _, machine := range c.Machines {
		data = fmt.Appendf(data, "[[machine]]\nname = %q\nhost = %q\n", machine.Name, machine.Host)
		if machine.Zone != "" {
			data = fmt.Appendf(data, "zone = %q\n", machine.Zone)
		}
		if machine.ListenHost != "" {
			data = fmt.Appendf(data, "listen_host = %q\n", machine.ListenHost)
		}
		data = append(data, '\n')
	}
	data = append(data, "# The nodes of a shard are on different machines. After init, change them only with leasekv member."...)
	for shard := range c.ShardCount {
		data = appendShardTable(data, c.GetLayout(shard))
	}
	return data
}

func appendShardTable(data []byte, layout Layout) []byte {
	data = fmt.Appendf(data, "\n[[shard]]\nindex = %d\n", layout.Shard)
	if layout.Revision != (Revision{}) {
		data = fmt.Appendf(data, "revision = %d\nlast_node_id = %d\n", layout.Revision.Number, layout.Revision.LastNodeID)
	}
	data = fmt.Appendf(data, "preferred_leader = %d\nnodes = [\n", layout.PreferredLeader)
	for _, node := range layout.Nodes {
		data = fmt.Appendf(data, "  { id = %d, machine = %q, client_port = %d, peer_port = %d, admin_port = %d",
			node.ID, node.Machine, node.ClientPort, node.PeerPort, node.AdminPort)
		if node.IsLearner {
			data = append(data, ", learner = true"...)
		}
		if node.IsDrained {
			data = append(data, ", drained = true"...)
		}
		if node.Replaces != 0 {
			data = fmt.Appendf(data, ", replaces = %d", node.Replaces)
		}
		data = append(data, " },\n"...)
	}
	return append(data, "]\n"...)
}
