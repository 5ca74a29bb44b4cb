package adminclient

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

const (
	maxConcurrentCalls = 512
	maxReportedErrors  = 5
	// A first call costs milliseconds of CPU time for TLS, so hundreds at once would all exceed queryTimeout on a
	// busy host (journal/shard-count.md). A call that has run for startDuration probably waits, and no longer counts.
	startingCallsPerCPU = 16
	startDuration       = 200 * time.Millisecond
)

// ForEachNode runs call for all nodes concurrently. The error names the nodes that failed.
func ForEachNode(nodes []topology.Node, call func(node topology.Node) error) error {
	return runConcurrently(len(nodes), func(index int) error { return AnnotateError(nodes[index], call(nodes[index])) })
}

// AnnotateError prefixes err with the identity of node. It returns nil if err is nil.
func AnnotateError(node topology.Node, err error) error {
	if err == nil {
		return nil
	}
	if configuration.IsGroupNode(node.ID) {
		node.Shard = configuration.GroupShard
	}
	return fmt.Errorf("node %d (%s, machine %s): %w", node.ID, configuration.FormatShard(node.Shard), node.Machine, err)
}

func runConcurrently(count int, call func(index int) error) error {
	failures, startingCalls := make([]error, count), make(chan struct{}, startingCallsPerCPU*runtime.GOMAXPROCS(0))
	var group errgroup.Group
	group.SetLimit(maxConcurrentCalls)
	for index := range count {
		startingCalls <- struct{}{}
		group.Go(func() error {
			endStart := sync.OnceFunc(func() { <-startingCalls })
			defer endStart()
			defer time.AfterFunc(startDuration, endStart).Stop()
			failures[index] = call(index)
			return nil
		})
	}
	_ = group.Wait() // The errors are in failures.
	return joinErrors(failures)
}

// joinErrors joins the first non-nil errors and counts the rest.
func joinErrors(failures []error) error {
	failures = slices.DeleteFunc(failures, func(err error) bool { return err == nil })
	if omittedCount := len(failures) - maxReportedErrors; omittedCount > 0 {
		failures = append(failures[:maxReportedErrors], fmt.Errorf("and %d more errors", omittedCount))
	}
	return errors.Join(failures...)
}

// RunLimited calls run for each index below count, at most limit at a time. The first error cancels the
// context of the other calls, and no further call starts.
func RunLimited(ctx context.Context, count, limit int, run func(ctx context.Context, index int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(limit)
	for index := range count {
		group.Go(func() error {
			if err := context.Cause(ctx); err != nil {
				return err
			}
			return run(ctx, index)
		})
	}
	return group.Wait()
}
