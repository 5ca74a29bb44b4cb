package storage

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

func TestLargeSegmentIsReadAcrossLoadBuffers(t *testing.T) {
	node := newNode(t, 1, vfs.OS, t.TempDir())
	require.NoError(t, node.restartIntact())
	// The large batch gets a segment of its own size, between two small segments.
	for _, size := range []int{100, 2*loadBufferSize + 100, 100} {
		require.NoError(t, node.appendEntries(size))
	}
	node.stopNode()
	require.NoError(t, node.restartIntact())
	node.stopNode()
}

func TestLargeSnapshotIsRestoredAcrossLoadBuffers(t *testing.T) {
	node := newNode(t, 1, vfs.OS, t.TempDir())
	require.NoError(t, node.restartIntact())
	write := node.makeWrite(5)
	write.DiscardsLog, write.Snapshot = true, &raft.SnapshotMetadata{Position: raft.Position{Index: 4, Term: 1}}
	writer, err := node.store.CreateSnapshot(*write.Snapshot)
	require.NoError(t, err)
	var expected, actual []byte
	for index, size := range []int{1, transferSize, loadBufferSize + 1, loadBatchSize, loadBufferSize} {
		chunk := bytes.Repeat([]byte{byte(index + 1)}, size)
		expected = append(expected, chunk...)
		require.NoError(t, writer.WriteChunk(chunk))
	}
	require.NoError(t, writer.CommitSnapshot())
	require.NoError(t, node.appendWrite(write))
	node.stopNode()

	store, err := Open(node.options)
	require.NoError(t, err)
	defer store.Close()
	contents, err := store.LoadContents(func(chunks [][]byte) error {
		actual = append(actual, bytes.Join(chunks, nil)...)
		return nil
	})
	require.NoError(t, err)
	require.Equal(t, write.Snapshot.Position, contents.Snapshot.Position)
	require.True(t, bytes.Equal(expected, actual), "the restored chunks differ from the written ones")
}
