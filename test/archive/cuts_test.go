package archive_test

import (
	"context"
	"encoding/csv"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/client"
	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/migrate/export"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/ops/backup"
)

var cutCount = flag.Int("cut-count", 8, "number of exports under load that must each be a cut")

const (
	chainCount, chainLength = 8, 12
	// movedSlots belong to shard 0 at first.
	movedSlots = "0-4000"
)

// chainLoad has writers that each take 1 from the keys of their chain in turn, and begin a payment after the reply to the previous one.
// So in every state that has existed, the amounts taken from a chain decrease along it, by at most 1 in all. Odd chains place holds.
type chainLoad struct {
	*fixture
	// paymentCounts holds the acknowledged payments of each chain.
	paymentCounts [chainCount]atomic.Int64
	isStopped     atomic.Bool
	goroutines    sync.WaitGroup
}

func formatChainKey(chain, index int) string { return fmt.Sprint("chain:", chain, ":", index) }

func startChainLoad(t *testing.T, options testcluster.Options, archiveFlags ...string) *chainLoad {
	l := &chainLoad{fixture: startFixture(t, options, archiveFlags...)}
	t.Cleanup(l.stopLoad)
	for chain := range chainCount {
		for index := range chainLength {
			l.executeCommands(fmt.Sprint("SET ", formatChainKey(chain, index), " ", initialBalance))
		}
		l.goroutines.Go(func() { l.sendPayments(chain) })
	}
	return l
}

func (l *chainLoad) stopLoad() {
	l.isStopped.Store(true)
	l.goroutines.Wait()
}

func (l *chainLoad) sendPayments(chain int) {
	for count := &l.paymentCounts[chain]; !l.isStopped.Load(); time.Sleep(time.Millisecond) {
		number := int(count.Load())
		arguments := []string{"DEBIT", formatChainKey(chain, number%chainLength), "1", strconv.Itoa(number)}
		if chain%2 == 1 {
			arguments = []string{"AUTHORIZE", "1", arguments[1], "1", arguments[3], "HOLD", "3600"}
		}
		if _, err := l.store.Execute(context.Background(), arguments...); err == nil { // The request ID makes a repeat safe.
			count.Add(1)
		}
	}
}

func (l *chainLoad) countPayments() (counts [chainCount]int64) {
	for chain := range counts {
		counts[chain] = l.paymentCounts[chain].Load()
	}
	return counts
}

func (l *chainLoad) moveSlots(target int) {
	output, err := testcluster.RunCommand(l.t, "shard", "move", "--slots="+movedSlots, fmt.Sprint("--to=", target), "--data-dir", string(l.Directory))
	assert.NoError(l.t, err, output)
}

// startMoves passes movedSlots around the shards until stopLoad, and returns the number of moves so far.
func (l *chainLoad) startMoves() (moveCount *atomic.Int64) {
	moveCount = new(atomic.Int64)
	l.goroutines.Go(func() {
		for ; !l.isStopped.Load() && !l.t.Failed(); moveCount.Add(1) {
			l.moveSlots(int(moveCount.Load()+1) % l.Topology.ShardCount)
		}
	})
	return moveCount
}

func readRows(t *testing.T, path string) [][]string {
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	rows, err := csv.NewReader(file).ReadAll()
	require.NoError(t, err)
	return rows[1:]
}

// checkExport returns an error unless the export at path is a state that has existed, with at least minCounts payments.
func checkExport(t *testing.T, path string, minCounts [chainCount]int64) error {
	taken, held := map[string]int64{}, map[string]int64{}
	rows := readRows(t, path)
	for _, row := range rows {
		available, _ := strconv.ParseInt(row[1], 10, 64)
		taken[row[0]] = initialBalance - available
		held[row[0]], _ = strconv.ParseInt(row[4], 10, 64)
	}
	if len(rows) != chainCount*chainLength || len(taken) != len(rows) {
		return fmt.Errorf("the export has %d rows for %d keys, expected %d", len(rows), len(taken), chainCount*chainLength)
	}
	for _, row := range readRows(t, export.GetHoldPath(path)) {
		amount, _ := strconv.ParseInt(row[4], 10, 64)
		held[row[2]] -= amount
	}
	for key, difference := range held {
		if difference != 0 {
			return fmt.Errorf("the held amount of %s differs from its holds by %d", key, difference)
		}
	}
	return checkChains(taken, minCounts)
}

func checkChains(taken map[string]int64, minCounts [chainCount]int64) error {
	for chain := range chainCount {
		var amounts []int64
		var total int64
		for index := range chainLength {
			amounts = append(amounts, taken[formatChainKey(chain, index)])
			total += amounts[index]
		}
		for index, actual := range amounts {
			if expected := (total + chainLength - 1 - int64(index)) / chainLength; actual != expected || total < minCounts[chain] {
				return fmt.Errorf("the amounts %v of chain %d have never existed after its first %d payments", amounts, chain, minCounts[chain])
			}
		}
	}
	return nil
}

// checkLiveExport copies one shard at a time. onShardCopied may be nil.
func (l *chainLoad) checkLiveExport(onShardCopied func()) error {
	path, minCounts := filepath.Join(l.t.TempDir(), "keys.csv"), l.countPayments()
	options := backup.Options{Client: adminclient.NewClient(l.Topology), Logger: slog.New(slog.DiscardHandler), Concurrency: 1, OnShardCopied: onShardCopied}
	_, err := export.WriteFile(testcluster.NewContext(l.t), export.Options{Source: export.NewClusterSource(options), Concurrency: 1}, path)
	require.NoError(l.t, err)
	return checkExport(l.t, path, minCounts)
}

// checkExportAcrossMove moves slots from shard 0 to shard 1 after the copies of both, and before that of shard 2.
func (l *chainLoad) checkExportAcrossMove() error {
	copyCount := 0
	defer l.moveSlots(0)
	return l.checkLiveExport(func() {
		if copyCount++; copyCount == 2 {
			l.moveSlots(1)
			l.waitForRounds()
		}
	})
}

// waitForRounds returns once every key has had further payments.
func (l *chainLoad) waitForRounds() {
	for chain, count := range l.countPayments() {
		testcluster.WaitForValue(l.t, "true", func() string { return fmt.Sprint(l.paymentCounts[chain].Load() > count+2*chainLength) })
	}
}

func TestEveryLiveExportIsACut(t *testing.T) {
	t.Parallel()
	l := startChainLoad(t, testcluster.Options{ShardCount: 3})
	require.NoError(t, l.checkExportAcrossMove())
	moveCount, exportCount := l.startMoves(), 0
	for ; exportCount < *cutCount || moveCount.Load() < 2 && !t.Failed(); exportCount++ {
		require.NoError(t, l.checkLiveExport(nil), "export %d", exportCount)
	}
	l.stopLoad()
	t.Logf("%d exports during %d moves, and %v payments", exportCount, moveCount.Load(), l.countPayments())
}

func TestExportIsACutAcrossAFailover(t *testing.T) {
	t.Parallel()
	l := startChainLoad(t, testcluster.Options{ShardCount: 2})
	require.NoError(t, l.checkLiveExport(sync.OnceFunc(func() {
		link := adminclient.NewClient(l.Topology).ConnectShard(t.Context(), 0)
		testcluster.WaitUntil(t, func() error { _, err := link.ReadReport(); return err })
		_, leader := link.GetLastReport()
		assert.NoError(t, l.Faults.KillAndHold(t.Context(), []topology.Node{leader}))
		l.waitForRounds()
	})))
}

// requireRestoredCut repeats the last payment of each chain in minCounts, whose request ID must have been restored too.
func requireRestoredCut(t *testing.T, shardCount int, minCounts [chainCount]int64, sourceFlags ...string) {
	restored := startFixture(t, testcluster.Options{ShardCount: shardCount, ReplicaCount: 1}, sourceFlags...)
	testcluster.RequireSuccess(t, restored.buildArguments("restore")...)
	for chain := 0; chain < chainCount; chain += 2 {
		number := int(minCounts[chain] - 1)
		restored.executeCommands(fmt.Sprint("DEBIT ", formatChainKey(chain, number%chainLength), " 1 ", number))
	}
	path := filepath.Join(t.TempDir(), "keys.csv")
	testcluster.RequireSuccess(t, "export", "--output", path, "--data-dir", string(restored.Directory))
	require.NoError(t, checkExport(t, path, minCounts))
}

func TestBackupIsACut(t *testing.T) {
	t.Parallel()
	l := startChainLoad(t, testcluster.Options{ShardCount: 3, ReplicaCount: 1})
	for _, movesSlots := range []bool{false, true} {
		l.waitForRounds()
		directory, minCounts, copyCount := t.TempDir(), l.countPayments(), 0
		options := backup.Options{Client: adminclient.NewClient(l.Topology), Logger: slog.New(slog.DiscardHandler), Concurrency: 1, OnShardCopied: func() {
			if copyCount++; copyCount == 2 && movesSlots {
				l.moveSlots(1)
			}
			l.waitForRounds()
		}}
		manifest, err := backup.CreateBackup(testcluster.NewContext(t), options, directory)
		require.NoError(t, err)
		require.WithinDuration(t, time.Now(), manifest.CutTimestamp.GetTime(), time.Minute)
		requireRestoredCut(t, 3, minCounts, "--input", directory)
	}
}

func TestArchiveHasACutAtEveryTime(t *testing.T) {
	t.Parallel()
	l := startChainLoad(t, testcluster.Options{ShardCount: 3, ReplicaCount: 1}, "--archive", t.TempDir())
	l.startArchiver()
	l.waitUntilArchived()
	moveCount := l.startMoves()
	var times []string
	var minCounts [][chainCount]int64
	for ; len(times) < *cutCount || moveCount.Load() < 2 && !t.Failed(); time.Sleep(137 * time.Millisecond) {
		minCounts, times = append(minCounts, l.countPayments()), append(times, time.Now().Format(time.RFC3339Nano))
	}
	l.stopLoad()
	l.waitUntilArchived()
	for index, text := range times {
		path := filepath.Join(t.TempDir(), "keys.csv")
		testcluster.RequireSuccess(t, append([]string{"export", "--output", path, "--time", text}, l.archiveFlags...)...)
		require.NoError(t, checkExport(t, path, minCounts[index]), text)
	}
	requireRestoredCut(t, 2, minCounts[len(times)/2], append([]string{"--time", times[len(times)/2]}, l.archiveFlags...)...)
}

// A consumer that applies the records up to each resolved timestamp sees only states that have existed.
func TestResolvedTimestampsOfTheFeedAreCuts(t *testing.T) {
	t.Parallel()
	l := startChainLoad(t, testcluster.Options{ShardCount: 3, ReplicaCount: 1})
	moveCount := l.startMoves()
	var pending []client.FeedRecord
	var resolved int64
	taken, cutsSeen, idleTime := map[string]int64{}, 0, time.Time{}
	for batch, err := range l.store.FollowFeed(testcluster.NewContext(t), nil) {
		require.NoError(t, err)
		for _, entry := range batch.Entries {
			record, err := entry.DecodeRecord()
			require.NoError(t, err)
			require.Greater(t, record.Timestamp, resolved, "record %s follows a resolved timestamp that covers it", entry.ID)
			pending = append(pending, record)
		}
		require.GreaterOrEqual(t, batch.ResolvedTimestamp, resolved)
		if resolved = batch.ResolvedTimestamp; resolved > 0 {
			pending, cutsSeen = applyRecords(taken, pending, resolved), cutsSeen+1
			require.NoError(t, checkChains(taken, [chainCount]int64{}))
		}
		if idleTime.IsZero() && cutsSeen >= *cutCount && moveCount.Load() >= 2 {
			l.stopLoad()
			idleTime = time.Now().Add(2 * time.Millisecond)
		}
		if !idleTime.IsZero() && resolved > idleTime.UnixMicro() {
			break
		}
	}
	require.NoError(t, checkChains(taken, l.countPayments()))
}

// applyRecords returns the records after cut.
func applyRecords(taken map[string]int64, records []client.FeedRecord, cut int64) (later []client.FeedRecord) {
	for _, record := range records {
		if record.Timestamp > cut {
			later = append(later, record)
			continue
		}
		for _, effect := range record.Effects {
			if effect.Balance != nil {
				taken[effect.Key] = initialBalance - effect.Balance.Available
			}
		}
	}
	return later
}
