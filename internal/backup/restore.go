package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/admin"
	"github.com/bellhaven-pay/leasekv/internal/raft"
	"github.com/bellhaven-pay/leasekv/internal/slot"
	"github.com/bellhaven-pay/leasekv/internal/topology"
)

// nodeStartTimeout is the wait for the nodes of a cluster that was just started.
const nodeStartTimeout = 30 * time.Second

// Restore loads the backup into shards, or into all shards if that is empty, and waits until they
// serve. All their nodes must be running and hold no data; otherwise it modifies nothing.
//
// It fences every shard before it loads any, so that none answers from an empty state meanwhile.
func (b *Backup) Restore(ctx context.Context, options Options, shards []int) error {
	client := options.Client
	shards = selectShards(client.GetCluster(), shards)
	targets, err := inspectTargets(ctx, client, shards)
	if err != nil {
		return err
	}
	err = runForShards(ctx, shards, maxQueriedShardCount, func(ctx context.Context, shard int) (err error) {
		target := &targets[shard]
		if target.epoch, err = fenceMembers(ctx, client, target.members, true); err == nil {
			_, err = queryFencedMembers(ctx, client, target.layout, target.members)
		}
		return err
	})
	if err == nil {
		err = runForShards(ctx, shards, options.Concurrency, func(ctx context.Context, shard int) error {
			return b.seedShard(ctx, options, targets[shard])
		})
	}
	if err != nil {
		return errors.Join(err, errors.New("the restore is incomplete, and the shards that it has not loaded do not serve: run it again"))
	}
	return runForShards(ctx, shards, maxQueriedShardCount, func(ctx context.Context, shard int) error {
		return waitForEpoch(ctx, client, targets[shard].layout, targets[shard].epoch)
	})
}

// restoreTarget is a shard that receives data. Its epoch is set once its members are fenced.
type restoreTarget struct {
	layout  topology.Layout
	members []Member
	epoch   raft.Epoch
}

// inspectTargets returns targets indexed by shard, if all members of shards respond and hold no data.
func inspectTargets(ctx context.Context, client *admin.Client, shards []int) ([]restoreTarget, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, nodeStartTimeout, fmt.Errorf("no response within %v", nodeStartTimeout))
	defer cancel()
	targets := make([]restoreTarget, client.GetCluster().ShardCount)
	err := runForShards(ctx, shards, maxQueriedShardCount, func(ctx context.Context, shard int) error {
		return admin.RetryUntilSuccess(ctx, func() error {
			targets[shard].layout, targets[shard].members = findNewestLayout(ctx, client, shard)
			return findFailure(targets[shard].members)
		})
	})
	if err != nil {
		return nil, fmt.Errorf("restore needs every node to be running: %w", err)
	}
	return targets, checkNoData(targets, shards)
}

func findFailure(members []Member) error {
	for _, member := range members {
		if member.Err != nil {
			return admin.AnnotateError(member.Node, member.Err)
		}
	}
	return nil
}

func checkNoData(targets []restoreTarget, shards []int) (err error) {
	var emptyShards []string
	for _, shard := range shards {
		index := slices.IndexFunc(targets[shard].members, func(member Member) bool { return member.Inventory.HasData })
		if index < 0 {
			emptyShards = append(emptyShards, strconv.Itoa(shard))
		} else if member := targets[shard].members[index]; err == nil {
			err = admin.AnnotateError(member.Node, fmt.Errorf("restore never overwrites data, and the node holds %d keys and %d request IDs",
				member.Inventory.Status.KeyCount, member.Inventory.Status.RequestIDCount))
		}
	}
	if err != nil && len(emptyShards) > 0 {
		return errors.Join(err, fmt.Errorf("to restore only the shards without data, as after an interruption, add --shard %s", strings.Join(emptyShards, ",")))
	}
	return err
}

// seedShard sends the data to the preferred leader, which passes it on to the other members.
func (b *Backup) seedShard(ctx context.Context, options Options, target restoreTarget) error {
	seed := *target.layout.FindNode(target.layout.PreferredLeader)
	err := b.readSlots(ctx, slot.GetRange(target.layout.Shard, options.Client.GetCluster().ShardCount), func(input io.Reader) error {
		start := admin.EpochStart{Epoch: target.epoch, Members: target.layout.GetMembership()}
		return admin.AnnotateError(seed, options.Client.ImportSnapshot(ctx, seed, start, input))
	})
	if err == nil {
		options.reportCopy()
	}
	return err
}
