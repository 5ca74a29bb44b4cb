package demo

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/check/bench"
	"github.com/bellhaven-pay/leasekv/internal/check/bench/console"
	"github.com/bellhaven-pay/leasekv/internal/check/injector"
	"github.com/bellhaven-pay/leasekv/internal/cluster/faultapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

const (
	faultShard      = 0
	failoverTimeout = 30 * time.Second
	// settleDuration follows the election and again the reconnection.
	settleDuration = 2 * time.Second
)

// failover holds the times of the fault, from the start of the load.
type failover struct {
	cutTime, electionTime time.Duration
}

// cutOffLeader isolates a leader from its peers, but not from clients, at cutTime after startTime.
// It reconnects that node once another one serves.
func (d *demo) cutOffLeader(ctx context.Context, startTime time.Time, cutTime time.Duration) (*failover, error) {
	if err := sleepFor(ctx, time.Until(startTime.Add(cutTime))); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, failoverTimeout)
	defer cancel()
	leader, err := d.cluster.Admin.WaitForLeader(ctx, faultShard)
	if err != nil {
		return nil, err
	}
	d.printStep("Cutting off node %d, the leader of shard %d, from its peers; clients can still reach it", leader.ID, faultShard)
	faults, isolated := d.cluster.Faults, []topology.Node{leader}
	times := &failover{cutTime: time.Since(startTime)}
	if err := faults.ApplyChanges(ctx, isolated, injector.IsolateNodes(d.cluster.Admin.GetCluster(), isolated, faultapi.DirectionBoth)); err != nil {
		return nil, fmt.Errorf("cut off node %d: %w", leader.ID, err)
	}
	var successor topology.Node
	err = adminclient.RetryUntilSuccess(ctx, func() (err error) {
		if successor, err = d.cluster.Admin.FindLeader(ctx, faultShard); err == nil && successor.ID == leader.ID {
			err = fmt.Errorf("node %d still serves", leader.ID)
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("wait %v for a new leader of shard %d: %w", failoverTimeout, faultShard, err)
	}
	times.electionTime = time.Since(startTime)
	d.printStep("Node %d leads shard %d; reconnecting node %d", successor.ID, faultShard, leader.ID)
	if err := sleepFor(ctx, settleDuration); err != nil {
		return nil, err
	}
	if err := faults.HealNodes(ctx, isolated); err != nil {
		return nil, fmt.Errorf("reconnect node %d: %w", leader.ID, err)
	}
	return times, sleepFor(ctx, settleDuration)
}

func sleepFor(ctx context.Context, duration time.Duration) error {
	clock.SleepUntilDone(ctx, duration)
	return context.Cause(ctx)
}

func writeReport(output io.Writer, result *bench.Result, times *failover) {
	interval := result.Options.SeriesInterval
	cutTime, endTime := times.cutTime.Truncate(interval), (result.Options.WarmUp + result.Duration).Truncate(interval)
	writeTable := func(title string, shards []int, from, to time.Duration) {
		reads, writes := result.Timeline.GetStatistics(shards, from, to)
		fmt.Fprintf(output, "\n%s (%v)\n", title, to-from)
		console.WriteTableHeader(output)
		console.WriteTableRow(output, "reads", reads.Summarize(to-from))
		console.WriteTableRow(output, "debits", writes.Summarize(to-from))
	}
	var otherShards []int
	for shard := range result.ShardCount {
		if shard != faultShard {
			otherShards = append(otherShards, shard)
		}
	}
	writeTable("All shards before the cut", nil, result.Options.WarmUp, cutTime)
	writeTable("The other shards from the cut on", otherShards, cutTime, endTime)
	writeTable(fmt.Sprintf("Shard %d from the cut on", faultShard), []int{faultShard}, cutTime, endTime)

	gap := bench.FindLongestGap(slices.DeleteFunc(result.Timeline.GetGaps([]int{faultShard}), func(gap bench.Gap) bool {
		return gap.End < times.cutTime || gap.Start > times.electionTime
	}))
	fmt.Fprintln(output)
	if gap.GetDuration() > 0 {
		fmt.Fprintf(output, "read gap:  %s on shard %d, from %.2f s after the cut (the lease ended) to %.2f s (a new leader served)\n",
			console.FormatLatency(gap.GetDuration()), faultShard, (gap.Start - times.cutTime).Seconds(), (gap.End - times.cutTime).Seconds())
	}
	console.WriteChecks(output, result)
}
