package node

import (
	"context"
	"fmt"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// These methods implement admin.MemberBackend.

func (b adminBackend) GetCluster() *topology.Cluster { return b.node.members.view.Load() }

func (b adminBackend) ChangeLayout(ctx context.Context, next topology.Layout) error {
	view, shard := b.GetCluster(), b.node.self.Shard
	if current := view.Revisions[shard].Number; next.Shard != shard || next.Revision.Number != current+1 {
		return fmt.Errorf("revision %d of shard %d does not follow revision %d of shard %d", next.Revision.Number, next.Shard, current, shard)
	}
	if err := view.ValidateChange(next); err != nil {
		return err
	}
	if voters := next.ListVoters(); !slices.Equal(voters, view.GetLayout(shard).ListVoters()) {
		// A membership takes effect when it is appended, so one that cannot commit stops the shard.
		request := adminapi.QuorumRequest{Revision: view.Revisions[shard].Number, Voters: voters, RequiredCount: raft.ComputeQuorum(len(voters))}
		return b.runWithQuorum(ctx, request, func() error { return b.node.changeLayout(next) })
	}
	return b.runOperation(ctx, func(done func(error)) { done(b.node.changeLayout(next)) })
}

func (n *node) changeLayout(next topology.Layout) error {
	if !n.replica.IsLeader() {
		return raft.ErrNotLeader
	}
	membership, _ := n.replica.GetMembership()
	logged, err := topology.DecodeLayout(n.self.Shard, membership)
	if err != nil {
		return err
	}
	if next.Revision.Number <= logged.Revision.Number {
		return fmt.Errorf("revision %d is already in the log", logged.Revision.Number)
	}
	if err := configuration.CheckGroupEpoch(max(logged.GroupEpoch, n.documents.GetRevision().Epoch), next); err != nil {
		return err
	}
	if next.FindNode(n.self.ID) == nil {
		if err := n.replica.HandOver(raft.None); err != nil {
			return fmt.Errorf("the leader must hand over before it is removed, but %w", err)
		}
		return fmt.Errorf("%w: the leader is handing over before it is removed", raft.ErrMembershipNotReady)
	}
	next.Revision.LastNodeID = max(next.GetLastNodeID(), logged.GetLastNodeID())
	return n.replica.ChangeMembership(next.GetMembership())
}

func (b adminBackend) ReturnLeadership(ctx context.Context) error {
	return b.runOperation(ctx, func(done func(error)) { done(b.node.replica.ReturnLeadership()) })
}

func (b adminBackend) StopNode() { b.node.loop.Post(b.node.beginStop) }
