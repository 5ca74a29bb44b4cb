package discovery

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
)

// DiscoverCluster waits for the remaining addresses for SeedComparisonTimeout after the first slot map, but only
// for majorityComparisonTimeout once a majority has returned one.
const (
	SeedComparisonTimeout     = 5 * time.Second
	majorityComparisonTimeout = time.Second
)

// limitComparisonTimeout shortens timeout, so that the remaining queries can end before the deadline of ctx.
func limitComparisonTimeout(ctx context.Context, timeout time.Duration) time.Duration {
	const maxQueryReserve = time.Second
	deadline, hasDeadline := ctx.Deadline()
	if !hasDeadline {
		return timeout
	}
	remaining := time.Until(deadline)
	return min(timeout, remaining-min(remaining/2, maxQueryReserve))
}

type nodeQuery[T any] func(context.Context, *respconn.Conn) (T, error)

type queryResult[T any] struct {
	address string
	value   T
	err     error
}

// startQueries runs query on a new, verified connection to each of addresses. The channel receives one result for each.
func startQueries[T any](ctx context.Context, t *Tracker, addresses []string, query nodeQuery[T]) (<-chan queryResult[T], context.CancelFunc) {
	ctx, cancel := context.WithTimeout(ctx, t.getMaxQueryTimeout())
	results := make(chan queryResult[T], len(addresses))
	for _, address := range addresses {
		go func() {
			connection := respconn.Conn{Address: address, Dial: t.options.DialConnection}
			defer connection.Close()
			var value T
			_, err := t.ConnectVerified(ctx, &connection, routing.AnyShard)
			if err == nil {
				value, err = query(ctx, &connection)
			}
			if err != nil {
				err = fmt.Errorf("%s: %w", address, err)
			}
			results <- queryResult[T]{address, value, err}
		}()
	}
	return results, cancel
}

// QueryFirstNode returns the first success of query at one of addresses.
func QueryFirstNode[T any](ctx context.Context, t *Tracker, addresses []string, query nodeQuery[T]) (value T, err error) {
	results, cancel := startQueries(ctx, t, addresses, query)
	defer cancel()
	for range addresses {
		result := <-results
		if result.err == nil {
			return result.value, nil
		}
		err = errors.Join(err, result.err)
	}
	return value, err
}

// DiscoverCluster returns a Tracker of the cluster at options.Addresses, and its slot map.
//
// A member on a data directory of another origin is cut off, so it is no second cluster. With ClusterID, it is
// ignored if a majority of Options.Addresses returns a slot map and lists it as a member.
func DiscoverCluster(ctx context.Context, options Options) (*Tracker, *routing.Table, error) {
	t := newTracker(options)
	table, err := t.fetchInitialTable(ctx)
	if t.options.ClusterID == "" || t.options.Incarnation != "" || !errors.Is(err, routing.ErrWrongOrigin) {
		return t, table, err
	}
	serving, cutOff := classifySeeds(ctx, t.options)
	if len(serving) <= len(t.options.Addresses)/2 {
		return nil, nil, err
	}
	t = newTracker(options)
	results, cancel := startQueries(ctx, t, serving, func(ctx context.Context, seed *respconn.Conn) (*routing.Table, error) {
		if err := verifyMembers(ctx, seed, cutOff); err != nil {
			return nil, err
		}
		return fetchTable(ctx, seed)
	})
	defer cancel()
	for range serving {
		result := <-results
		if result.err != nil {
			return nil, nil, err
		}
		table = result.value
	}
	return t, table, nil
}

// classifySeeds returns those of options.Addresses that return a slot map within SeedComparisonTimeout, and those that refuse it.
func classifySeeds(ctx context.Context, options Options) (serving, cutOff []string) {
	ctx, cancel := context.WithTimeout(ctx, limitComparisonTimeout(ctx, SeedComparisonTimeout))
	defer cancel()
	failures := make([]error, len(options.Addresses))
	var queries sync.WaitGroup
	for index, address := range options.Addresses {
		queries.Go(func() {
			_, failures[index] = QueryFirstNode(ctx, newTracker(options), []string{address}, fetchTable)
		})
	}
	queries.Wait()
	for index, address := range options.Addresses {
		if failures[index] == nil {
			serving = append(serving, address)
		} else if errors.Is(failures[index], routing.ErrInvalidSlotMap) {
			cutOff = append(cutOff, address)
		}
	}
	return serving, cutOff
}

// fetchInitialTable returns the first slot map from Options.Addresses, and fails if they belong to several clusters.
func (t *Tracker) fetchInitialTable(ctx context.Context) (*routing.Table, error) {
	addresses := t.options.Addresses
	results, cancel := startQueries(ctx, t, addresses, t.fetchTableThroughSeed)
	defer cancel()
	conflict := routing.ErrWrongNode
	if t.options.ClusterID != "" {
		conflict = routing.ErrWrongOrigin
	}
	var tables []*routing.Table
	var failures []error
	var comparisonEnd <-chan time.Time // nil until the first success
	silent := slices.Clone(addresses)
	for range addresses {
		var result queryResult[*routing.Table]
		select {
		case <-comparisonEnd:
			return tables[0], t.checkSilentSeeds(ctx, tables[0], silent)
		case result = <-results:
		}
		if t.options.Incarnation != "" && result.err == nil {
			return result.value, nil
		}
		if t.options.Incarnation == "" && errors.Is(result.err, conflict) {
			return nil, result.err
		}
		if result.err == nil || errors.Is(result.err, routing.ErrWrongNode) || errors.Is(result.err, routing.ErrInvalidSlotMap) {
			silent = slices.DeleteFunc(silent, func(address string) bool { return address == result.address })
		}
		if result.err != nil {
			failures = append(failures, result.err)
		} else if tables = append(tables, result.value); len(tables) == len(addresses)/2+1 {
			comparisonEnd = time.After(limitComparisonTimeout(ctx, majorityComparisonTimeout))
		} else if len(tables) == 1 {
			comparisonEnd = time.After(limitComparisonTimeout(ctx, SeedComparisonTimeout))
		}
	}
	if len(tables) == 0 {
		return nil, errors.Join(failures...)
	}
	return tables[0], t.checkSilentSeeds(ctx, tables[0], silent)
}

func fetchTable(ctx context.Context, connection *respconn.Conn) (*routing.Table, error) {
	reply, err := connection.Execute(ctx, "CLUSTER", "SLOTS")
	if err != nil {
		return nil, err
	}
	return routing.ParseTable(reply, connection.Address)
}

// fetchTableThroughSeed asks the other shards if seed is cut off from its own. It then refuses the
// slot map, but still redirects their keys.
func (t *Tracker) fetchTableThroughSeed(ctx context.Context, seed *respconn.Conn) (*routing.Table, error) {
	table, err := fetchTable(ctx, seed)
	if !errors.Is(err, routing.ErrInvalidSlotMap) {
		return table, err
	}
	addresses, redirectErr := fetchRedirects(ctx, seed)
	if len(addresses) > 0 {
		if table, redirectErr = QueryFirstNode(ctx, t, addresses, fetchTable); redirectErr == nil {
			return table, nil
		}
	}
	return nil, errors.Join(err, redirectErr)
}

// fetchRedirects returns the address of one node of each shard other than that of seed.
func fetchRedirects(ctx context.Context, seed *respconn.Conn) (addresses []string, err error) {
	identity, err := fetchIdentity(ctx, seed)
	if err != nil {
		return nil, err
	}
	clusterInfo, err := seed.Execute(ctx, "CLUSTER", "INFO")
	if err != nil {
		return nil, err
	}
	for _, key := range routing.ListKeysOfOtherShards(identity, clusterInfo) {
		reply, err := seed.Execute(ctx, "EXISTS", key)
		if err != nil {
			return nil, err
		}
		if address, isValid := routing.ParseMoved(reply.Bytes, seed.Address); isValid {
			addresses = append(addresses, address)
		}
	}
	return addresses, nil
}
