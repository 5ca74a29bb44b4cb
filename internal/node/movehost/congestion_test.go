package movehost

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/sys/traffic"
)

func TestCongestionFollowsTheRecentLatenciesOfEitherLeader(t *testing.T) {
	for _, test := range []struct {
		name            string
		kind            traffic.Kind
		earlier, recent time.Duration
		recentCount     int
		expected        bool
	}{
		{"fast reads", traffic.Read, time.Microsecond, maxReadLatency, 50, false},
		{"slow reads", traffic.Read, time.Microsecond, 2 * maxReadLatency, 50, true},
		{"slow reads beyond the quantile", traffic.Read, time.Microsecond, time.Second, 5, false},
		{"reads that were as slow before", traffic.Read, 4 * time.Millisecond, 4 * time.Millisecond, 50, false},
		{"fast writes", traffic.Write, time.Millisecond, maxWriteLatency, 50, false},
		{"slow writes", traffic.Write, time.Millisecond, 2 * maxWriteLatency, 50, true},
	} {
		t.Run(test.name, func(t *testing.T) {
			var detector congestionDetector
			var recorder traffic.Recorder
			now := time.Unix(1, 0)
			observeInterval := func() bool {
				recorder.RecordLatency(test.kind, test.earlier, 1000)
				now = now.Add(reportInterval)
				return detector.observeLeaders(now, latencySample{}, latencySample{1, recorder.Latencies})
			}
			require.False(t, observeInterval())
			recorder.RecordLatency(test.kind, test.recent, test.recentCount)
			require.Equal(t, test.expected, observeInterval())
			require.False(t, observeInterval())
		})
	}
}
