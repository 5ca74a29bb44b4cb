package configuration

import (
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

const (
	// A recovery skips these IDs, which the lost revisions may have planned. A plan uses about one node ID for each shard.
	skippedPlanCount    = 100
	skippedShardIDCount = 256
	skippedMoveIDCount  = 1_000_000
	// epochsPerSecond makes it unlikely that concurrent recoveries choose the same epoch.
	epochsPerSecond = 1_000_000
)

// NewDocument returns the document that starts the first configuration group of cluster, whose layouts must be the shards' own.
func NewDocument(cluster *topology.Cluster, users string) (*Document, error) {
	d := &Document{
		ClusterID: cluster.ID, Incarnation: cluster.Incarnation, Revision: Revision{Epoch: FirstEpoch},
		Machines: slices.Clone(cluster.Machines), Users: users, LastShardID: cluster.ShardCount - 1, InitialShardCount: cluster.InitialShardCount,
	}
	slotMap := cluster.BuildSlotMap()
	for shard := range cluster.ShardCount {
		d.Shards = append(d.Shards, Shard{Layout: cluster.GetLayout(shard), Slots: slotMap.GetSlots(shard)})
		d.recordNodeID(d.Shards[shard].Layout.GetLastNodeID())
	}
	d.storeSettings(cluster, func(string) bool { return false })
	return d, d.placeGroup(func(string) bool { return true })
}

// AddMarkingPlan adds the plan that commits the group's epoch in every shard. That voids the delayed steps of earlier groups and commands.
func (d *Document) AddMarkingPlan(command string) {
	plan := Plan{Kind: KindAttributes, Command: command, StepCount: len(d.Shards), Parallelism: len(d.Shards)}
	for _, shard := range d.Shards {
		plan.Changes = append(plan.Changes, Change{Shard: shard.Layout.Shard})
	}
	d.AddPlan(plan)
}

// Recovery holds what recover has observed.
type Recovery struct {
	// Layouts holds committed layouts of the shards, in any order.
	Layouts   []topology.Layout
	IsRunning func(machine string) bool
	Now       time.Time
	Random    uint64
}

// StartEpoch returns the document that starts a new group from d, the newest copy that is left. The epoch follows
// the wall clock, so that it also exceeds those that only unreachable machines know.
func (d *Document) StartEpoch(recovery Recovery) (*Document, error) {
	next, previous := d.Clone(), d.Revision.Epoch
	if !defect.RecoveryKeepsPlans {
		stoppedID := d.findStoppedSettingsPlanID()
		next.Plans = slices.DeleteFunc(next.Plans, func(plan Plan) bool { return plan.ID != stoppedID })
		for index := range next.Plans {
			next.Plans[index].HasEnded = true
		}
	}
	for _, layout := range recovery.Layouts {
		previous = max(previous, layout.GroupEpoch)
	}
	seconds := max(previous/epochsPerSecond+1, uint64(max(0, recovery.Now.Unix())))
	next.Revision = Revision{Epoch: seconds*epochsPerSecond + recovery.Random%epochsPerSecond}
	for _, layout := range recovery.Layouts {
		next.RecordLayout(layout.Shard, layout)
	}
	if !defect.RecoveryReusesIDs {
		next.LastNodeID += raft.NodeID(skippedPlanCount * len(next.Shards))
	}
	next.LastShardID += skippedShardIDCount
	if next.LastMoveID > 0 {
		next.LastMoveID += skippedMoveIDCount
	}
	next.LastPlanID += skippedPlanCount
	next.AddMarkingPlan("recover")
	return next, next.placeGroup(recovery.IsRunning)
}
