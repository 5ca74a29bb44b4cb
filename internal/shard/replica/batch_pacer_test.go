package replica

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

// testWriter counts its completed writes. If isSequential, each completion starts the next write.
type testWriter struct {
	*testNode
	isSequential   bool
	idleCount      int
	completedCount int
}

func (w *testWriter) CompleteWrite(_ *kv.Result, err error) {
	require.NoError(w.t, err)
	if w.completedCount++; w.isSequential {
		w.idleCount++
	}
}

// runWrites runs the shard for duration, and returns the number of new entries. Without isSequential, a write
// arrives every 2 ms on average. getSyncTime gives the duration of the next syncs.
func (w *testWriter) runWrites(duration time.Duration, getSyncTime func(entryCount int) time.Duration) (entryCount int) {
	random, firstIndex := rand.New(rand.NewPCG(1, 1)), w.core.GetStatus().LastIndex
	command := kv.AppendCommand(nil, &kv.Command{Op: kv.OpSet, Keys: [][]byte{{'k'}}, Values: [][]byte{{'v'}}})
	for range duration / time.Millisecond {
		if !w.isSequential {
			w.idleCount = random.IntN(2)
		}
		for ; w.idleCount > 0; w.idleCount-- {
			require.NoError(w.t, w.ProposeCommand(command, w))
			w.Process()
		}
		entryCount = int(w.core.GetStatus().LastIndex - firstIndex)
		for _, n := range w.shard {
			n.jobDuration = getSyncTime(entryCount)
		}
		runShard(w.shard, time.Millisecond)
	}
	return entryCount
}

func startTestWriter(t *testing.T, sequentialCount int) *testWriter {
	shard := startTestNodes(t, 3)
	runShard(shard, 2*time.Second)
	return &testWriter{testNode: shard[0], isSequential: sequentialCount > 0, idleCount: sequentialCount}
}

// getQueuedSyncTime models a disk that is idle for one entry in 16.
func getQueuedSyncTime(entryCount int) time.Duration {
	if entryCount%16 == 1 {
		return time.Millisecond
	}
	return 20 * time.Millisecond
}

func getConstantSyncTime(int) time.Duration { return 20 * time.Millisecond }

func TestSequentialWritersGainFromEachFurtherWriter(t *testing.T) {
	for _, getSyncTime := range []func(int) time.Duration{getQueuedSyncTime, getConstantSyncTime} {
		previousCount := 0
		for _, writerCount := range []int{1, 2, 3, 4, 16, 64} {
			w := startTestWriter(t, writerCount)
			w.runWrites(3*time.Second, getSyncTime)
			require.Greater(t, w.completedCount, previousCount, "writes of %d writers", writerCount)
			previousCount = w.completedCount
		}
	}
}

func TestOnlyQueueingSpacesEntries(t *testing.T) {
	const duration = 4 * time.Second
	constantCount := startTestWriter(t, 0).runWrites(duration, getConstantSyncTime)
	require.Greater(t, constantCount, int(duration/(25*time.Millisecond)), "each commit starts the next entry")
	w := startTestWriter(t, 0)
	require.Less(t, w.runWrites(duration, getQueuedSyncTime), constantCount*3/4)
	require.Greater(t, w.runWrites(duration, func(int) time.Duration { return time.Millisecond }), constantCount, "the interval ends with the queueing")
}

func TestLoneWriterStopsWaitingForFormerWriters(t *testing.T) {
	w := startTestWriter(t, 0)
	w.runWrites(2*time.Second, getQueuedSyncTime)
	runShard(w.shard, 100*time.Millisecond)
	w.isSequential, w.idleCount = true, 1
	w.runWrites(2*writerCountPeriod, getQueuedSyncTime)
	require.Greater(t, w.runWrites(time.Second, getQueuedSyncTime), int(time.Second/(26*time.Millisecond)))
}

func TestOnlyIndependentWritersNeedNoWakeUp(t *testing.T) {
	for sequentialCount, expected := range map[int]bool{0: true, 1: false, 4: false} {
		w, hasDelay := startTestWriter(t, sequentialCount), false
		w.runWrites(2*time.Second, func(entryCount int) time.Duration {
			hasDelay = hasDelay || w.GetBatchDelay() > 0
			return getQueuedSyncTime(entryCount)
		})
		require.Equal(t, expected, hasDelay, "%d sequential writers", sequentialCount)
	}
}
