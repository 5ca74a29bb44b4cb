package bench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/bellhaven-pay/leasekv/client"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
)

// minDiscoveryTimeout doubles for each further pass over the addresses, up to Options.ReadTimeout.
const minDiscoveryTimeout = 5 * time.Second

// clusterStore is the BatchStore of a leasekv cluster or of any other Redis Cluster, through the public client.
type clusterStore struct {
	client        *client.Client
	options       *Options
	table         *routing.Table
	hasRequestIDs bool
}

func connectCluster(ctx context.Context, options *Options) (*clusterStore, error) {
	s := &clusterStore{options: options}
	if err := s.discoverCluster(ctx); err != nil {
		return nil, err
	}
	// Dial refuses a retryTimeout that reaches request_id_retention. That limit applies to WriteTimeout with every
	// driver, because a later resend would be applied twice and reported as a violation.
	retryTimeout := max(batchTimeout, options.WriteTimeout)
	var err error
	s.client, err = client.Dial(ctx, client.Options{AllowAnyIncarnation: true, Addresses: options.Addresses, RetryTimeout: retryTimeout, GetCredentials: options.GetCredentials})
	if errors.Is(err, client.ErrInvalidArgument) && retryTimeout > batchTimeout {
		return nil, fmt.Errorf("%w: write-timeout %v: %w", ErrInvalidOptions, options.WriteTimeout, err)
	}
	if err != nil {
		return nil, err
	}
	return s, nil
}

// discoverCluster asks the first address that answers for the slot map and whether it knows DEBIT.
func (s *clusterStore) discoverCluster(ctx context.Context) error {
	for timeout := minDiscoveryTimeout; ; timeout *= 2 {
		var errs []error
		for _, address := range s.options.Addresses {
			err := s.queryNode(ctx, address, timeout)
			if err == nil || errors.Is(err, ErrInvalidOptions) {
				return err
			}
			errs = append(errs, fmt.Errorf("%s: %w", address, err))
		}
		if err := errors.Join(errs...); timeout >= s.options.ReadTimeout || !errors.Is(err, context.DeadlineExceeded) {
			return fmt.Errorf("no address returned a slot map: %w", err)
		}
	}
}

func (s *clusterStore) queryNode(ctx context.Context, address string, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	connection := s.options.newConn(address)
	defer connection.Close()
	reply, err := connection.Execute(ctx, "CLUSTER", "SLOTS")
	if err != nil {
		return err
	}
	table, err := routing.ParseTable(reply, address)
	if err != nil {
		return err
	}
	if s.table != nil && !s.table.HasSameRanges(table) {
		table = s.table // The keys have its shards, and a slotMapFollower corrects the routes.
	}
	if reply, err = connection.Execute(ctx, "COMMAND", "INFO", "debit", "authorize"); err != nil {
		return err
	}
	if reply.Kind != resp.KindArray {
		return fmt.Errorf("COMMAND INFO returned %.200q, expected an array", reply.Bytes)
	}
	s.table, s.hasRequestIDs = table, reply.PopElement().Kind == resp.KindArray
	if s.options.hasHolds() && reply.PopElement().Kind != resp.KindArray {
		return fmt.Errorf("%w: workload %s needs AUTHORIZE, which the node does not know", ErrInvalidOptions, s.options.Workload)
	}
	return nil
}

func (s *clusterStore) closeClient() { s.client.Close() }

func (s *clusterStore) FindShard(slot int) int { return s.table.FindShardBySlot(slot) }

func (s *clusterStore) GetBatch(ctx context.Context, keys [][]byte) ([][]byte, error) {
	reply, err := s.executeBatch(ctx, append([][]byte{[]byte("MGET")}, keys...))
	values := make([][]byte, reply.Count)
	for index := range values {
		values[index] = getValue(reply.PopElement())
	}
	return values, err
}

func (s *clusterStore) SetBatch(ctx context.Context, keys, values [][]byte) error {
	arguments := append(make([][]byte, 0, 1+2*len(keys)), []byte("MSET"))
	for index, key := range keys {
		arguments = append(arguments, key, values[index])
	}
	_, err := s.executeBatch(ctx, arguments)
	return err
}

// executeBatch uses Submit, which needs no string for each argument.
func (s *clusterStore) executeBatch(ctx context.Context, arguments [][]byte) (resp.Reply, error) {
	type outcome struct {
		reply resp.Reply
		err   error
	}
	outcomes := make(chan outcome, 1)
	err := s.client.Submit(client.HandlerFunc(func(reply resp.Reply, err error) {
		reply.Bytes = append([]byte(nil), reply.Bytes...)
		outcomes <- outcome{reply, err}
	}), arguments...)
	if err != nil {
		return resp.Reply{}, convertClientError(err)
	}
	select {
	case result := <-outcomes:
		return result.reply, convertClientError(result.err)
	case <-ctx.Done():
		return resp.Reply{}, fmt.Errorf("%s received no answer: %w", arguments[0], context.Cause(ctx))
	}
}

// getValue returns nil for a null reply only.
func getValue(reply resp.Reply) []byte {
	switch {
	case reply.Kind == resp.KindNull:
		return nil
	case reply.Kind != resp.KindBulk || reply.Bytes == nil:
		return []byte{}
	}
	return reply.Bytes
}

func convertClientError(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, client.ErrNoKey):
		return ErrKeyMissing
	case errors.Is(err, client.ErrIDConflict):
		return errIDConflict
	case errors.Is(err, client.ErrNoHold):
		return errHoldMissing
	case errors.Is(err, client.ErrOverloaded):
		return errBacklogFull
	case errors.Is(err, client.ErrNotExecuted):
		return notExecutedError{err}
	}
	return err
}

// notExecutedError matches ErrNotExecuted, with the text of an error that says so already.
type notExecutedError struct{ error }

func (e notExecutedError) Unwrap() []error { return []error{ErrNotExecuted, e.error} }
