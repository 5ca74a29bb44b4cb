package sim

import (
	"math"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTunedCollectorBoundsTheHeap(t *testing.T) {
	require.Less(t, debug.SetMemoryLimit(-1), int64(math.MaxInt64))
}
