package affinity

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGatewaysOfAHostShareNoCPU(t *testing.T) {
	cpus, err := ParseList("2-4,70-77")
	require.NoError(t, err)
	for index, expected := range [][]int{{2, 70, 73}, {3, 71}, {4, 72}} {
		require.Equal(t, expected, SelectGatewayCPUs(*cpus, index, 3))
	}
}
