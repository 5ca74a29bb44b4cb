package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/storage"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

// stalledExecutor completes no job, and panics on a log write.
type stalledExecutor struct{ storage.Executor }

func (stalledExecutor) Run(func() error, func(error)) {}

func TestWriteThatWaitsForSegmentIsPending(t *testing.T) {
	m := newMeter()
	store, err := storage.Open(storage.Options{FS: vfs.NewMemory(1), Executor: stalledExecutor{}, WriteObserver: m})
	require.NoError(t, err)
	_, err = store.LoadContents(nil)
	require.NoError(t, err)
	require.Zero(t, m.getMetrics().PendingSyncTime)
	store.AppendWrite(&raft.Write{Entries: []raft.Entry{{Index: 1, Term: 1, Data: make([]byte, 600_000)}}}, func(error) {})
	require.Positive(t, m.getMetrics().PendingSyncTime)
}
