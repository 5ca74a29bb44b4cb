package adminclient

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

const (
	// hedgeDelay is the time after which ConfirmFeeds also tries its next proof.
	hedgeDelay = 100 * time.Millisecond
	// The last proof queries every node, and its load would make the other nodes of a large cluster hedge too.
	// Its delay therefore grows by hedgeDelayPerNode, up to maxHedgeDelay.
	hedgeDelayPerNode, maxHedgeDelay = 5 * time.Millisecond, 400 * time.Millisecond
)

// ConfirmFeeds returns document or a newer one. No shard that the result omits, or lists as starting, had a record at the time of the call
// beyond its FeedEnds. The proof is a read of the configuration group or, without that, of the shards' slot tables. ctx must have a deadline.
func (c *Client) ConfirmFeeds(ctx context.Context, view *topology.Cluster, document *configuration.Document) (*configuration.Document, error) {
	client, err := c.WithCluster(view).WithDocument(document)
	if err != nil {
		return nil, err
	}
	store, err := NewDocumentStore(client)
	if err != nil {
		return nil, err
	}
	proofs := []func(context.Context) error{
		// All nodes share the group's admin connections. If each refused node queried all shards instead, they would overload those too.
		func(ctx context.Context) error { return retryWhileUnavailable(ctx, store.ConfirmDocument) },
		func(ctx context.Context) error { return store.GetClient().confirmNoLaterMove(ctx) },
	}
	lastDelay := min(max(time.Duration(len(client.cluster.Nodes))*hedgeDelayPerNode, hedgeDelay), maxHedgeDelay)
	if err := runUntilFirstSuccess(ctx, proofs, lastDelay); err != nil {
		return nil, err
	}
	return store.GetClient().document, nil
}

// retryWhileUnavailable repeats attempt after an unavailableError.
func retryWhileUnavailable(ctx context.Context, attempt func(context.Context) error) error {
	return RetryUntilSuccess(ctx, func() error {
		err := attempt(ctx)
		if _, isUnavailable := errors.AsType[unavailableError](err); isUnavailable {
			return err
		}
		return MarkPermanent(err)
	})
}

// runUntilFirstSuccess starts each further attempt after a failure, or after hedgeDelay. The last one waits for lastDelay instead.
func runUntilFirstSuccess(ctx context.Context, attempts []func(context.Context) error, lastDelay time.Duration) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan error, len(attempts))
	var failures []error
	for index := 0; len(failures) < len(attempts); index++ {
		var hedge <-chan time.Time
		if index < len(attempts) {
			go func() { results <- attempts[index](ctx) }()
			delay := hedgeDelay
			if index == len(attempts)-2 {
				delay = lastDelay
			}
			hedge = time.After(delay)
		}
		select {
		case <-hedge:
		case err := <-results:
			if err == nil {
				return nil
			}
			failures = append(failures, err)
		}
	}
	return errors.Join(failures...)
}

// confirmNoLaterMove returns nil if no shard has begun a move that the client's document has not drawn. A new shard gets
// its first record from such a move.
// A new epoch can discard the log of a move, and its slots are then disabled or missing. The shards must therefore hold all slots.
func (c *Client) confirmNoLaterMove(ctx context.Context) error {
	heldSlots := make([]slot.Set, c.cluster.ShardCount)
	err := runConcurrently(c.cluster.ShardCount, func(shard int) error {
		if c.cluster.IsShardStarting(shard) {
			return nil
		}
		report, err := c.fetchConfirmedSlotReport(ctx, shard)
		switch hasTable := len(report.Runs) > 0; {
		case err != nil:
			return err
		case report.HighestID > max(c.document.LastMoveID, configuration.AdoptionID):
			return fmt.Errorf("shard %d has begun move %d, but revision %v of the configuration ends at move %d", shard, report.HighestID, c.document.Revision, c.document.LastMoveID)
		case !hasTable && c.document.LastMoveID > configuration.AdoptionID:
			return fmt.Errorf("shard %d has no slot table", shard)
		case !hasTable:
			heldSlots[shard] = c.cluster.BuildSlotMap().GetSlots(shard)
		default:
			heldSlots[shard] = report.ListSlots(kv.SlotServed, kv.SlotImporting, kv.SlotReleased)
		}
		return nil
	})
	missing := slot.NewFullSet()
	for _, slots := range heldSlots {
		missing = missing.ComputeDifference(slots)
	}
	if err == nil && len(missing) > 0 {
		return fmt.Errorf("no shard has confirmed the slots %v", missing)
	}
	return err
}

// fetchConfirmedSlotReport returns the first report with IsConfirmed.
func (c *Client) fetchConfirmedSlotReport(ctx context.Context, shard int) (adminapi.SlotReport, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var confirmed atomic.Pointer[adminapi.SlotReport]
	err := ForEachNode(c.cluster.GetShardNodes(shard), func(node topology.Node) error {
		var report adminapi.SlotReport
		err := c.sendQuery(ctx, node, adminapi.SlotsPath+"?confirm", &report)
		if err == nil && report.IsConfirmed {
			confirmed.Store(&report)
			time.AfterFunc(cancellationDelay, cancel)
		}
		return err
	})
	if report := confirmed.Load(); report != nil {
		return *report, nil
	}
	return adminapi.SlotReport{}, errors.Join(fmt.Errorf("no node of shard %d has confirmed its leadership", shard), err)
}
