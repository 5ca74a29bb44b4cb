package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

const (
	maxAttemptCount = 10
	// leaderTimeoutCount is the wait for a leader, in election timeouts. P5 promises two.
	leaderTimeoutCount = 5
	// applyTimeout is the time in which a source must reach the confirmed index.
	applyTimeout = 5 * time.Second
	// A source must write its snapshot within minSnapshotTimeout and its size at minSnapshotRate,
	// which is in bytes per second.
	minSnapshotTimeout = 20 * time.Second
	minSnapshotRate    = 2 << 20
)

// shardDownload copies one shard. The leader only confirms an index. A follower then writes an
// ordinary snapshot at or after it and serves the file, so neither the cost nor a change of
// leader concerns the other.
type shardDownload struct {
	Options
	shard int
	path  string
	// minIndex includes every write that was acknowledged before the backup began.
	minIndex raft.Index
	// origin is that of the leader that confirmed minIndex.
	origin raft.HistoryID
	// follower, unless nil, reads the records after the copy. It cannot if lacksTimestamps.
	follower        *changeFollower
	lacksTimestamps bool
	// The file was complete at copyTime. Its state has timestamp, and the records up to feedEnd.
	summary   ShardSummary
	copyTime  time.Time
	timestamp kv.Timestamp
	feedEnd   kv.FeedID
	// slots is the slot table of the file, or else one that serves the shard's initial slots.
	slots        kv.SlotStatus
	hasSlotTable bool
	// failureCounts ranks the members that have failed as a source last.
	failureCounts map[raft.NodeID]int
}

// copyShard does not sync the file.
func (d *shardDownload) copyShard(ctx context.Context) (err error) {
	d.failureCounts = map[raft.NodeID]int{}
	for range maxAttemptCount {
		var source topology.Node
		if source, err = d.findSource(ctx); err != nil {
			return err
		}
		d.summary, err = d.copyFromSource(ctx, source)
		// A failure of the output file is the same with every source.
		if _, isLocal := errors.AsType[*fs.PathError](err); err == nil || isLocal {
			return err
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		d.failureCounts[source.ID]++
		err = adminclient.AnnotateError(source, err)
		d.Logger.Warn("the copy of a shard failed and starts again", "error", err)
	}
	return fmt.Errorf("%d attempts failed, the last with: %w", maxAttemptCount, err)
}

// findSource waits for a leader, sets minIndex once, and selects the member to copy from.
func (d *shardDownload) findSource(ctx context.Context) (source topology.Node, err error) {
	timeout := leaderTimeoutCount * d.Client.GetCluster().Timing.ElectionTimeout
	// A paused member delays each query of the status.
	timeout += applyTimeout
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("no leader within %v", timeout))
	defer cancel()
	err = adminclient.RetryUntilSuccess(ctx, func() (err error) {
		status := d.Client.GetShardStatus(ctx, d.shard)
		if !status.IsServing {
			// The leader may be a new member. If no node responds, the cluster stays the same.
			cluster, _ := d.Client.DiscoverCluster(ctx)
			d.Client = d.Client.WithCluster(cluster)
			return errors.New(status.DescribeProblems())
		}
		if err := status.CheckLeaderEpoch(); err != nil {
			return adminclient.MarkPermanent(err)
		}
		cluster := d.Client.GetCluster()
		source, _ = cluster.FindNode(d.selectSource(status))
		if leader, _ := cluster.FindNode(status.Leader); d.minIndex == 0 {
			err = d.confirmIndex(ctx, leader, &status.FindLeaderMember().Status.Replica)
		}
		return err
	})
	return source, err
}

// confirmIndex sets minIndex, from which on the follower has the records.
func (d *shardDownload) confirmIndex(ctx context.Context, leader topology.Node, status *replica.Status) (err error) {
	d.origin, d.lacksTimestamps = status.GetHistory().Origin, status.FeatureVersion < raft.FeatureVersionCuts
	if d.follower != nil && !d.lacksTimestamps {
		if err := d.follower.waitForStart(ctx, d.shard); err != nil {
			return err
		}
	}
	d.minIndex, err = d.Client.ConfirmIndex(ctx, leader)
	return err
}

// selectSource prefers a follower that has not failed. It avoids a state that a minority holds.
func (d *shardDownload) selectSource(status adminclient.ShardStatus) raft.NodeID {
	divergences := status.FindLeaderMember().Status.Replica.Divergences
	isLeaderInMinority := 2*len(divergences) > len(status.Members)
	if len(divergences) > 0 {
		d.Logger.Warn("the replicas of a shard differ; the backup takes the state of the majority", "shard", d.shard)
	}
	var candidates []raft.NodeID
	for offset := range status.Members {
		// The rotation spreads the sources over the machines.
		member := status.Members[(d.shard+offset)%len(status.Members)]
		differs := slices.ContainsFunc(divergences, func(divergence replica.Divergence) bool { return divergence.Peer == member.ID })
		if member.Status != nil && member.Status.Replica.Leader == status.Leader && !member.Status.Replica.IsRecovering &&
			!member.Status.Replica.IsLogObsolete && differs == isLeaderInMinority {
			candidates = append(candidates, member.ID)
		}
	}
	if len(candidates) == 0 {
		return status.Leader
	}
	computeCost := func(id raft.NodeID) int {
		if id == status.Leader {
			return 2*d.failureCounts[id] + 1
		}
		return 2 * d.failureCounts[id]
	}
	return slices.MinFunc(candidates, func(a, b raft.NodeID) int { return computeCost(a) - computeCost(b) })
}

func (d *shardDownload) copyFromSource(ctx context.Context, source topology.Node) (summary ShardSummary, err error) {
	index, err := d.waitForSnapshot(ctx, source)
	if err != nil {
		return summary, err
	}
	file, err := os.OpenFile(d.path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, fileMode)
	if err != nil {
		return summary, err
	}
	defer file.Close()
	// A shard without timestamps has sealed no IDs, and may have members that refuse the field.
	request := adminapi.ExportRequest{Index: index, OmitsSealedIDs: d.OmitsSealedIDs && !d.lacksTimestamps}
	err = d.Client.ExportSnapshot(ctx, source, request, func(input io.Reader) (err error) {
		checker := recordChecker{usesSlotTable: true}
		if initialCount := d.Client.GetCluster().GetInitialShardCount(); d.shard < initialCount {
			checker.slots = slot.NewEvenMap(initialCount).GetSlots(d.shard)
			checker.table.Runs = []kv.SlotRun{{Range: checker.slots[0], State: kv.SlotServed, Version: configuration.AdoptionID}}
		}
		summary, err = checker.summarizeShard(ctx, io.TeeReader(input, file))
		d.slots, d.hasSlotTable, d.timestamp, d.feedEnd, d.copyTime = checker.table, checker.skipsOtherSlots, checker.timestamp, checker.feedEnd, time.Now()
		return err
	})
	return summary, err
}

// waitForSnapshot returns the index of a snapshot on source that includes minIndex.
func (d *shardDownload) waitForSnapshot(ctx context.Context, source topology.Node) (index raft.Index, err error) {
	var status adminapi.NodeStatus
	err = pollUntil(ctx, applyTimeout, fmt.Sprintf("index %d was not applied", d.minIndex), func() (_ bool, err error) {
		status, err = d.Client.GetStatus(ctx, source)
		return status.Replica.AppliedIndex >= d.minIndex, err
	})
	if err != nil {
		return 0, err
	}
	timeout := minSnapshotTimeout + time.Duration(status.Replica.MemoryBytes/minSnapshotRate)*time.Second
	err = pollUntil(ctx, timeout, "no snapshot was written", func() (_ bool, err error) {
		index, err = d.Client.RequestSnapshot(ctx, source, d.minIndex)
		return index >= d.minIndex, err
	})
	return index, err
}

// pollUntil calls check until it returns true or an error. After timeout it reports failure.
func pollUntil(ctx context.Context, timeout time.Duration, failure string, check func() (bool, error)) (err error) {
	const pollInterval = 25 * time.Millisecond
	deadline := time.Now().Add(timeout)
	hasEnded := clock.PollUntil(ctx, pollInterval, pollInterval, func() (isDone bool) {
		if time.Now().Before(deadline) {
			isDone, err = check()
		} else {
			err = fmt.Errorf("%s within %v", failure, timeout)
		}
		return isDone || err != nil
	})
	if !hasEnded {
		return context.Cause(ctx)
	}
	return err
}
