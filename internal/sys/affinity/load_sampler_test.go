package affinity

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSampledLoadIsFullWithoutARecentInterval(t *testing.T) {
	var sampler LoadSampler
	for _, test := range []struct {
		seconds               int64
		idleSeconds, expected float64
	}{{1, 0, 1}, {2, 3, 0.25}, {60, 200, 1}} {
		sampler.addSample(idleSample{time.Unix(test.seconds, 0), test.idleSeconds, 4})
		require.InDelta(t, test.expected, sampler.load, 1e-9)
	}
}
