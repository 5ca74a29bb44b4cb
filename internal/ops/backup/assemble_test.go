package backup

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func countOpenFiles(t *testing.T, directory string) (fileCount int) {
	paths, err := filepath.Glob("/proc/self/fd/*")
	require.NoError(t, err)
	for _, path := range paths {
		if target, _ := os.Readlink(path); strings.HasPrefix(target, directory) {
			fileCount++
		}
	}
	return fileCount
}

func TestAssembledBackupNeedsNoDescriptorForEachShard(t *testing.T) {
	const shardCount, concurrency = 1024, 4
	directory, manifest := t.TempDir(), &Manifest{Shards: make([]ShardSummary, shardCount)}
	assembled, err := AssembleBackup(t.Context(), directory, manifest, concurrency, func(_ context.Context, shard int, state *kv.State) error {
		state.AdvanceTime(raft.LogTime(time.Duration(shard) * time.Second))
		return nil
	})
	require.NoError(t, err)
	for shard, expected := range manifest.Shards {
		slots := assembled.slotMap.GetSlots(shard)
		require.NoError(t, assembled.readSlots(t.Context(), slots, func(input io.Reader) error {
			actual, err := summarizeShard(t.Context(), input, slots)
			require.Equal(t, expected, actual)
			return err
		}))
	}
	require.NoError(t, assembled.mergeSlots(t.Context(), slot.NewFullSet(), func(*kv.State, raft.LogTime) error {
		require.LessOrEqual(t, countOpenFiles(t, directory), concurrency)
		return nil
	}))
	assembled.Close()
	require.Zero(t, countOpenFiles(t, directory))
}
