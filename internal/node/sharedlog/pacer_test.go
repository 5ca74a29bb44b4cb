package sharedlog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyHighRateOfManyNodesOnScarceCPUsIsPaced(t *testing.T) {
	var p pacer
	now, recordCount := time.Unix(1, 0), uint64(0)
	p.selectTickPeriod(now, 0, 0, 0)
	for index, step := range []struct {
		rate       uint64
		grantCount int
		scarcity   float64
		expected   time.Duration
	}{{100, 64, 1, 0}, {20_000, 64, 1, maxTickPeriod}, {20_000, 2, 1, 0}, {20_000, 64, 0.5, maxTickPeriod / 2}, {20_000, 64, 0, 0}, {0, 64, 1, 0}} {
		now, recordCount = now.Add(time.Second), recordCount+step.rate
		require.Equal(t, step.expected, p.selectTickPeriod(now, recordCount, step.grantCount, step.scarcity), "step %d", index)
		require.Zero(t, p.reserveSync(now), "step %d", index)
		require.Equal(t, syncTickCount*step.expected, p.reserveSync(now), "step %d", index)
	}
}

func TestBusyStateHasHysteresis(t *testing.T) {
	var p pacer
	now := time.Unix(1, 0)
	p.updateBusy(now, 0)
	for _, step := range []struct {
		percentage         int
		isBusy, hasChanged bool
	}{{70, false, false}, {120, true, true}, {70, true, false}, {40, false, true}} {
		now = now.Add(time.Second)
		require.Equal(t, step.hasChanged, p.updateBusy(now, minBusyByteRate/100*step.percentage), "%+v", step)
		require.Equal(t, step.isBusy, p.isBusy, "%+v", step)
	}
}
