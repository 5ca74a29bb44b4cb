package archive_test

import (
	"context"
	"encoding/csv"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/client"
	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
)

const cardCount = 12

// countOrderedDebits reads the whole feed, and requires that each key's request IDs count up from 0.
func (f *fixture) countOrderedDebits() (debitCount int) {
	ctx, startTime := testcluster.NewContext(f.t), time.Now()
	feedCount, err := f.store.CountFeeds(ctx)
	require.NoError(f.t, err)
	counts, completeShards := map[string]int{}, map[int]bool{}
	for batch, err := range f.store.FollowFeed(ctx, nil) {
		require.NoError(f.t, err)
		for _, entry := range batch.Entries {
			if record, _ := entry.DecodeRecord(); record.Command == "debit" {
				require.Equal(f.t, strconv.Itoa(counts[record.Key]), record.RequestID, record.Key)
				counts[record.Key]++
				debitCount++
			}
		}
		if batch.CompleteTime.After(startTime) {
			completeShards[batch.Shard] = true
		}
		if len(completeShards) == feedCount {
			break
		}
	}
	return debitCount
}

// readStreams is the consumer of the guide. It returns the number of debits, once it reaches the end after stop has ended.
func readStreams(t *testing.T, store redis.UniversalClient, stop context.Context) (debitCount int) {
	defer store.Close()
	for cursors, isAtEnd := []string(nil), false; !isAtEnd; time.Sleep(50 * time.Millisecond) {
		isAtEnd = stop.Err() != nil
		keys, err := store.Do(t.Context(), "FEEDS").StringSlice()
		for shard := 0; shard < len(keys) && (err == nil || err == redis.Nil); shard++ { //nolint:errorlint // The library does not wrap it.
			if shard == len(cursors) {
				cursors = append(cursors, client.FeedBeginning)
			}
			var streams []redis.XStream
			streams, err = store.XRead(t.Context(), &redis.XReadArgs{Streams: []string{keys[shard], cursors[shard]}, Block: -1}).Result()
			// A node can learn of a new shard later than the one that answered FEEDS. The stream must be readable before the test ends.
			if cursors[shard] == client.FeedBeginning && stop.Err() == nil && redis.HasErrorPrefix(err, "NOFEED") {
				err = nil
			}
			for _, stream := range streams {
				for _, message := range stream.Messages {
					if cursors[shard], isAtEnd = message.ID, false; message.Values["command"] == "debit" {
						debitCount++
					}
				}
			}
		}
		if err != nil && !assert.ErrorIs(t, err, redis.Nil) {
			break
		}
	}
	return debitCount
}

// requireExport requires each card once, with the debits that were acknowledged before startTime and none that was sent after endTime.
func requireExport(t *testing.T, histories []debitHistory, path string, startTime, endTime time.Time) {
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	rows, err := csv.NewReader(strings.NewReader(string(data))).ReadAll()
	require.NoError(t, err)
	require.Len(t, rows, 1+cardCount)
	for _, row := range rows[1:] {
		index, _ := strconv.Atoi(strings.TrimPrefix(row[0], "card:"))
		balance, _ := strconv.Atoi(row[1])
		minCount, _ := slices.BinarySearchFunc(histories[index], startTime.Add(-time.Millisecond), time.Time.Compare)
		maxCount, _ := slices.BinarySearchFunc(histories[index], endTime.Add(time.Millisecond), time.Time.Compare)
		require.GreaterOrEqual(t, initialBalance-balance, minCount, "%s at %v", row[0], startTime)
		require.LessOrEqual(t, initialBalance-balance, maxCount+1, "%s at %v", row[0], endTime)
	}
}

func TestFeedAndArchiveFollowResizes(t *testing.T) {
	t.Parallel()
	location, exportDirectory := t.TempDir(), t.TempDir()
	f := startFixture(t, testcluster.Options{ShardCount: 2}, "--archive", location)
	runCommand := func(arguments ...string) {
		testcluster.RequireSuccess(t, append(arguments, "--data-dir", string(f.Directory))...)
	}
	for index := range cardCount {
		f.executeCommands(fmt.Sprint("SET card:", index, " ", initialBalance+60), fmt.Sprint("AUTHORIZE 1 card:", index, " 60 order HOLD 3600"))
	}
	archiver := f.startArchiver()
	startTime := time.Now()
	writeContext, stopWriters := context.WithCancel(t.Context())
	readContext, stopReaders := context.WithCancel(t.Context())
	var writers, readers sync.WaitGroup
	defer readers.Wait()
	defer stopReaders()
	defer stopWriters()
	histories := make([]debitHistory, cardCount)
	for index := range histories {
		writers.Go(func() {
			for ; writeContext.Err() == nil; time.Sleep(20 * time.Millisecond) {
				if _, err := f.store.DebitWithID(t.Context(), fmt.Sprint("card:", index), 1, strconv.Itoa(len(histories[index]))); err == nil {
					histories[index] = append(histories[index], time.Now())
				}
			}
		})
	}
	var gatewayCount int
	readers.Go(func() {
		gatewayCount = readStreams(t, redis.NewClient(&redis.Options{Addr: fmt.Sprint("127.0.0.1:", f.Topology.GatewayPort)}), readContext)
	})

	runCommand("shard", "resize", "3")
	// The archiver must find the next moves afterwards, and the last one leaves shard 2 without slots.
	archiver.Kill()
	runCommand("shard", "move", "--slots=0-16383", "--to=2")
	runCommand("shard", "resize", "2")
	require.Positive(t, f.countOrderedDebits())
	archiver = f.startArchiver()
	exportStartTime := time.Now()
	runCommand("export", "--output", filepath.Join(exportDirectory, "live.csv"))
	exportEndTime := time.Now()
	nodes := redis.NewClusterClient(&redis.ClusterOptions{Addrs: f.GetAddresses()})
	defer nodes.Close()
	keys, err := nodes.Do(t.Context(), "FEEDS").StringSlice()
	require.NoError(t, err)
	streams, err := nodes.XRead(t.Context(), &redis.XReadArgs{Streams: []string{keys[2], "0"}, Count: 1, Block: -1}).Result()
	require.NoError(t, err)
	require.Equal(t, "slots-in", streams[0].Messages[0].Values["command"])
	runCommand("shard", "resize", "2", "--retire-after=0")
	runCommand("shard", "move", "--slots=0-8000", "--to=2")
	stopWriters()
	writers.Wait()
	stopReaders()
	readers.Wait()
	require.Contains(t, testcluster.RequireFailure(t, "feed", "--from=beginning", "--exit-at-end", "--data-dir", string(f.Directory)), "the shard was retired")
	require.Equal(t, len(slices.Concat(histories...)), gatewayCount)

	endTime := time.Now()
	_, output := f.waitUntilArchived()
	require.Equal(t, 1, strings.Count(output, "restorable from"), output+archiver.GetOutput())
	requireExport(t, histories, filepath.Join(exportDirectory, "live.csv"), exportStartTime, exportEndTime)
	for target := startTime; target.Before(endTime); target = target.Add(endTime.Sub(startTime) / 20) {
		path := filepath.Join(exportDirectory, fmt.Sprint(target.UnixMilli(), ".csv"))
		testcluster.RequireSuccess(t, "export", "--archive", location, "--time", target.Format(time.RFC3339Nano), "--output", path)
		requireExport(t, histories, path, target, target)
	}
	counts := map[string]int{}
	changes, err := exec.Command(testcluster.GetBinary(t), "archive", "feed", "--archive", location, "--from", startTime.Add(-time.Millisecond).Format(time.RFC3339Nano)).Output()
	require.NoError(t, err)
	for line := range strings.Lines(string(changes)) {
		if record, _ := (client.FeedEntry{Data: []byte(line)}).DecodeRecord(); record.Command == "debit" {
			require.Equal(t, strconv.Itoa(counts[record.Key]), record.RequestID, record.Key)
			counts[record.Key]++
		}
	}

	// With only the first bases, the restore replays every move.
	paths, _ := filepath.Glob(filepath.Join(location, "base", "*"))
	for _, path := range paths {
		if strings.Split(filepath.Base(path), "-")[1] > fmt.Sprint(startTime.UnixMilli()) {
			require.NoError(t, os.Remove(path))
		}
	}
	archiver.Kill()
	restored := startFixture(t, testcluster.Options{ShardCount: 2, ReplicaCount: 1}, "--archive", location)
	testcluster.RequireSuccess(t, restored.buildArguments("restore", "--time", "latest")...)
	for index, history := range histories {
		key := fmt.Sprint("card:", index)
		require.Equal(t, len(history), counts[key])
		actual := restored.executeCommands("DEBIT "+key+" 1 0", fmt.Sprint("DEBIT ", key, " 1 ", len(history)/2), "CAPTURE "+key+" order 50 c", "GET "+key)
		require.Equal(t, strconv.Itoa(initialBalance+10-len(history)), string(actual.Bytes))
	}
}
