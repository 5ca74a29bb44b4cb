package export

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/migrate/csvfile"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

func TestExportIsRepeatableAfterAKillBetweenItsRenames(t *testing.T) {
	path := filepath.Join(t.TempDir(), "keys.csv")
	options := Options{Concurrency: 1, Source: Source{
		clusterID: "test", countShards: func(context.Context) int { return 1 },
		writeShard: func(context.Context, int, string, *rowWriter) error { return nil },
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

func TestResumedExportRepeatsAPartWithoutSlotRuns(t *testing.T) {
	path := filepath.Join(t.TempDir(), "keys.csv")
	writeKey := func(rows *rowWriter) error { return rows.writeKey(&kv.Record{Key: []byte("a"), Value: []byte("text")}) }
	earlier := exporter{directory: path + ".partial", Options: Options{Source: Source{
		clusterID: "test", writeShard: func(_ context.Context, _ int, _ string, rows *rowWriter) error { return writeKey(rows) },
	}}}
	require.NoError(t, os.Mkdir(earlier.directory, 0o700))
	_, err := earlier.exportShard(t.Context(), 1, false)
	require.NoError(t, err)

	// All slots have since moved to shard 0.
	summary, err := WriteFile(t.Context(), Options{Concurrency: 1, Resumes: true, Source: Source{
		clusterID: "test", isLive: true, countShards: func(context.Context) int { return 2 },
		writeShard: func(_ context.Context, shard int, _ string, rows *rowWriter) error {
			if shard == 1 {
				return nil
			}
			rows.part.SlotRuns = []kv.SlotRun{{Range: slot.NewFullSet()[0], State: kv.SlotServed, Version: 2}}
			return writeKey(rows)
		},
	}}, path)
	require.NoError(t, err)
	require.EqualValues(t, 1, summary.KeyCount)
}
