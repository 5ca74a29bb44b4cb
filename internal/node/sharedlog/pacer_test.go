package sharedlog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyHighRateOfManyNodesIsPaced(t *testing.T) {
	var p pacer
	now, recordCount := time.Unix(1, 0), uint64(0)
	p.selectTickPeriod(now, 0, 0)
	for index, step := range []struct {
		rate       uint64
		grantCount int
		isPaced    bool
	}{{100, 64, false}, {20_000, 64, true}, {20_000, 2, false}, {20_000, 64, true}, {0, 64, false}} {
		now, recordCount = now.Add(time.Second), recordCount+step.rate
		require.Equal(t, step.isPaced, p.selectTickPeriod(now, recordCount, step.grantCount) > 0, "step %d", index)
		require.Zero(t, p.reserveSync(now), "step %d", index)
		require.Equal(t, step.isPaced, p.reserveSync(now.Add(syncInterval/2)) > 0, "step %d", index)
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
