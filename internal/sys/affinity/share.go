package affinity

import (
	"slices"

	"golang.org/x/sys/unix"
)

// Share describes one of GatewayCount gateways that share CPUs with each other and with many nodes. The zero value pins nothing.
type Share struct {
	CPUs                       unix.CPUSet
	GatewayIndex, GatewayCount int
}

// ListLoopCPUs returns the CPUs for the gateway's event loops. No two loops get the same. Otherwise the kernel wakes one on
// the CPU of another that wrote to it, where it then waits for milliseconds. None gets a CPU of the followers, which run
// for as long (journal/read-latency.md).
func (s Share) ListLoopCPUs() (selected []int) {
	leaderCPUs, _ := SplitByRole(s.CPUs)
	for numbers, index := ListCPUs(leaderCPUs), s.GatewayIndex; index < len(numbers); index += s.GatewayCount {
		selected = append(selected, numbers[index])
	}
	return selected
}

// Plan holds the CPUs of a gateway's threads and of its machine's leaders.
type Plan struct {
	// OtherCPUs are for the gateway's disk writes and the Go runtime.
	LeaderCPUs, ServiceCPUs, OtherCPUs unix.CPUSet
	// AreLoopsUnpinned replaces Share.ListLoopCPUs with all CPUs.
	AreLoopsUnpinned bool
}

// PlanCPUs takes whether each of the first loops is busy. If mayReserve, it keeps the other threads off the CPUs of those loops in
// all gateways, and the service gets the last loop's CPU while that is free. Nothing is pinned or reserved if a busy loop of any
// gateway has no CPU of its own: the busiest CPU would then set the rate of all (journal/gateway-capacity.md).
func (s Share) PlanCPUs(areBusy []bool, mayReserve bool) Plan {
	leaderCPUs, followerCPUs := SplitByRole(s.CPUs)
	plan, numbers, ownCPUs := Plan{leaderCPUs, s.CPUs, s.CPUs, false}, ListCPUs(leaderCPUs), s.ListLoopCPUs()
	if pinnedCount := len(numbers) / s.GatewayCount; slices.Contains(areBusy[min(pinnedCount, len(areBusy)):], true) {
		return Plan{s.CPUs, s.CPUs, s.CPUs, true}
	}
	if !mayReserve {
		if slices.Contains(areBusy[1:], true) {
			plan.LeaderCPUs = s.CPUs
		}
		return plan
	}
	reserveCPUs := func(loopIndex int) {
		for _, cpu := range numbers[loopIndex*s.GatewayCount : min((loopIndex+1)*s.GatewayCount, len(numbers))] {
			plan.LeaderCPUs.Clear(cpu)
			plan.OtherCPUs.Clear(cpu)
		}
	}
	for index, isBusy := range areBusy {
		if isBusy {
			reserveCPUs(index)
		}
	}
	plan.ServiceCPUs = plan.OtherCPUs
	if last := len(ownCPUs) - 1; plan.OtherCPUs != s.CPUs && plan.OtherCPUs.IsSet(ownCPUs[last]) {
		reserveCPUs(last)
		plan.ServiceCPUs.Zero()
		plan.ServiceCPUs.Set(ownCPUs[last])
	}
	// Leaders must wait behind followers if they would have under a third of their CPUs.
	if 3*plan.LeaderCPUs.Count() < len(numbers) {
		for _, cpu := range ListCPUs(followerCPUs) {
			plan.LeaderCPUs.Set(cpu)
		}
	}
	// Five services that would wait among all nodes get three CPUs, if the nodes keep twice as many.
	if count := (3*s.GatewayCount + 4) / 5; plan.ServiceCPUs == plan.LeaderCPUs && plan.LeaderCPUs.Count() >= 3*count {
		plan.ServiceCPUs, plan.LeaderCPUs = SplitCPUs(plan.LeaderCPUs, count)
	}
	return plan
}

// SelectFollowerCPUs returns the part of followerCPUs that a Plan with leaderCPUs leaves to followers.
func SelectFollowerCPUs(followerCPUs, leaderCPUs unix.CPUSet) (shared unix.CPUSet) {
	for index := range shared {
		shared[index] = followerCPUs[index] & leaderCPUs[index]
	}
	if shared.Count() == 0 {
		return followerCPUs
	}
	return shared
}
