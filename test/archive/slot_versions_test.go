package archive_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/migrate/archive"
	"github.com/bellhaven-pay/leasekv/internal/ops/backup"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/sys/objectstore"
)

func TestReplayStatesTheOwnerAndVersionOfAMovedSlot(t *testing.T) {
	t.Parallel()
	location := t.TempDir()
	f := startFixture(t, testcluster.Options{ShardCount: 2, ReplicaCount: 1}, "--archive", location)
	listBases := func() []string {
		paths, err := filepath.Glob(filepath.Join(location, "base", "*"))
		require.NoError(t, err)
		return paths
	}
	requireClaim := func(timeText string, shard int, version uint64) {
		t.Helper()
		parsed, err := time.Parse(time.RFC3339Nano, timeText)
		require.NoError(t, err)
		target, stored := archive.Time(parsed.UnixMilli()), archive.Archive{Store: objectstore.Directory(location)}
		selection, err := stored.SelectInterval(t.Context(), archive.Interval{First: target, Last: target}, t.TempDir())
		require.NoError(t, err)
		defer selection.Close()
		replayed, err := selection.WriteBackup(t.Context(), t.TempDir(), 1)
		require.NoError(t, err)
		actual := slot.NewClaimedMap(2, replayed.Claims).ListRuns()[0]
		require.Equal(t, []any{shard, version}, []any{actual.Shard, actual.Version})
		index := slices.IndexFunc(replayed.Sources, func(source backup.SlotSource) bool { return source.Slots.Contains(0) })
		require.Equal(t, shard, replayed.Sources[index].Shard)
		require.NotZero(t, replayed.Sources[index].FeedEnd.History)
	}
	moveSlots := func(slots, target string) {
		testcluster.RequireSuccess(t, "shard", "move", "--slots", slots, "--to", target, "--data-dir", string(f.Directory))
	}
	moveSlots("0-99", "1") // The first move has ID 2.
	archiver := f.startArchiver()
	firstTime, _ := f.waitUntilArchived()
	firstBases := listBases()
	moveSlots("0-99", "0")
	secondTime, _ := f.waitUntilArchived()
	require.NoError(t, archiver.Stop())
	for _, path := range listBases() {
		if !slices.Contains(firstBases, path) {
			require.NoError(t, os.Remove(path)) // Only the slots-in then records the second move.
		}
	}
	requireClaim(firstTime, 1, 2)
	requireClaim(secondTime, 0, 3)
}
