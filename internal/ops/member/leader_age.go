package member

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/shard/session"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// waitForLeaderAge delays a planned handover, because stock clients get errors if the previous leader returns while
// their slot maps still name it. It waits only if mustWait accepts the leader, and only once, so that elections or a
// stopped clock cannot block the command. The caller's next step handles a missing leader and the end of ctx.
func (o *Operator) waitForLeaderAge(ctx context.Context, shard int, computeMinAge func(nodeCount int) time.Duration, mustWait func(leader topology.Node) bool) {
	leader, err := o.findLeader(ctx, shard)
	if err != nil || !mustWait(leader) {
		return
	}
	if status, err := o.getClient().GetStatus(ctx, leader); err == nil && status.LeaderAge > 0 {
		clock.SleepUntilDone(ctx, computeMinAge(len(o.GetCluster().Nodes))-status.LeaderAge)
	}
}

// waitBeforeReturns waits for session.ComputeMinLeaderAgeForReturn in all of shards at once.
func (o *Operator) waitBeforeReturns(ctx context.Context, shards []int, mustWait func(leader topology.Node) bool) {
	var waits sync.WaitGroup
	for _, shard := range shards {
		waits.Go(func() { o.waitForLeaderAge(ctx, shard, session.ComputeMinLeaderAgeForReturn, mustWait) })
	}
	waits.Wait()
}

func listShardsOfNodes(nodes []topology.Node) (shards []int) {
	for _, node := range nodes {
		shards = append(shards, node.Shard)
	}
	slices.Sort(shards)
	return slices.Compact(shards)
}
