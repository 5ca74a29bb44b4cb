package backup

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/sys/hostmemory"
)

func TestLoadedShardsShareHalfOfTheLowestLimit(t *testing.T) {
	memory := newReplayMemory([]hostmemory.Limit{{AvailableSize: 1 << 40}, {AvailableSize: 1000}})
	releaseFirst, err := memory.reserveMemory(t.Context(), 150)
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	_, err = memory.reserveMemory(ctx, 150)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	releaseFirst()
	_, err = memory.reserveMemory(t.Context(), 5000)
	require.NoError(t, err)
}
