package storage

import (
	"bytes"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

// startLargeBatch begins a write that is too large for the event loop, and then clears the caller's entries.
// The channel receives its result.
func startLargeBatch(node *testNode) <-chan error {
	write := node.makeWrite(node.acknowledged.getLastIndex()+1, maxInlineBatchSize/2, 1, maxInlineBatchSize/2)
	node.attempted = applyWrite(node.acknowledged, write)
	result := make(chan error, 1)
	node.store.AppendWrite(write, func(err error) { result <- err })
	clear(write.Entries)
	return result
}

func startNodeWithEntries(t *testing.T) *testNode {
	node := newMemoryNode(t, 1)
	require.NoError(t, node.restartIntact())
	require.NoError(t, node.appendEntries(100))
	return node
}

func TestLargeBatchIsNotCopiedOnTheLoop(t *testing.T) {
	node := startNodeWithEntries(t)
	startLargeBatch(node)
	require.Less(t, cap(node.store.log.payload)+cap(node.store.log.blocks), maxInlineBatchSize/2)
}

func TestLargeBatchIsAtomicAtEveryStep(t *testing.T) {
	for stepCount, isDone := 0, false; !isDone; stepCount++ {
		node := startNodeWithEntries(t)
		result := startLargeBatch(node)
		for range stepCount {
			node.executor.runStep()
		}
		if isDone = len(result) > 0; isDone {
			require.NoError(t, <-result)
			node.acknowledged = node.attempted
		}
		node.memory.Crash()
		require.NoError(t, node.restartIntact())
	}
}

// TestLargeBatchReportsABackgroundError fails the log while the batch is being encoded. No segment
// has space for the batch, and a failed log prepares none.
func TestLargeBatchReportsABackgroundError(t *testing.T) {
	node, expected := startNodeWithEntries(t), errors.New("background job failed")
	result := startLargeBatch(node)
	node.store.log.err = expected
	node.executor.runUntilIdle()
	require.Len(t, result, 1)
	require.ErrorIs(t, <-result, expected)
}

func TestFramingOverwritesAReusedBuffer(t *testing.T) {
	for _, size := range []int{1, sectorPayloadSize, sectorPayloadSize + 1, 8 * sectorPayloadSize, 3 * vfs.BlockSize} {
		payload, expected := bytes.Repeat([]byte{1}, size), make([]byte, getFramedSize(size))
		actual := bytes.Repeat([]byte{0xff}, len(expected))
		framePayload(expected, payload, 1, 1, firstBatchOffset)
		framePayload(actual, payload, 1, 1, firstBatchOffset)
		require.Equal(t, expected, actual, "payload of %d bytes", size)
	}
}
