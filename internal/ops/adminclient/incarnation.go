package adminclient

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

// ErrMachineBound is the refusal of an initialization on a machine whose identity file shows that it has held data.
var ErrMachineBound = errors.New("although its nodes are empty")

// WithIncarnation returns a client like c for the incarnation that an init or restore with c has created.
func (c *Client) WithIncarnation(incarnation raft.HistoryID) *Client {
	return c.WithCluster(c.cluster.WithIncarnation(incarnation))
}

// beginInitIncarnation gives all nodes, which must be empty, one incarnation: that of an interrupted init, or a new one.
func (c *Client) beginInitIncarnation(ctx context.Context, statuses NodeStatuses) error {
	interrupted := statuses[0].Replica.GetHistory().Origin
	for index, status := range statuses {
		if machine, name := status.Identity, c.cluster.Nodes[index].Machine; machine != nil && machine.IsBound && (interrupted == 0 || machine.Incarnation != interrupted) {
			return fmt.Errorf("machine %[1]s already belongs to incarnation %[2]v of this cluster, %[4]w; nothing was modified. Mount the data volumes, or use leasekv restore. "+
				"To give up that data, stop each machine and run on it: leasekv machine reset --config FILE --name %[1]s --identity-dir %[3]s", name, machine.Incarnation, machine.File.GetDirectory(), ErrMachineBound)
		}
	}
	incarnation, err := c.ProposeOrigin(ctx, c.cluster.Nodes[0])
	if err != nil {
		return err
	}
	return c.AssignIncarnation(ctx, incarnation, c.cluster.Nodes, statuses)
}

// AssignIncarnation lets the empty ones of nodes, to which statuses is parallel, take incarnation in place of their machines'. It then calls SaveIncarnation.
func (c *Client) AssignIncarnation(ctx context.Context, incarnation raft.HistoryID, nodes []topology.Node, statuses NodeStatuses) error {
	if err := c.cluster.CheckNotResized(); err != nil {
		return err
	}
	err := runConcurrently(len(nodes), func(index int) error {
		if !statuses[index].Replica.IsEmpty {
			return nil
		}
		return AnnotateError(nodes[index], c.sendCommand(ctx, nodes[index], adminapi.OriginPath, replica.OriginRequest{Origin: incarnation}))
	})
	if err != nil || c.SaveIncarnation == nil {
		return err
	}
	return c.SaveIncarnation(incarnation)
}

// ConfirmIncarnation returns the incarnation of a serving cluster, if all its nodes can read it from a cluster file and its leaders know the layouts of the client's.
func (c *Client) ConfirmIncarnation(ctx context.Context) (raft.HistoryID, error) {
	status := c.GetClusterStatus(ctx)
	if err := status.CheckServing(); err != nil {
		return 0, err
	}
	err := runConcurrently(len(status.Shards), func(shard int) error {
		if slices.ContainsFunc(status.Shards[shard].Members, func(member MemberStatus) bool { return member.Status == nil }) {
			return errors.New("every node must respond")
		}
		leader, _ := c.cluster.FindNode(status.Shards[shard].Leader)
		actual, err := c.FetchLayout(ctx, leader)
		if expected := c.cluster.GetLayout(shard); err == nil && (actual.Revision != expected.Revision || !slices.Equal(actual.ListVoters(), expected.ListVoters())) {
			return fmt.Errorf("the cluster file gives shard %d the voters %v at revision %d, but its leader has %v at revision %d",
				shard, expected.ListVoters(), expected.Revision.Number, actual.ListVoters(), actual.Revision.Number)
		}
		return err
	})
	if err != nil {
		return 0, err
	}
	return status.FindOrigin()
}

// CheckNoRemovedNodes returns an error if the machine of an empty node of shards remembers its removal. The present members may then hold the data.
func (s ClusterStatus) CheckNoRemovedNodes(shards []int) error {
	for _, shard := range shards {
		for _, member := range s.Shards[shard].Members {
			if status := member.Status; status != nil && status.Replica.IsEmpty && status.Identity != nil && status.Identity.IsRemoved {
				return fmt.Errorf("the cluster file is outdated, because node %d was removed from shard %d: use the current file, "+
					"or give up the present members with leasekv machine reset on machine %s", member.ID, shard, member.Machine)
			}
		}
	}
	return nil
}
