package affinity

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBalancerFollowsTheLoads(t *testing.T) {
	balancer := NewBalancer([]int{4, 6}, 3)
	for _, step := range []struct {
		name       string
		groupLoads []Load
		cpuLoads   map[int]Load
		expected   []int
	}{
		{"light load", []Load{0.1, 0.1, 0.1}, nil, []int{NoCPU, NoCPU, NoCPU}},
		{"even division", []Load{0.1, 0.3, 0.2}, nil, []int{6, 4, 6}},
		{"slightly lighter load", []Load{0.1, 0.1, 0.1}, map[int]Load{4: 0.1, 6: 0.8}, []int{6, 4, 6}},
		{"all CPUs saturated", []Load{0.1, 0.3, 0.2}, map[int]Load{4: 0.9, 6: 1}, []int{6, 4, 6}},
		{"another process on one CPU", []Load{0.1, 0.3, 0.2}, map[int]Load{4: 0.3, 6: 1}, []int{4, 4, 6}},
		{"one heavy group", []Load{0.1, 0.7, 0.2}, nil, []int{4, NoCPU, 6}},
		{"slightly lighter group", []Load{0.1, 0.5, 0.2}, nil, []int{4, NoCPU, 6}},
		{"light group", []Load{0.1, 0.2, 0.2}, nil, []int{4, 4, 6}},
		{"idle", []Load{0.01, 0.01, 0.01}, nil, []int{NoCPU, NoCPU, NoCPU}},
	} {
		balancer.UpdateHomeCPUs(step.groupLoads, step.cpuLoads)
		require.Equal(t, step.expected, balancer.HomeCPUs, step.name)
	}
}

func TestUsageCoversThisProcessAndItsCPUs(t *testing.T) {
	require.Positive(t, ReadProcessTime(os.Getpid()))
	allowed, err := GetAllowed()
	require.NoError(t, err)
	idleTimes, err := ReadIdleTimes()
	require.NoError(t, err)
	require.Len(t, ListCPUs(allowed), allowed.Count())
	for _, cpu := range ListCPUs(allowed) {
		require.Contains(t, idleTimes, cpu)
	}
}
