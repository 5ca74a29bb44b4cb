package adminclient

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/health"
)

// QueryHealth completes the result of getShards with what the supervisors report meanwhile. It omits a supervisor
// that does not respond, because nodes can run without one.
func (c *Client) QueryHealth(ctx context.Context, getShards func(context.Context) ClusterStatus) ClusterStatus {
	var queries sync.WaitGroup
	machines := make([]adminapi.MachineStatus, len(c.cluster.Machines))
	for index, machine := range c.cluster.Machines {
		if len(c.cluster.GetMachineNodes(machine.Name)) > 0 {
			queries.Go(func() { machines[index], _ = c.GetMachineStatus(ctx, machine.Name) })
		}
	}
	var group *GroupStatus
	queries.Go(func() { group = c.getGroupStatus(ctx) })
	status := getShards(ctx)
	queries.Wait()
	status.Group = group
	status.Machines = slices.DeleteFunc(machines, func(machine adminapi.MachineStatus) bool { return machine.Name == "" })
	return status
}

// ListProblems returns the problems of all machines and shards.
func (s ClusterStatus) ListProblems() (problems health.Problems) {
	for _, machine := range s.Machines {
		problems = append(problems, health.ListMachineProblems(machine)...)
	}
	for _, shard := range s.Shards {
		problems = append(problems, shard.ListProblems()...)
	}
	if !slices.ContainsFunc(s.Shards, func(shard ShardStatus) bool { return !shard.IsServing }) {
		if err := s.checkOrigins(); err != nil {
			problems = append(problems, health.Problem{Kind: health.Conflict, Description: err.Error()})
		}
	}
	return append(problems, s.Group.listProblems(problems)...)
}

// CountAvailable returns the numbers of shards that answer reads, and that commit writes.
func (s ClusterStatus) CountAvailable() (readableCount, writableCount int) {
	for _, shard := range s.Shards {
		if shard.CanRead() || shard.IsStarting {
			readableCount++
		}
		if shard.CanWrite() || shard.IsStarting {
			writableCount++
		}
	}
	return readableCount, writableCount
}

// CheckAvailable is CheckServing, and also fails for the shards whose leaders commit no writes.
func (s ClusterStatus) CheckAvailable() error {
	var failures []error
	for _, shard := range s.Shards {
		if shard.IsServing && !shard.CanWrite() && !shard.IsStarting {
			failures = append(failures, fmt.Errorf("shard %d: %s", shard.Shard, shard.DescribeHealth()))
		}
	}
	return errors.Join(s.CheckServing(), joinErrors(failures))
}

// ComputeTolerance says which zones and machines the cluster can lose now.
func (s ClusterStatus) ComputeTolerance() health.Tolerance {
	shards := make([]health.Voters, len(s.Shards))
	for index, shard := range s.Shards {
		// A node that only waits for an election can take part in one.
		problems := shard.ListProblems().SelectProblems(func(problem health.Problem) bool { return problem.Kind.GetClass() != health.ClassShard })
		for _, member := range shard.Members {
			if !member.IsLearner {
				location := adminapi.Location{Machine: member.Machine, Zone: member.Zone}
				isOutOfMemory := member.Status != nil && member.Status.Replica.MachineMemory.IsOutOfMemory
				shards[index] = append(shards[index], health.Voter{Location: location, IsAvailable: problems.SelectNode(member.ID).FindUnready() == "" && !isOutOfMemory})
			}
		}
	}
	return health.ComputeTolerance(shards...)
}
