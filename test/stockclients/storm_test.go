package stockclients

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/examples/clients"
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

// Every second key has an error reply, which must not reach the other commands of its pipeline.
func TestPendingGoRedisReadsShareSockets(t *testing.T) {
	t.Parallel()
	const maxSocketCount, attemptTimeout = 4, 2 * time.Second
	node, startTime := startMockNode(t, "127.0.0.1"), time.Now()
	var socketCount atomic.Int64
	delayFirstReplies := sync.OnceFunc(func() { time.Sleep(300 * time.Millisecond) })
	node.setScript(func(command []string) string {
		switch command[0] {
		case "READONLY":
			socketCount.Add(1)
		case "GET":
			if delayFirstReplies(); strings.HasPrefix(command[1], "invalid") {
				return "-ERR " + command[1] + "\r\n"
			}
		}
		return replyAsLeader
	})
	s := clients.NewGoRedisStore([]string{node.address})
	defer s.Close()
	var reads sync.WaitGroup
	for index := range 100 {
		reads.Go(func() {
			actual, err := s.Get(testcluster.NewContext(t), fmt.Sprint(index))
			assert.NoError(t, err)
			assert.Equal(t, fmt.Sprint(index), actual)
		})
		reads.Go(func() {
			_, err := s.Get(testcluster.NewContext(t), fmt.Sprint("invalid", index))
			assert.EqualError(t, err, fmt.Sprint("ERR invalid", index))
		})
	}
	reads.Wait()
	// On a slow host, the store can replace its sockets after each attemptTimeout.
	require.LessOrEqual(t, socketCount.Load(), maxSocketCount*int64(1+time.Since(startTime)/attemptTimeout))
}
