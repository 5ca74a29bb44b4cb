package configuration

import (
	"fmt"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// BuildCluster returns the cluster of a host that has no cluster file.
func (d *Document) BuildCluster() (*topology.Cluster, error) {
	cluster := &topology.Cluster{Incarnation: d.Incarnation, ShardCount: len(d.Shards)}
	if d.InitialShardCount != len(d.Shards) {
		cluster.InitialShardCount = d.InitialShardCount
	}
	for _, shard := range d.Shards {
		appendLayout(cluster, shard.Layout)
	}
	d.copySlots(cluster)
	return cluster.WithMachines(d.Machines).WithSettings(d.ListSettings(false))
}

func (d *Document) copySlots(cluster *topology.Cluster) {
	cluster.Slots, cluster.SlotVersions, cluster.FeedEnds = nil, nil, d.FeedEnds
	for _, shard := range d.Shards {
		cluster.Slots, cluster.SlotVersions = append(cluster.Slots, shard.Slots), append(cluster.SlotVersions, shard.SlotVersion)
	}
}

func appendLayout(cluster *topology.Cluster, layout topology.Layout) {
	cluster.Nodes = append(cluster.Nodes, layout.Nodes...)
	cluster.Revisions, cluster.PreferredLeaders = append(cluster.Revisions, layout.Revision), append(cluster.PreferredLeaders, layout.PreferredLeader)
}

// ApplyToCluster returns base with the document's incarnation, machines, shards, slots and shared settings, and with its layouts unless
// base has newer ones. The incarnation of base does not count, because a cluster file may be from before a restore. d may be nil.
func (d *Document) ApplyToCluster(base *topology.Cluster) (*topology.Cluster, error) {
	switch {
	case d == nil:
		return base, nil
	case d.ClusterID != base.ID:
		return nil, fmt.Errorf("the stored configuration is that of cluster %q, but the cluster file has the cluster_id %q", d.ClusterID, base.ID)
	case d.GetInitialShardCount() != base.GetInitialShardCount():
		return nil, fmt.Errorf("the cluster file differs from the stored configuration: shard_count is %d instead of %d", base.GetInitialShardCount(), d.GetInitialShardCount())
	}
	cluster := base.AdoptIncarnation(d.Incarnation).WithShardCount(len(d.Shards), func(shard int) topology.Layout { return d.Shards[shard].Layout })
	layouts := map[int]topology.Layout{}
	for index, shard := range d.Shards {
		if shard.Layout.Revision.Number > cluster.Revisions[index].Number || cluster.IsUnconfirmed(index) {
			layouts[index] = shard.Layout
		}
	}
	cluster = cluster.ReplaceLayouts(layouts).WithMachines(d.Machines)
	d.copySlots(cluster)
	if shared := d.ListBindingSettings(); len(shared) > 0 {
		return cluster.WithSettings(shared)
	}
	return cluster, nil
}

// BuildGroup returns the configuration group as a cluster of one shard, on which the code for nodes, init, status and
// changes of members works unchanged. cluster supplies the settings, and the hosts until the group's log holds them.
func (d *Document) BuildGroup(cluster *topology.Cluster) *topology.Cluster {
	group := *cluster
	group.ShardCount, group.InitialShardCount, group.Incarnation, group.MemoryLimit = 1, 0, d.GetGroupID(), kv.MaxMemoryUsage
	group.MonitorPort, group.GatewayPort, group.LeaderZone = 0, 0, ""
	group.Nodes, group.Revisions, group.PreferredLeaders, group.Slots, group.SlotVersions, group.Unconfirmed = nil, nil, nil, nil, nil, nil
	appendLayout(&group, d.Group)
	for index, node := range group.Nodes {
		if machine, found := cluster.FindMachine(node.Machine); found && (d.Group.Revision.Number == 0 || machine.Host == node.Host) {
			group.Nodes[index].Host, group.Nodes[index].ListenHost = machine.Host, machine.ListenHost
		}
	}
	return &group
}

// GetGroupID returns the incarnation of the group's nodes. It differs from that of the shards and of every other epoch.
func (d *Document) GetGroupID() raft.HistoryID {
	return raft.ComputeHistoryID(fmt.Appendf(nil, "%s/%v/%d", d.ClusterID, d.Incarnation, d.Revision.Epoch))
}

// FormatGroupIdentityName names the identity file of a machine in the group, which has an incarnation of its own.
func (d *Document) FormatGroupIdentityName(machineName string) string {
	return fmt.Sprintf("%s@%v", machineName, d.GetGroupID())
}

// ConcernsNodes reports whether a node that has previous needs d. Every node decodes the whole document, so progress
// does not count, and slots, drains and preferred leaders of other shards count only once no plan changes them any more.
func (d *Document) ConcernsNodes(previous *Document) bool {
	isChanging := slices.ContainsFunc(d.Plans, func(plan Plan) bool { return len(plan.Changes) > 0 })
	isMoving := slices.ContainsFunc(d.Plans, func(plan Plan) bool { return len(plan.Moves) > 0 })
	hasEqualShards := slices.EqualFunc(d.Shards, previous.Shards, func(a, b Shard) bool {
		hasEqualMembers := HasReached(a.Layout, b.Layout) && HasReached(b.Layout, a.Layout) && (a.Layout.Revision.Number > 0 || slices.Equal(a.Layout.Nodes, b.Layout.Nodes))
		hasEqualSlots := a.SlotVersion == b.SlotVersion && slices.Equal(a.Slots, b.Slots) || isMoving && a.IsStarting() == b.IsStarting()
		return hasEqualSlots && hasEqualMembers && (isChanging || a.Layout.Revision == b.Layout.Revision)
	})
	return !hasEqualShards || d.GetGroupID() != previous.GetGroupID() || d.Group.Revision != previous.Group.Revision || previous.Revision.Index == 0 && d.Revision.Index > 0 ||
		previous.LastMoveID == 0 && d.LastMoveID > 0 || d.Users != previous.Users || !slices.Equal(d.Settings, previous.Settings) || d.AreSettingsAdopted != previous.AreSettingsAdopted || !slices.Equal(d.Machines, previous.Machines)
}
