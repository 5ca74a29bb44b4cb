package main

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/term"

	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/ops/monitor"
)

const (
	minWatchInterval = 100 * time.Millisecond
	clearScreen      = "\x1b[H\x1b[2J"
)

// watchStatus prints an overview in each interval until ctx is done. It follows membership changes.
func watchStatus(ctx context.Context, output io.Writer, client *adminclient.Client, interval time.Duration) error {
	if interval < minWatchInterval {
		return fmt.Errorf("--interval %v must be at least %v", interval, minWatchInterval)
	}
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	var watcher monitor.Watcher
	for {
		overview := watcher.QueryOverview(ctx, client)
		if ctx.Err() == nil {
			if _, err := io.WriteString(output, formatFrame(output, overview)); err != nil {
				return err
			}
		}
		client, _ = client.DiscoverClient(ctx) // If no node responds, the next overview says so.
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
	}
}

// formatFrame fits the overview to the screen if output is a terminal.
func formatFrame(output io.Writer, overview *monitor.Overview) string {
	text := formatOverview(overview)
	if file, isFile := output.(*os.File); isFile {
		if width, height, err := term.GetSize(int(file.Fd())); err == nil && width > 0 && height > 1 {
			return clearScreen + cropText(text, width, height)
		}
	}
	return text + "\n"
}

// cropText returns fewer than height lines of at most width characters, so that nothing scrolls.
func cropText(text string, width, height int) string {
	lines := strings.Split(strings.TrimSuffix(text, "\n"), "\n")
	if len(lines) >= height {
		lines = append(lines[:height-2], fmt.Sprintf("(%d more rows)", len(lines)-height+2))
	}
	var cropped strings.Builder
	for _, line := range lines {
		fmt.Fprintf(&cropped, "%.*s\n", width, line)
	}
	return cropped.String()
}

// formatOverview lists the shards with problems first, so that cropping does not hide them.
func formatOverview(overview *monitor.Overview) string {
	formatLoad := func(load monitor.Load) string {
		if !overview.HasLoad {
			return "-\t-\t-\t-"
		}
		return fmt.Sprintf("%s\t%s\t%.0f\t%.0f", monitor.FormatQuantile(load.Latencies.Reads, 0.99), monitor.FormatQuantile(load.Latencies.Writes, 0.99), load.ReadRate, load.WriteRate)
	}
	var output bytes.Buffer
	fmt.Fprintf(&output, "%s  %s; %d of %d nodes ready\n", overview.Time.Format(time.TimeOnly), overview.DescribeState(), overview.ReadyCount, overview.NodeCount)
	fmt.Fprintln(&output, strings.Join(append(overview.Tolerance.Describe(), overview.Group.Describe()...), "\n"))
	_ = printProblemTable(&output, overview.Problems) // Writing to a bytes.Buffer cannot fail.
	table := newTable(&output, "\nMACHINE\tREADY\tLEADERS\tREAD P99\tWRITE P99\tREADS/S\tWRITES/S")
	for _, machine := range overview.Machines {
		fmt.Fprintf(table, "%s\t%d/%d\t%d\t%s\n", machine.Name, machine.ReadyCount, machine.NodeCount, machine.LeaderCount, formatLoad(machine.Load))
	}
	fmt.Fprintln(table, "\nSHARD\tLEADER\tMACHINE\tTERM\tLEASE\tLAG\tREAD P99\tWRITE P99\tREADS/S\tWRITES/S\tSTATE")
	for _, shard := range slices.SortedStableFunc(slices.Values(overview.Shards), compareSeverity) {
		columns := "-\t-\t-\t-\t-"
		if leader := shard.Leader; leader != nil {
			replica := leader.Status.Replica
			columns = fmt.Sprintf("%d\t%s\t%d\t%v\t%d", leader.ID, leader.Machine, replica.Term, replica.LeaseRemaining.Round(time.Millisecond), shard.MaxLag)
		}
		fmt.Fprintf(table, "%d\t%s\t%s\t%s\n", shard.Index, columns, formatLoad(shard.Load), cmp.Or(shard.Problems, "ok"))
	}
	_ = table.Flush()
	return output.String()
}

func compareSeverity(a, b monitor.ShardSummary) int {
	computeRank := func(shard monitor.ShardSummary) int {
		switch {
		case !shard.CanWrite:
			return 0
		case shard.Problems != "":
			return 1
		}
		return 2
	}
	return computeRank(a) - computeRank(b)
}
