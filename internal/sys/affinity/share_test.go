package affinity

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func parseList(t *testing.T, list string) unix.CPUSet {
	cpus, err := ParseList(list)
	require.NoError(t, err)
	return *cpus
}

func TestGatewaysOfAHostShareNoCPU(t *testing.T) {
	for index, expected := range [][]int{{2, 70, 73}, {3, 71}, {4, 72}} {
		require.Equal(t, expected, Share{parseList(t, "2-4,70-77"), index, 3}.ListLoopCPUs())
	}
	require.Empty(t, Share{}.ListLoopCPUs())
}

func TestOtherThreadsLeaveTheCPUsOfBusyLoops(t *testing.T) {
	share := Share{parseList(t, "8-31"), 1, 5}
	for _, test := range []struct {
		areBusy                  []bool
		leaders, service, others string
	}{
		{[]bool{false, false, false}, "8-22", "8-31", "8-31"},
		{[]bool{true, false, false}, "13-17", "19", "13-17,23-31"},
		{[]bool{true, true, false}, "23-31", "19", "23-31"},
		{[]bool{true, true, true}, "23-31", "23-31", "23-31"},
		{[]bool{true, true, true, true}, "8-22", "8-31", "8-31"},
	} {
		expected := Plan{parseList(t, test.leaders), parseList(t, test.service), parseList(t, test.others)}
		require.Equal(t, expected, share.PlanCPUs(test.areBusy), "%v", test.areBusy)
	}
}
