package affinity

import (
	"cmp"
	"slices"
)

// Load is CPU time for each unit of real time, so that 1 is one busy CPU.
type Load float64

// NoCPU is the home CPU of a group that the kernel places.
const NoCPU = -1

const (
	// Groups get home CPUs from this load for each CPU, and keep them down to half of it. Below that, a
	// process finds an idle CPU, and the members of a group gain from running in parallel.
	minAverageLoad Load = 0.25
	// A group above maxGroupLoad needs several CPUs, until its load has halved.
	maxGroupLoad Load = 0.6
	// A CPU above saturatedLoad passes a group to one that is at least minLoadDifference less busy.
	saturatedLoad     Load = 0.85
	minLoadDifference Load = 0.2
)

// Balancer gives each group of processes that wake each other one home CPU. Their wake-ups then need no
// interrupt, and find the caches warm (journal/cpu-placement.md).
type Balancer struct {
	CPUs []int
	// HomeCPUs is indexed by group.
	HomeCPUs []int
	isActive bool
}

// NewBalancer returns a Balancer whose groups have no home CPU.
func NewBalancer(cpus []int, groupCount int) *Balancer {
	return &Balancer{CPUs: cpus, HomeCPUs: slices.Repeat([]int{NoCPU}, groupCount)}
}

// IsActive reports whether the load is high enough for home CPUs.
func (b *Balancer) IsActive() bool { return b.isActive }

// ReleaseGroups leaves all groups to the kernel.
func (b *Balancer) ReleaseGroups() { *b = *NewBalancer(b.CPUs, len(b.HomeCPUs)) }

// UpdateHomeCPUs takes the recent load of each group, and that of each CPU from any cause.
func (b *Balancer) UpdateHomeCPUs(groupLoads []Load, cpuLoads map[int]Load) {
	var averageLoad Load
	groups := make([]int, len(groupLoads))
	for group, load := range groupLoads {
		groups[group] = group
		averageLoad += load / Load(len(b.CPUs))
	}
	if b.isActive = averageLoad >= minAverageLoad || b.isActive && averageLoad >= minAverageLoad/2; !b.isActive {
		b.ReleaseGroups()
		return
	}
	slices.SortStableFunc(groups, func(first, second int) int { return cmp.Compare(groupLoads[first], groupLoads[second]) })
	b.relieveSaturatedCPUs(groups, groupLoads, cpuLoads)
	assignedLoads := map[int]Load{}
	for group, load := range groupLoads {
		if load > maxGroupLoad {
			b.HomeCPUs[group] = NoCPU
		}
		assignedLoads[b.HomeCPUs[group]] += load
	}
	for _, group := range slices.Backward(groups) {
		if b.HomeCPUs[group] == NoCPU && groupLoads[group] <= maxGroupLoad/2 {
			b.HomeCPUs[group] = slices.MinFunc(b.CPUs, compareLoads(assignedLoads))
			assignedLoads[b.HomeCPUs[group]] += groupLoads[group]
		}
	}
}

// relieveSaturatedCPUs pairs the busiest CPUs with the idlest. groups is in ascending order of load.
func (b *Balancer) relieveSaturatedCPUs(groups []int, groupLoads []Load, cpuLoads map[int]Load) {
	for cpus := slices.SortedStableFunc(slices.Values(b.CPUs), compareLoads(cpuLoads)); len(cpus) > 1; cpus = cpus[1 : len(cpus)-1] {
		target, source := cpus[0], cpus[len(cpus)-1]
		index := slices.IndexFunc(groups, func(group int) bool { return b.HomeCPUs[group] == source })
		if index >= 0 && cpuLoads[source] > saturatedLoad && cpuLoads[source]-cpuLoads[target] >= max(minLoadDifference, groupLoads[groups[index]]) {
			b.HomeCPUs[groups[index]] = target
		}
	}
}

func compareLoads(loads map[int]Load) func(first, second int) int {
	return func(first, second int) int { return cmp.Compare(loads[first], loads[second]) }
}
