package admin

import (
	"context"
	"fmt"

	"github.com/bellhaven-pay/leasekv/internal/raft"
	"github.com/bellhaven-pay/leasekv/internal/topology"
)

// Transfer is one requested or completed change of leader.
type Transfer struct {
	Shard int
	// From is set by TransferLeaderships.
	From raft.NodeID
	// To may be raft.None in a request. The leader then selects its successor.
	To raft.NodeID
}

// TransferLeadership moves the leadership of shard to target and waits until target serves.
func (c *Client) TransferLeadership(ctx context.Context, shard int, target raft.NodeID) (Transfer, error) {
	source, err := c.WaitForLeader(ctx, shard)
	transfer := Transfer{Shard: shard, From: source.ID, To: target}
	if err != nil || source.ID == target {
		return transfer, err
	}
	if err := c.sendCommand(ctx, source, transferPath, transferRequest{Target: target}); err != nil {
		return transfer, AnnotateError(source, err)
	}
	var leader topology.Node
	err = RetryUntilSuccess(ctx, func() (err error) {
		leader, err = c.FindLeader(ctx, shard)
		if err == nil && (leader.ID == source.ID || target != raft.None && leader.ID != target) {
			return fmt.Errorf("shard %d: the transfer is incomplete and node %d is the leader", shard, leader.ID)
		}
		return err
	})
	transfer.To = leader.ID
	return transfer, err
}

// TransferLeaderships runs transfers concurrently and returns those that completed.
func (c *Client) TransferLeaderships(ctx context.Context, transfers []Transfer) ([]Transfer, error) {
	results := make([]*Transfer, len(transfers))
	err := runConcurrently(len(transfers), func(index int) error {
		result, err := c.TransferLeadership(ctx, transfers[index].Shard, transfers[index].To)
		if err == nil {
			results[index] = &result
		}
		return err
	})
	var completed []Transfer
	for _, result := range results {
		if result != nil {
			completed = append(completed, *result)
		}
	}
	return completed, err
}
