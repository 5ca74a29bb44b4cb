package stockclients

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
)

func TestDebitsOfAStalledShardWaitInTheStore(t *testing.T) {
	const maxStalledDebitCount = 4
	runWithEachLibrary(t, func(t *testing.T, openStore storeOpener) {
		nodes := startMockCluster(t, 2) // The key "b" belongs to the first shard, and "a" to the second.
		s := openStore(nodes[0])
		var requestIDs sync.Map
		var requestIDCount atomic.Int64
		nodes[0].setDebitScript(func(command []string) string {
			if _, isKnown := requestIDs.LoadOrStore(command[3], true); !isKnown {
				requestIDCount.Add(1)
			}
			return "-UNCERTAIN no commit\r\n"
		})
		var debits sync.WaitGroup
		startDebit := func(requestID string) {
			debits.Go(func() {
				_, err := s.Debit(testcluster.NewContext(t), "b", 1, requestID)
				assert.NoError(t, err)
			})
		}
		waitForRequestIDs := func(expected int64) {
			assert.Eventually(t, func() bool { return requestIDCount.Load() >= expected }, testcluster.Timeout, 10*time.Millisecond)
		}
		startDebit("first")
		waitForRequestIDs(1)
		time.Sleep(300 * time.Millisecond)
		for index := range 100 {
			startDebit(fmt.Sprint(index))
		}
		waitForRequestIDs(maxStalledDebitCount)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := s.Debit(ctx, "b", 1, "expiring")
		assert.ErrorContains(t, err, "outcome unknown")
		_, err = s.Debit(testcluster.NewContext(t), "a", 1, "other shard")
		assert.NoError(t, err)
		assert.Equal(t, int64(maxStalledDebitCount), requestIDCount.Load())
		nodes[0].setResult(replyAsLeader)
		debits.Wait()
	})
}
