package healer

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/health"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// condition is what one observation shows of a node. The failures complete the sentence "N nodes ...".
type condition string

const (
	conditionHealthy condition = "healthy"
	// conditionUncertain is that of a node that loads, catches up or needs an operator, or that only its peers reach.
	conditionUncertain condition = "uncertain"
	conditionDown      condition = "down"
	// conditionCutOff is that of a learner that its leader does not hear.
	conditionCutOff      condition = "cut off from the leader"
	conditionDiskStalled condition = "on a stalled disk"
	conditionMemoryLow   condition = "low on memory"
)

func (c condition) isFailure() bool { return c != conditionHealthy && c != conditionUncertain }

// observedNode is a member of a shard or of the configuration group.
type observedNode struct {
	topology.Node
	condition    condition
	hasResponded bool
}

// observation is one pass over all nodes.
type observation struct {
	nodes []observedNode
	// isServing and dataSizes are indexed by shard, or configuration.GroupShard.
	isServing map[int]bool
	dataSizes map[int]int64
	reports   map[string]adminapi.MachineReport
}

// observeCluster spreads its queries over duration, so that no burst delays requests.
func observeCluster(ctx context.Context, client *adminclient.Client, duration time.Duration) *observation {
	cluster, group := client.GetCluster(), client.GetGroupClient()
	statuses := make([]adminclient.ShardStatus, cluster.ShardCount)
	var groupStatus adminclient.ShardStatus
	var queries sync.WaitGroup
	for shard := range statuses {
		queries.Go(func() { statuses[shard] = client.GetShardStatus(ctx, shard) })
		clock.SleepUntilDone(ctx, duration/time.Duration(len(statuses)))
	}
	queries.Go(func() { groupStatus = group.GetShardStatus(ctx, 0) })
	o := &observation{isServing: map[int]bool{}, dataSizes: map[int]int64{}, reports: client.CollectMachineReports(ctx)}
	queries.Wait()
	for shard, status := range statuses {
		o.addShard(shard, cluster.GetShardNodes(shard), status)
	}
	o.addShard(configuration.GroupShard, group.GetCluster().Nodes, groupStatus)
	return o
}

func (o *observation) addShard(shard int, nodes []topology.Node, status adminclient.ShardStatus) {
	o.isServing[shard] = status.IsServing
	for index, member := range status.Members {
		o.nodes = append(o.nodes, observedNode{nodes[index], findCondition(status, member), member.Status != nil})
		if member.Status != nil {
			o.dataSizes[shard] = max(o.dataSizes[shard], member.Status.Replica.MemoryBytes+member.Status.Replica.Feed.RetainedBytes)
		}
	}
}

func findCondition(shard adminclient.ShardStatus, member adminclient.MemberStatus) condition {
	switch status := member.Status; {
	case member.IsLearner && shard.IsServing && !slices.Contains(shard.FindLeaderMember().Status.Conditions.HeardPeers, member.ID) &&
		(status != nil && !status.IsLoading() || status == nil && isHeardByPeer(shard, member.ID)):
		return conditionCutOff
	case status == nil && isHeardByPeer(shard, member.ID):
		return conditionUncertain
	case status == nil:
		return conditionDown
	case status.IsDiskStalled:
		return conditionDiskStalled
	case status.Replica.MachineMemory.IsOutOfMemory:
		return conditionMemoryLow
	case health.FindUnready(status) != "" && !shard.IsStarting:
		return conditionUncertain
	}
	return conditionHealthy
}

// isHeardByPeer distinguishes a failed node from a failed link between it and this machine.
func isHeardByPeer(shard adminclient.ShardStatus, id raft.NodeID) bool {
	return slices.ContainsFunc(shard.Members, func(peer adminclient.MemberStatus) bool {
		return peer.Status != nil && slices.Contains(peer.Status.Conditions.HeardPeers, id)
	})
}

// countRespondingMachines counts only the machines with voters.
func (o *observation) countRespondingMachines() (respondingCount, totalCount int) {
	hasResponded := map[string]bool{}
	for _, node := range o.nodes {
		if !node.IsLearner {
			hasResponded[node.Machine] = hasResponded[node.Machine] || node.hasResponded
		}
	}
	for _, isResponding := range hasResponded {
		if isResponding {
			respondingCount++
		}
	}
	return respondingCount, len(hasResponded)
}

// listLiveZones returns those in which a node responds or is heard, or a supervisor reports.
func (o *observation) listLiveZones(machines []topology.Machine) map[string]bool {
	isLive := map[string]bool{}
	for _, node := range o.nodes {
		isLive[node.Zone] = isLive[node.Zone] || node.condition != conditionDown
	}
	for _, machine := range machines {
		_, hasReported := o.reports[machine.Name]
		isLive[machine.Zone] = isLive[machine.Zone] || hasReported
	}
	return isLive
}
