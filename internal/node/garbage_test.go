package node

import (
	"runtime"
	"runtime/metrics"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestGCPercentFollowsLiveHeap(t *testing.T) {
	readPercent := func() uint64 {
		runtime.GC()
		samples := []metrics.Sample{{Name: "/gc/gogc:percent"}}
		metrics.Read(samples)
		return samples[0].Value.Uint64()
	}
	adjustGCPercent(defaultGCPercent)
	retained := make([]byte, 4*maxGarbageSize)
	require.Eventually(t, func() bool { return readPercent() <= 25 }, time.Minute, time.Millisecond)
	runtime.KeepAlive(retained)
	require.Eventually(t, func() bool { return readPercent() == defaultGCPercent }, time.Minute, time.Millisecond)
}
