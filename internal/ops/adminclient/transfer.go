package adminclient

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

const (
	maxTransferRequestCount = 3
	// eligibilityTimeout covers the responses that a leader needs from a follower after an election, a restart or a recovery.
	eligibilityTimeout = 2 * time.Second
)

// ErrTransferFailed means that maxTransferRequestCount accepted requests did not make the target the leader.
var ErrTransferFailed = errors.New("the transfer failed")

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
	retryContext, cancel := context.WithTimeout(ctx, eligibilityTimeout)
	defer cancel()
	_ = RetryUntilSuccess(retryContext, func() error { // err keeps the last refusal, without the timeout.
		err = c.sendCommand(ctx, source, adminapi.TransferPath, adminapi.TransferRequest{Target: target})
		return err
	})
	if err != nil {
		return transfer, AnnotateError(source, err)
	}
	transfer.To, err = c.completeTransfer(ctx, transfer)
	return transfer, err
}

// completeTransfer waits for a requested transfer, and returns the last leader that it saw. It repeats
// the request if another node wins the election, or if the leader must have abandoned the transfer.
func (c *Client) completeTransfer(ctx context.Context, transfer Transfer) (raft.NodeID, error) {
	var leader topology.Node
	requestedNode, requestTime, requestCount := transfer.From, time.Now(), 1
	err := RetryUntilSuccess(ctx, func() (err error) {
		leader, err = c.FindLeader(ctx, transfer.Shard)
		if err != nil || leader.ID == transfer.To || transfer.To == raft.None && leader.ID != transfer.From {
			return err
		}
		if leader.ID != requestedNode || time.Since(requestTime) > 2*c.cluster.Timing.ElectionTimeout {
			if requestCount == maxTransferRequestCount {
				return MarkPermanent(fmt.Errorf("shard %d: %w: node %d is the leader after %d requests", transfer.Shard, ErrTransferFailed, leader.ID, requestCount))
			}
			if err := c.sendCommand(ctx, leader, adminapi.TransferPath, adminapi.TransferRequest{Target: transfer.To}); err != nil {
				return AnnotateError(leader, err)
			}
			requestedNode, requestTime, requestCount = leader.ID, time.Now(), requestCount+1
		}
		return fmt.Errorf("shard %d: the transfer is incomplete and node %d is the leader", transfer.Shard, leader.ID)
	})
	return leader.ID, err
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
