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
		areBusy                             []bool
		mayReserve, areLoopsUnpinned        bool
		leaders, followers, service, others string
	}{
		{[]bool{false, false, false}, true, false, "8-22", "23-31", "8-31", "8-31"},
		{[]bool{true, false, false}, true, false, "13-17", "23-31", "19", "13-17,23-31"},
		{[]bool{true, true, false}, true, false, "23-31", "23-31", "19", "23-31"},
		{[]bool{true, true, true}, true, false, "26-31", "26-31", "23-25", "23-31"},
		{[]bool{true, false, false}, false, false, "8-22", "23-31", "8-31", "8-31"},
		{[]bool{true, true, true}, false, false, "8-31", "23-31", "8-31", "8-31"},
		{[]bool{true, true, true, true}, true, true, "8-31", "23-31", "8-31", "8-31"},
	} {
		expected := Plan{parseList(t, test.leaders), parseList(t, test.service), parseList(t, test.others), test.areLoopsUnpinned}
		require.Equal(t, expected, share.PlanCPUs(test.areBusy, test.mayReserve), "%v", test)
		require.Equal(t, parseList(t, test.followers), SelectFollowerCPUs(parseList(t, "23-31"), expected.LeaderCPUs), "%v", test)
	}
}
