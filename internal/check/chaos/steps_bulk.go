package chaos

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bellhaven-pay/leasekv/client"
	"github.com/bellhaven-pay/leasekv/internal/check/history"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

const (
	// One of largeWriterInterval writers has values that no grant covers.
	bulkWriterCount, largeWriterInterval = 64, 32
	smallBulkSize, largeBulkSize         = 1 << 10, 128 << 10
	// bulkWriteInterval bounds the load of a writer while nothing paces it.
	bulkWriteInterval = 20 * time.Millisecond
)

// bulkWriter overwrites one key. After a write without an answer it takes another, because that write may still execute.
type bulkWriter struct {
	name      string
	valueSize int
	// writeCount counts the acknowledged writes, of which the last has written value to key.
	writeCount atomic.Int64
	key        string
	value      []byte
}

func (w *bulkWriter) writeValues(ctx, stopContext context.Context, loader *client.Client) {
	for version, failureCount := 0, 0; w.key == "" && ctx.Err() == nil || clock.SleepUntilDone(stopContext, bulkWriteInterval); version++ {
		key, value := fmt.Sprintf("%s:%d", w.name, failureCount), fmt.Appendf(make([]byte, w.valueSize), "%d", version)
		if err := loader.Set(ctx, key, value); err != nil {
			w.key, failureCount = "", failureCount+1
			clock.SleepUntilDone(ctx, bulkWriteInterval)
			continue
		}
		w.key, w.value = key, value
		w.writeCount.Add(1)
	}
}

// connectLoader returns nil if the script has failed.
func (s *script) connectLoader(isBulk bool) (loader *client.Client) {
	s.runStep("connect the bulk load", func(ctx context.Context) (err error) {
		options := client.Options{AllowAnyIncarnation: true, IsBulk: isBulk, RetryTimeout: s.scaleTimeout(2), GetCredentials: adminclient.GetCredentialSource(s.cluster)}
		for _, node := range s.cluster.Nodes {
			options.Addresses = append(options.Addresses, node.GetClientAddress())
		}
		loader, err = client.Dial(ctx, options)
		return err
	})
	return loader
}

func injectFaultsBesideBulkLoad(s *script) {
	loader := s.connectLoader(true)
	if loader == nil {
		return
	}
	defer loader.Close()
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	stopContext, stop := context.WithCancel(ctx)
	defer stop()
	var goroutines sync.WaitGroup
	writers := make([]bulkWriter, bulkWriterCount)
	for index := range writers {
		writer := &writers[index]
		if writer.name, writer.valueSize = fmt.Sprint("chaos-bulk:", index), smallBulkSize; index%largeWriterInterval == 0 {
			writer.valueSize = largeBulkSize
		}
		goroutines.Go(func() { writer.writeValues(ctx, stopContext, loader) })
	}
	s.waitForBulkWrites(writers)
	for _, kind := range []faultKind{keepDown(), pauseProcess(), cutPeersAndClients()} {
		var leader topology.Node
		s.runStep("find a leader", func(ctx context.Context) (err error) {
			leader, err = s.local.Admin.WaitForLeader(ctx, 0)
			return err
		})
		s.holdFault(2.2, kind, s.cluster.GetMachineNodes(leader.Machine)...)
		for shard := range s.cluster.ShardCount {
			s.waitUntilHealthy(shard)
		}
		s.waitForBulkWrites(writers)
	}
	stop()
	defer time.AfterFunc(s.getStepTimeout(), cancel).Stop()
	goroutines.Wait()
	s.checkBulkValues(loader, writers)
}

// waitForBulkWrites fails the script if the payments starve any writer.
func (s *script) waitForBulkWrites(writers []bulkWriter) {
	initialCounts := make([]int64, len(writers))
	for index := range writers {
		initialCounts[index] = writers[index].writeCount.Load()
	}
	s.retryStep("wait for the bulk load", func(context.Context) error {
		for index := range writers {
			if writers[index].writeCount.Load() == initialCounts[index] {
				return errors.New(writers[index].name + " has had no write acknowledged")
			}
		}
		return nil
	})
}

func (s *script) checkBulkValues(loader *client.Client, writers []bulkWriter) {
	var lostKeys []string
	for index := range writers {
		s.retryStep("read a value of the bulk load", func(ctx context.Context) error {
			actual, _, err := loader.Get(ctx, writers[index].key)
			if err == nil && !bytes.Equal(writers[index].value, actual) {
				lostKeys = append(lostKeys, writers[index].key)
			}
			return err
		})
	}
	s.recordExpectation(history.Expectations, len(lostKeys) == 0, "the keys of the bulk load have their last acknowledged values, except %q", lostKeys)
}
