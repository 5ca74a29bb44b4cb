package chaos

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func newSampledWorkload(shardCount int) *workload {
	w := &workload{commonPrefix: "chaos:35QEZE"}
	for shard := range shardCount {
		w.shards = append(w.shards, &shardWorkload{keyPrefix: fmt.Sprintf("%s{%d}", w.commonPrefix, shard)})
	}
	return w
}

func formatDebitRecord(key string) []byte {
	return fmt.Appendf(nil, `{"time_ms":1799500000123,"log_time_ms":5120,"user":"default","command":"debit","key":%q,"request_id":"0c7d4a52-91c3-4c0e-8f6a-3b1e5d7c9a20",`+
		`"amount":25,"outcome":"approved","available":9975,"effects":[{"effect":"put","key":%[1]q,"value":"9975",`+
		`"balance":{"limit":10000,"spent":25,"held":0,"available":9975},"previous":{"limit":10000,"spent":0,"held":0,"available":10000}}]}`, key)
}

func TestConsumerFindsTheShardOfEverySampledKey(t *testing.T) {
	w := newSampledWorkload(64)
	for index, shard := range w.shards {
		require.Equal(t, index, w.findSampledShard(formatDebitRecord(shard.keyPrefix+"a0")))
	}
	for _, key := range []string{"bench:0000012345", "chaos:OTHER1{1}a0", w.commonPrefix + "{64}a0"} {
		require.Equal(t, -1, w.findSampledShard(formatDebitRecord(key)), key)
	}
}

func TestSampledShardEqualsThatOfASearchForEachPrefix(t *testing.T) {
	w, random := newSampledWorkload(64), rand.New(rand.NewPCG(1, 2))
	selectedCount := 0
	const recordCount = 20_000
	for range recordCount {
		var record []byte
		for range random.IntN(5) {
			prefix := fmt.Sprintf("%s{%d}", w.commonPrefix, random.IntN(2*len(w.shards)))
			fragments := []string{prefix, prefix[:random.IntN(len(prefix))], prefix[random.IntN(len(prefix)):], `"key":"bench:12"`}
			record = append(record, fragments[random.IntN(len(fragments))]...)
		}
		expected := slices.IndexFunc(w.shards, func(shard *shardWorkload) bool { return bytes.Contains(record, []byte(shard.keyPrefix)) })
		require.Equal(t, expected, w.findSampledShard(record), "record %q", record)
		if expected >= 0 {
			selectedCount++
		}
	}
	require.Greater(t, selectedCount, recordCount/10)
}

func BenchmarkSkipBackgroundRecord(b *testing.B) {
	w, record := newSampledWorkload(64), formatDebitRecord("bench:0000012345")
	for b.Loop() {
		w.findSampledShard(record)
	}
}
