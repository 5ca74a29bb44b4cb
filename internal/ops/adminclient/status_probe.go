package adminclient

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/health"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

const (
	// probePollInterval exceeds the time for which a leader defers entries to the followers that it does not need.
	probePollInterval = 125 * time.Millisecond
	// probeMargin lets a stall that a probe has revealed reach its threshold on every member.
	probeMargin = 500 * time.Millisecond
)

// ProbeNode is GetStatus, and makes a leader start a write probe, whose result a later status holds.
func (c *Client) ProbeNode(ctx context.Context, node topology.Node) (adminapi.NodeStatus, error) {
	return c.queryStatus(ctx, node, adminapi.StatusPath+"?"+adminapi.ProbeParameter)
}

// ProbeShard is GetShardStatus with ProbeNode.
func (c *Client) ProbeShard(ctx context.Context, shard int) ShardStatus {
	return c.queryShard(ctx, shard, c.ProbeNode)
}

// ProbeCluster returns the status of every machine, and of every shard once its write probe has a result.
func (c *Client) ProbeCluster(ctx context.Context) ClusterStatus {
	return c.QueryHealth(ctx, c.waitForProbe)
}

// QueryHealth calls getShard for all shards concurrently, and adds the problems that the supervisors report.
func (c *Client) QueryHealth(ctx context.Context, getShard func(context.Context, int) ShardStatus) (status ClusterStatus) {
	var group sync.WaitGroup
	problems := make([]health.Problems, len(c.cluster.Machines))
	for index, machine := range c.cluster.Machines {
		group.Go(func() { problems[index] = c.queryMachine(ctx, machine) })
	}
	status = c.queryShards(ctx, getShard)
	group.Wait()
	status.MachineProblems = slices.Concat(problems...)
	return status
}

// queryMachine ignores a failure, because nodes may run without a supervisor or under that of an earlier release.
func (c *Client) queryMachine(ctx context.Context, machine topology.Machine) health.Problems {
	port, found := c.cluster.FindMonitorPort(machine.Name)
	if !found || len(c.cluster.GetMachineNodes(machine.Name)) == 0 {
		return nil
	}
	var status adminapi.MachineStatus
	err := c.sendQuery(ctx, topology.Node{Machine: machine.Name, Host: machine.Host, AdminPort: port}, adminapi.MachinePath, &status)
	if err != nil || status.ClusterID != c.cluster.ID {
		return nil
	}
	return health.ListMachineProblems(status)
}

// waitForProbe does not query a member again once it has failed to respond.
func (c *Client) waitForProbe(ctx context.Context, shard int) ShardStatus {
	deadline := time.Now().Add(max(c.cluster.RequestTimeout, health.StallThreshold) + probeMargin)
	status := c.ProbeShard(ctx, shard)
	for isLast := false; status.isProbePending() && !isLast && clock.SleepUntilDone(ctx, probePollInterval); {
		isLast = time.Now().After(deadline)
		nodes := slices.DeleteFunc(slices.Clone(c.cluster.GetShardNodes(shard)), func(node topology.Node) bool { return status.Members[node.Replica].Status == nil })
		status.updateMembers(ctx, nodes, c.GetStatus)
	}
	return status
}

// isProbePending reports whether the leader, or a follower that responds, has yet to complete the write probe.
func (s ShardStatus) isProbePending() bool {
	leader := s.FindLeaderMember()
	if leader == nil {
		return false
	}
	state, index := &leader.Status.Replica, leader.Status.Conditions.WriteProbe.Index
	return state.AppliedIndex < index || slices.ContainsFunc(state.Peers, func(peer raft.PeerStatus) bool {
		return peer.IsResponsive && peer.MatchIndex < index &&
			slices.ContainsFunc(s.Members, func(member MemberStatus) bool { return member.ID == peer.ID && member.Status != nil })
	})
}
