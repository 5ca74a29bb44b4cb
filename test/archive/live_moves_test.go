package archive_test

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/client"
	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/migrate/export"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/ops/backup"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// The moved slots include that of the hash tag of shard 0's stream, and end where they began.
func TestExportsStreamsAndRestoresDuringMoves(t *testing.T) {
	t.Parallel()
	const keyCount, moveCount = 300, 8
	f := startFixture(t, testcluster.Options{ShardCount: 2, ReplicaCount: 1}, "--archive", t.TempDir())
	for index := range keyCount {
		f.executeCommands(fmt.Sprint("SET card:", index, " 100"))
	}
	archiver := f.startArchiver("--base-interval=1s")
	gateway := redis.NewClient(&redis.Options{Addr: fmt.Sprint("127.0.0.1:", f.Topology.GatewayPort), ReadTimeout: -1})
	defer gateway.Close()
	keys, err := gateway.Do(t.Context(), "FEEDS").StringSlice()
	require.NoError(t, err)
	readFirstRecord := func() (any, error) {
		page, err := gateway.Do(t.Context(), "FEEDREAD", keys[0], client.FeedBeginning, 1, "JSON").Slice()
		if err != nil {
			return nil, err
		}
		return page[2], nil
	}
	expected, err := readFirstRecord()
	require.NoError(t, err)

	var hasEnded atomic.Bool
	var readers sync.WaitGroup
	stopReaders := func() { hasEnded.Store(true); readers.Wait() }
	defer stopReaders()
	readers.Go(func() {
		for !hasEnded.Load() {
			if actual, err := readFirstRecord(); !assert.NoError(t, err) || !assert.Equal(t, expected, actual) {
				return
			}
		}
	})
	readers.Go(func() {
		for directory, number := t.TempDir(), 0; !hasEnded.Load(); number++ {
			path := filepath.Join(directory, fmt.Sprint(number, ".csv"))
			output, err := testcluster.RunCommand(t, "export", "--concurrency=1", "--output", path, "--data-dir", string(f.Directory))
			exported, _ := os.ReadFile(path)
			if !assert.NoError(t, err, output) || !assert.Equal(t, keyCount, strings.Count(string(exported), "\ncard:")) {
				return
			}
		}
	})
	for index := range moveCount {
		testcluster.RequireSuccess(t, "shard", "move", "--slots=0-8000", fmt.Sprint("--to=", (index+1)%2), "--data-dir", string(f.Directory))
	}
	stopReaders()

	// The newest bases have slot tables with the even division.
	baseCount := strings.Count(archiver.GetOutput(), "stored a base")
	testcluster.WaitForValue(t, "true", func() string { return fmt.Sprint(strings.Count(archiver.GetOutput(), "stored a base") >= baseCount+4) })
	_, output := f.waitUntilArchived()
	require.Equal(t, 1, strings.Count(output, "restorable from"), output)
	require.NoError(t, archiver.Stop())
	restored := startFixture(t, testcluster.Options{ShardCount: 2, ReplicaCount: 1}, f.archiveFlags...)
	testcluster.RequireSuccess(t, restored.buildArguments("restore", "--time", "latest")...)
	for index := range keyCount {
		require.Equal(t, "100", string(restored.executeCommands(fmt.Sprint("GET card:", index)).Bytes))
	}
}

func TestExportOutlastsTheRetirementOfAShard(t *testing.T) {
	t.Parallel()
	const keyCount = 50
	f := startFixture(t, testcluster.Options{ShardCount: 2, ReplicaCount: 1})
	for index := range keyCount {
		f.executeCommands(fmt.Sprint("SET card:", index, " 100"))
	}
	ctx, admin := testcluster.NewContext(t), adminclient.NewClient(f.Topology)
	// Shard 1 is retired between the copy of shard 0 and its own.
	retireShard := sync.OnceFunc(func() {
		output, err := testcluster.RunCommand(t, "shard", "resize", "1", "--retire-after=0", "--data-dir", string(f.Directory))
		for isRunning := assert.NoError(t, err, output); isRunning && clock.SleepUntilDone(ctx, 50*time.Millisecond); {
			_, err = admin.GetStatus(ctx, f.Topology.GetShardNodes(1)[0])
			isRunning = err == nil
		}
	})
	source := export.NewClusterSource(backup.Options{Client: admin, Logger: slog.New(slog.DiscardHandler), OnShardCopied: retireShard})
	summary, err := export.WriteFile(ctx, export.Options{Source: source, Concurrency: 1}, filepath.Join(t.TempDir(), "keys.csv"))
	require.NoError(t, err)
	require.EqualValues(t, keyCount, summary.KeyCount)
}
