package discovery

import (
	"context"
	"errors"
	"fmt"

	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
)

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
