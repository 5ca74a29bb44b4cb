package archive

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/sys/objectstore"
)

// BenchmarkReplayAnHour replays the share of two shards in a cluster of 64, with 100 million keys and 25,000 debits a second.
func BenchmarkReplayAnHour(b *testing.B) {
	const keyCount, debitRate = 100_000_000 * testShardCount / 64, 25_000 * testShardCount / 64
	h, random := newHarness(b), rand.New(rand.NewPCG(1, 1))
	h.Store, h.feedCapacity = objectstore.Directory(b.TempDir()), kv.DefaultFeedCapacity
	h.enableEncryption()
	for index := range keyCount {
		h.setValue(fmt.Sprintf("card:%012d", index), "1000000")
	}
	h.synchronizeArchive(0)
	for second := range 3600 {
		for index := range debitRate {
			key, id := fmt.Appendf(nil, "card:%012d", random.IntN(keyCount)), fmt.Appendf(nil, "%08x-0000-4000-8000-%012x", second, index)
			h.applyCommand(&kv.Command{Op: kv.OpDebit, Keys: [][]byte{key}, Amount: 1, RequestID: id, Retention: time.Hour})
		}
		h.synchronizeArchive(0)
	}
	for b.Loop() {
		startTime := time.Now()
		selection, err := h.SelectInterval(h.ctx, Interval{Latest, Latest}, b.TempDir())
		require.NoError(b, err)
		b.ReportMetric(time.Since(startTime).Seconds(), "download-s")
		assembled, err := selection.WriteBackup(h.ctx, b.TempDir(), testShardCount)
		require.NoError(b, err)
		selection.Close()
		b.Log(assembled.Manifest.DescribeContents())
	}
}
