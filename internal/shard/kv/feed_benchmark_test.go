package kv

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// BenchmarkFeedDebit applies entries of six debits with UUIDs, as at peak load, without and with the feed.
func BenchmarkFeedDebit(b *testing.B) {
	const batchSize = 6
	chunks := takeSnapshot(newFullState(b, 0))
	random, command := rand.New(rand.NewPCG(1, 2)), newDebit(formatKey(0), 2500, "")
	batches := make([][]byte, shardRequestCount/batchSize)
	for index := range len(batches) * batchSize {
		fillRandomKey(command.Keys[0], random)
		command.RequestID = fmt.Appendf(command.RequestID[:0], "%08x-9d4a-4c6b-8e2f-1a7d5c9b0e34", index)
		batches[index/batchSize] = appendBatchCommand(batches[index/batchSize], command)
	}
	for _, hasFeed := range []bool{false, true} {
		b.Run(fmt.Sprint("feed=", hasFeed), func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				state, entry, result := restoreState(b, 2, chunks), []byte(nil), new(Result)
				b.StartTimer()
				for index, batch := range batches {
					if entry = entry[:0]; hasFeed {
						entry = AppendUser(state.AppendStamp(entry, Stamp{WallTime: testWallTime, FeedCapacity: DefaultFeedCapacity}), "issuer")
					}
					entry = append(entry, batch...)
					state.TrackChanges(raft.Position{Term: 1, Index: raft.Index(1 + index)}, raft.FeatureVersionFeed)
					state.AdvanceTime(raft.LogTime(1000*time.Hour + time.Duration(index)*15*time.Millisecond))
					checkNoError(b, state.ApplyBatch(entry, result, nil))
				}
				status := state.GetFeedStatus()
				b.ReportMetric(float64(status.RetainedBytes)/float64(max(status.RetainedCount, 1)), "bytes/record")
				checkEqual(b, "is approved", true, result.IsApproved)
				state.Close()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(batches)*batchSize), "ns/debit")
		})
	}
}
