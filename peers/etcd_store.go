package main

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/bellhaven-pay/leasekv/internal/check/bench"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
)

// etcdStore is a bench.Store with one read and one write connection to the leader of each shard.
// Reads are linearizable.
//
// etcd has no atomic decrement, and a compare-and-swap loop would conflict on busy keys. So a debit
// is a single Put that keeps the value, and the balance is that value minus the key's number of
// such Puts, which etcd counts as its version.
type etcdStore struct {
	hasCounters      bool
	slotMap          *slot.Map
	readers, writers []*clientv3.Client // by shard
}

func connectEtcd(ctx context.Context, shape layout, hasCounters bool) (*etcdStore, error) {
	if err := shape.validateLayout(); err != nil {
		return nil, err
	}
	s := &etcdStore{
		hasCounters: hasCounters, slotMap: slot.NewEvenMap(shape.shardCount),
		readers: make([]*clientv3.Client, shape.shardCount), writers: make([]*clientv3.Client, shape.shardCount),
	}
	var mutex sync.Mutex
	err := shape.visitNodes(ctx, func(ctx context.Context, node int) error {
		status, err := getEtcdStatus(ctx, shape, node)
		if err != nil {
			return fmt.Errorf("get the status of %s: %w", formatAddress(shape.getClientPort(node)), err)
		}
		mutex.Lock()
		defer mutex.Unlock()
		if shard := node / shape.replicaCount; status.Leader == status.Header.MemberId && s.readers[shard] == nil {
			if s.readers[shard], err = newEtcdClient(shape, node); err == nil {
				s.writers[shard], err = newEtcdClient(shape, node)
			}
		}
		return err
	})
	if shard := slices.Index(s.writers, nil); err == nil && shard >= 0 {
		err = fmt.Errorf("shard %d has no leader", shard)
	}
	if err != nil {
		s.closeClients()
		return nil, err
	}
	return s, nil
}

func (s *etcdStore) closeClients() {
	for _, client := range slices.Concat(s.readers, s.writers) {
		if client != nil {
			client.Close()
		}
	}
}

func (s *etcdStore) FindShard(slotIndex int) int { return s.slotMap.FindShard(slotIndex) }

func (s *etcdStore) selectClient(clients []*clientv3.Client, key []byte) *clientv3.Client {
	return clients[s.FindShard(slot.ComputeSlot(key))]
}

func (s *etcdStore) Get(ctx context.Context, key []byte) ([]byte, error) {
	response, err := s.selectClient(s.readers, key).Get(ctx, string(key))
	if err != nil {
		return nil, err
	}
	return s.getValue(response.Kvs), nil
}

func (s *etcdStore) Set(ctx context.Context, key, value []byte) error {
	_, err := s.selectClient(s.writers, key).Put(ctx, string(key), string(value))
	return err
}

func (s *etcdStore) Decrement(ctx context.Context, key []byte) (int64, error) {
	response, err := s.selectClient(s.writers, key).Put(ctx, string(key), "", clientv3.WithIgnoreValue(), clientv3.WithPrevKV())
	if err != nil {
		return 0, err
	}
	if response.PrevKv == nil {
		return 0, bench.ErrKeyMissing
	}
	balance, err := computeBalance(response.PrevKv)
	return balance - 1, err
}

func (s *etcdStore) GetBatch(ctx context.Context, keys [][]byte) ([][]byte, error) {
	operations := make([]clientv3.Op, len(keys))
	for index, key := range keys {
		operations[index] = clientv3.OpGet(string(key))
	}
	response, err := s.selectClient(s.readers, keys[0]).Txn(ctx).Then(operations...).Commit()
	if err != nil {
		return nil, err
	}
	values := make([][]byte, len(response.Responses))
	for index, result := range response.Responses {
		values[index] = s.getValue(result.GetResponseRange().Kvs)
	}
	return values, nil
}

func (s *etcdStore) SetBatch(ctx context.Context, keys, values [][]byte) error {
	operations := make([]clientv3.Op, len(keys))
	for index, key := range keys {
		operations[index] = clientv3.OpPut(string(key), string(values[index]))
	}
	transaction := s.selectClient(s.writers, keys[0]).Txn(ctx)
	if s.hasCounters { // a repeated batch must not count as a debit
		transaction = transaction.If(clientv3.Compare(clientv3.Version(string(keys[0])), "=", 0))
	}
	_, err := transaction.Then(operations...).Commit()
	return err
}

func (s *etcdStore) getValue(found []*mvccpb.KeyValue) []byte {
	if len(found) == 0 {
		return nil
	}
	if s.hasCounters {
		if balance, err := computeBalance(found[0]); err == nil {
			return strconv.AppendInt(nil, balance, 10)
		}
	}
	return append([]byte{}, found[0].Value...)
}

func computeBalance(counter *mvccpb.KeyValue) (int64, error) {
	initialBalance, err := strconv.ParseInt(string(counter.Value), 10, 64)
	return initialBalance - (counter.Version - 1), err
}
