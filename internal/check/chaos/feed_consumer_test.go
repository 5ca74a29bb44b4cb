package chaos

import (
	"fmt"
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

func BenchmarkSkipBackgroundRecord(b *testing.B) {
	w, record := newSampledWorkload(64), formatDebitRecord("bench:0000012345")
	for b.Loop() {
		w.findSampledShard(record)
	}
}
