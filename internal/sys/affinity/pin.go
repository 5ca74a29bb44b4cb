package affinity

import (
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// ListCPUs returns the numbers of cpus in ascending order.
func ListCPUs(cpus unix.CPUSet) (numbers []int) {
	for cpu := 0; len(numbers) < cpus.Count(); cpu++ {
		if cpus.IsSet(cpu) {
			numbers = append(numbers, cpu)
		}
	}
	return numbers
}

// PinGoroutine binds this goroutine to a thread of its own on cpu. The thread ends with the goroutine.
func PinGoroutine(cpu int) error {
	var cpus unix.CPUSet
	cpus.Set(cpu)
	runtime.LockOSThread()
	return os.NewSyscallError("sched_setaffinity", unix.SchedSetaffinity(0, &cpus))
}

// SelectGatewayCPUs returns the CPUs for the event loops of the gateway at index, of gatewayCount that share cpus.
// No two loops get the same. Otherwise the kernel wakes one on the CPU of another that wrote to it, where it
// then waits for milliseconds. None gets a CPU of the followers, which run for as long (journal/read-latency.md).
func SelectGatewayCPUs(cpus unix.CPUSet, index, gatewayCount int) (selected []int) {
	leaderCPUs, _ := SplitByRole(cpus)
	for numbers := ListCPUs(leaderCPUs); index < len(numbers); index += gatewayCount {
		selected = append(selected, numbers[index])
	}
	return selected
}
