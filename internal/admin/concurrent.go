package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bellhaven-pay/leasekv/internal/topology"
)

const (
	maxConcurrentCalls = 512
	maxReportedErrors  = 5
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
	return fmt.Errorf("node %d (shard %d, machine %s): %w", node.ID, node.Shard, node.Machine, err)
}

func runConcurrently(count int, call func(index int) error) error {
	failures := make([]error, count)
	var group errgroup.Group
	group.SetLimit(maxConcurrentCalls)
	for index := range count {
		group.Go(func() error {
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

// RetryUntilSuccess calls attempt, with an increasing delay, until it returns nil or ErrAccessDenied.
// If ctx is done first, the error includes the last failure that ctx did not cause.
func RetryUntilSuccess(ctx context.Context, attempt func() error) error {
	const minDelay, maxDelay = 5 * time.Millisecond, 100 * time.Millisecond
	var lastFailure error
	for delay := minDelay; ; delay = min(2*delay, maxDelay) {
		err := attempt()
		if err == nil || errors.Is(err, ErrAccessDenied) {
			return err
		}
		if lastFailure == nil || ctx.Err() == nil {
			lastFailure = err
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", context.Cause(ctx), lastFailure)
		case <-time.After(delay):
		}
	}
}
