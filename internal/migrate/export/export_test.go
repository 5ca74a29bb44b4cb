package export

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/migrate/csvfile"
	"github.com/bellhaven-pay/leasekv/internal/ops/backup"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func TestExportIsRepeatableAfterAKillBetweenItsRenames(t *testing.T) {
	path := filepath.Join(t.TempDir(), "keys.csv")
	options := Options{Concurrency: 1, Source: func(_ context.Context, _ string, _ int, consume func(clusterState) error) error {
		return consume(clusterState{})
	}}
	require.NoError(t, os.WriteFile(GetHoldPath(path), []byte("earlier"), 0o600))
	_, err := WriteFile(t.Context(), options, path)
	require.ErrorContains(t, err, "already exists", "no export has written this file")

	require.NoError(t, os.MkdirAll(path+".partial", 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(path+".partial", "joined.csv"), []byte(csvfile.ExportHeader), 0o600))
	_, err = WriteFile(t.Context(), options, path)
	require.NoError(t, err)
	actual, err := os.ReadFile(GetHoldPath(path))
	require.NoError(t, err)
	require.Equal(t, csvfile.HoldHeader, string(actual))
	require.NoDirExists(t, path+".partial")
}

// newCardSource returns cardCount cards. Every third has a hold of 30, which it shares with the key of its company.
func newCardSource(t testing.TB, cardCount int) Source {
	state := kv.NewState()
	t.Cleanup(state.Close)
	applyCommand := func(command kv.Command) {
		require.NoError(t, state.ApplyCommand(kv.AppendCommand(nil, &command), new(kv.Result)))
	}
	for index := range cardCount {
		keys := [][]byte{fmt.Appendf(nil, "{%d}card", index), fmt.Appendf(nil, "{%d}the-company-of-that-card", index)}
		for _, key := range keys {
			applyCommand(kv.Command{Op: kv.OpSet, Keys: [][]byte{key}, Values: [][]byte{[]byte("100")}})
		}
		if index%3 == 0 {
			applyCommand(kv.Command{
				Op: kv.OpAuthorize, Keys: keys, KeyOptions: make([]kv.KeyOption, 2), Amount: 30, RequestID: []byte("swipe"), Retention: time.Hour, TTL: time.Hour,
			})
		}
	}
	part := snapshotPart{
		slots: slot.NewFullSet(),
		visitChunks: func(ctx context.Context, visit func([]byte) error) error {
			return backup.VisitStateChunks(ctx, state, visit)
		},
		findLogStartTime: func(raft.LogTime) time.Time { return time.Now() },
	}
	return func(_ context.Context, _ string, _ int, consume func(clusterState) error) error {
		return consume(clusterState{parts: []snapshotPart{part}})
	}
}

// A hold counts only if its key's row has been formatted, which happens in another goroutine.
func TestHoldsFindTheirKeysInOtherChunks(t *testing.T) {
	const cardCount, holdCount = 30_000, 10_000
	path := filepath.Join(t.TempDir(), "keys.csv")
	summary, err := WriteFile(t.Context(), Options{Source: newCardSource(t, cardCount), Concurrency: 1}, path)
	require.NoError(t, err)
	require.Equal(t, Summary{KeyCount: 2 * cardCount, HoldCount: holdCount}, summary)
	keys, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, 1+2*cardCount, strings.Count(string(keys), "\n"))
	require.Equal(t, 2*holdCount, strings.Count(string(keys), ",70,100,0,30,"))
	holds, err := os.ReadFile(GetHoldPath(path))
	require.NoError(t, err)
	require.Equal(t, 2*holdCount, strings.Count(string(holds), ",amount,30,0,"))
}

func BenchmarkExportOfAMillionKeys(b *testing.B) {
	source := newCardSource(b, 500_000)
	for b.Loop() {
		_, err := WriteFile(b.Context(), Options{Source: source, Concurrency: 1}, filepath.Join(b.TempDir(), "keys.csv"))
		require.NoError(b, err)
	}
}
