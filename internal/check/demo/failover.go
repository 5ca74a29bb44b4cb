package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/check/bench"
	"github.com/bellhaven-pay/leasekv/internal/check/bench/console"
	"github.com/bellhaven-pay/leasekv/internal/cluster/faultapi"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

const (
	// readDeadline is that of a card authorization.
	readDeadline    = 2 * time.Second
	failoverTimeout = 30 * time.Second
	// settleDuration follows the last election.
	settleDuration = 3 * time.Second
)

// failover describes the loss of a machine. Its times count from the start of the load.
type failover struct {
	machine string
	// affectedShards had their leader on the machine, and otherShards a follower.
	affectedShards, otherShards []int
	killTime, electionTime      time.Duration
}

// killMachine kills machine at killTime after startTime, and waits for new leaders.
func (d *demo) killMachine(ctx context.Context, machine string, startTime time.Time, killTime time.Duration) (*failover, error) {
	if err := sleepFor(ctx, time.Until(startTime.Add(killTime))); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, failoverTimeout)
	defer cancel()
	f := &failover{machine: machine}
	for shard := range d.ShardCount {
		leader, err := d.cluster.Admin.WaitForLeader(ctx, shard)
		if err != nil {
			return nil, err
		}
		if leader.Machine == f.machine {
			f.affectedShards = append(f.affectedShards, shard)
		} else {
			f.otherShards = append(f.otherShards, shard)
		}
	}
	nodes := d.cluster.Topology.GetMachineNodes(f.machine)
	d.printStep("Killing the %d nodes and the gateway of machine %s, which leads %d of the shards; it stays down", len(nodes), f.machine, len(f.affectedShards))
	f.killTime = time.Since(startTime)
	killGateway := func(faults *faultapi.GatewayFaults) { faults.IsKilled, faults.IsHeld = true, true }
	if err := errors.Join(d.cluster.Faults.KillAndHold(ctx, nodes), d.cluster.Faults.ChangeGateways(ctx, []string{machine}, killGateway)); err != nil {
		return nil, fmt.Errorf("kill machine %s: %w", f.machine, err)
	}
	if err := d.cluster.WaitForSuccessors(ctx, nodes); err != nil {
		return nil, fmt.Errorf("wait %v for new leaders: %w", failoverTimeout, err)
	}
	f.electionTime = time.Since(startTime)
	d.printStep("Every shard has a leader again after %.1f s", (f.electionTime - f.killTime).Seconds())
	return f, sleepFor(ctx, settleDuration)
}

func sleepFor(ctx context.Context, duration time.Duration) error {
	clock.SleepUntilDone(ctx, duration)
	return context.Cause(ctx)
}

func writeReport(output io.Writer, result *bench.Result, f *failover) {
	interval := result.Options.SeriesInterval
	killTime, endTime := f.killTime.Truncate(interval), (result.Options.WarmUp + result.Duration).Truncate(interval)
	writeTable := func(title string, shards []int, from, to time.Duration) {
		reads, writes := result.Timeline.GetStatistics(shards, from, to)
		fmt.Fprintf(output, "\n%s (%v)\n", title, to-from)
		console.WriteTableHeader(output)
		console.WriteTableRow(output, "reads", reads.Summarize(to-from))
		console.WriteTableRow(output, "debits", writes.Summarize(to-from))
	}
	writeTable("All shards before the kill", nil, result.Options.WarmUp, killTime)
	if len(f.otherShards) > 0 {
		writeTable("Shards that lost a follower, from the kill on", f.otherShards, killTime, endTime)
		if len(result.Options.Gateways) > 0 {
			fmt.Fprintln(output, "These shards kept committing. Their debits waited because each connection pipelines those of all shards, and keeps their order.")
		}
	}
	writeTable("Shards that lost their leader, from the kill on", f.affectedShards, killTime, endTime)

	reads, writes := result.Timeline.GetStatistics(nil, killTime, endTime+result.Options.WriteTimeout)
	fmt.Fprintf(output, "\nreads:     %s of %s since the kill failed or took %v or more; the slowest took %s\n", console.FormatCount(reads.Latency.CountAtLeast(readDeadline)),
		console.FormatCount(reads.CountSuccesses()+reads.FailedCount), readDeadline, console.FormatLatency(reads.Latency.GetPercentiles().Max))
	fmt.Fprintf(output, "debits:    %s waited %v or more for a new leader\n", console.FormatCount(writes.Latency.CountAtLeast(readDeadline)), readDeadline)
	console.WriteChecks(output, result)
}
