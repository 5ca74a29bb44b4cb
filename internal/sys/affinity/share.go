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

// Plan holds the CPUs of the threads that are not pinned to one of Share.ListLoopCPUs.
type Plan struct {
	// OtherCPUs are for the gateway's disk writes and the Go runtime.
	LeaderCPUs, ServiceCPUs, OtherCPUs unix.CPUSet
}

// PlanCPUs takes whether each of the first loops is busy, and keeps the other threads off the CPUs of those loops in all gateways.
// The service gets the last loop's CPU while that is free. Nothing is reserved if a busy loop of any gateway has no CPU of its
// own, because it would starve among the other threads.
func (s Share) PlanCPUs(areBusy []bool) Plan {
	leaderCPUs, followerCPUs := SplitByRole(s.CPUs)
	plan, numbers, ownCPUs := Plan{leaderCPUs, s.CPUs, s.CPUs}, ListCPUs(leaderCPUs), s.ListLoopCPUs()
	if pinnedCount := len(numbers) / s.GatewayCount; slices.Contains(areBusy[min(pinnedCount, len(areBusy)):], true) {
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
	return plan
}
