package discovery

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
)

const (
	// comparisonTimeout is how long DiscoverCluster waits for further addresses after the first slot map, unless it has an incarnation.
	comparisonTimeout = time.Second
	// suggestionTimeout limits the delay of the error for a missing incarnation.
	suggestionTimeout = 3 * time.Second
)

// seedAnswer has a tracker that has seen only the cluster at one address.
type seedAnswer struct {
	tracker *Tracker
	table   *routing.Table
}

// DiscoverCluster returns a Tracker of the cluster at options.Addresses, and its slot map.
//
// With options.Incarnation, that is the first answer of that cluster. Without it, the addresses that return a slot map must agree.
// That cannot exclude another cluster, because the intended one may be silent.
func DiscoverCluster(ctx context.Context, options Options) (*Tracker, *routing.Table, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan queryResult[seedAnswer], len(options.Addresses))
	for _, address := range options.Addresses {
		go func() {
			t := newTracker(options)
			table, err := QueryFirstNode(ctx, t, []string{address}, t.fetchTableThroughSeed)
			results <- queryResult[seedAnswer]{address, seedAnswer{t, table}, err}
		}()
	}
	var first seedAnswer
	var failures error
	var comparisonEnd <-chan time.Time // nil until the first success
	for range options.Addresses {
		select {
		case <-comparisonEnd:
			return first.tracker, first.table, nil
		case result := <-results:
			switch {
			case result.err != nil:
				failures = errors.Join(failures, result.err)
			case options.Incarnation != "":
				return result.value.tracker, result.value.table, nil
			case first.tracker == nil:
				first, comparisonEnd = result.value, time.After(limitComparisonTimeout(ctx))
			default:
				if err := first.tracker.verifier.VerifySameCluster(result.value.tracker.verifier); err != nil {
					return nil, nil, fmt.Errorf("%s: %w", result.address, err)
				}
			}
		}
	}
	if first.tracker == nil {
		return nil, nil, failures
	}
	return first.tracker, first.table, nil
}

// limitComparisonTimeout leaves half of the time of ctx to the caller's further queries.
func limitComparisonTimeout(ctx context.Context) time.Duration {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		return min(comparisonTimeout, time.Until(deadline)/2)
	}
	return comparisonTimeout
}

// SuggestIncarnation returns the remedy for options without an incarnation. settingFormat is the caller's option, with %s for the value.
func SuggestIncarnation(ctx context.Context, options Options, settingFormat string) string {
	ctx, cancel := context.WithTimeout(ctx, suggestionTimeout)
	defer cancel()
	t, _, err := DiscoverCluster(ctx, options)
	if err == nil {
		if clusterID, incarnation := t.verifier.GetCluster(); incarnation != "" && clusterID != "" {
			return fmt.Sprintf("the addresses lead to cluster %q with incarnation %s; if that is the incarnation in your cluster file, add "+settingFormat,
				clusterID, incarnation, incarnation)
		}
		err = errors.New("they lead to no initialized leasekv cluster")
	}
	return fmt.Sprintf("add "+settingFormat+", with the incarnation in your cluster file, which the addresses have not stated (%v)", "INCARNATION", err)
}
