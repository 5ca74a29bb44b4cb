// Package affinity chooses and sets the CPUs on which a process runs.
package affinity

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// maxCPUCount is the capacity of a unix.CPUSet.
const maxCPUCount = 1024

// ParseList parses a list such as "0-3,8".
func ParseList(list string) (*unix.CPUSet, error) {
	var set unix.CPUSet
	for part := range strings.SplitSeq(list, ",") {
		firstText, lastText, isRange := strings.Cut(part, "-")
		if !isRange {
			lastText = firstText
		}
		first, firstErr := strconv.Atoi(firstText)
		last, lastErr := strconv.Atoi(lastText)
		if firstErr != nil || lastErr != nil || first > last || last >= maxCPUCount {
			return nil, fmt.Errorf("CPU list %q: %q must be a number or an ascending range below %d, such as 0-7", list, part, maxCPUCount)
		}
		for cpu := first; cpu <= last; cpu++ {
			set.Set(cpu)
		}
	}
	return &set, nil
}

// FormatList returns an argument of ParseList, unless cpus is empty.
func FormatList(cpus unix.CPUSet) string {
	var numbers []string
	for _, cpu := range ListCPUs(cpus) {
		numbers = append(numbers, strconv.Itoa(cpu))
	}
	return strings.Join(numbers, ",")
}

// ListCPUs returns the numbers of cpus in ascending order.
func ListCPUs(cpus unix.CPUSet) (numbers []int) {
	for cpu := 0; len(numbers) < cpus.Count(); cpu++ {
		if cpus.IsSet(cpu) {
			numbers = append(numbers, cpu)
		}
	}
	return numbers
}

// ConfineProcess restricts every thread of this process that is no Thread, and the processes that it starts later, to cpus.
func ConfineProcess(cpus *unix.CPUSet) error {
	placement.mutex.Lock()
	defer placement.mutex.Unlock()
	placement.otherCPUs = *cpus
	if err := confineThreads(cpus); err != nil {
		return err
	}
	actual, err := GetAllowed()
	if err != nil {
		return err
	}
	if actual != *cpus && placement.threads[unix.Gettid()] == nil {
		return fmt.Errorf("only %d of the %d listed CPUs are available", actual.Count(), cpus.Count())
	}
	return nil
}

func confineThreads(cpus *unix.CPUSet) error {
	confined := map[int]bool{}
	// A thread that is not confined yet may start another, so the list is read until it has no new thread.
	for hasNewThread := true; hasNewThread; {
		hasNewThread = false
		entries, err := os.ReadDir("/proc/self/task")
		if err != nil {
			return err
		}
		for _, entry := range entries {
			threadID, err := strconv.Atoi(entry.Name())
			if err != nil || confined[threadID] {
				continue
			}
			confined[threadID], hasNewThread = true, true
			if placement.threads[threadID] != nil {
				continue
			}
			if err := unix.SchedSetaffinity(threadID, cpus); err != nil && !errors.Is(err, unix.ESRCH) {
				return fmt.Errorf("set the CPU affinity: %w", err)
			}
		}
	}
	return nil
}

// GetAllowed returns the CPUs that this process may use.
func GetAllowed() (cpus unix.CPUSet, err error) {
	if err := unix.SchedGetaffinity(0, &cpus); err != nil {
		return cpus, fmt.Errorf("get the CPU affinity: %w", err)
	}
	return cpus, nil
}

// GetOnline returns all CPUs of the host.
func GetOnline() (unix.CPUSet, error) {
	list, err := os.ReadFile("/sys/devices/system/cpu/online")
	if err != nil {
		return unix.CPUSet{}, fmt.Errorf("list the host's CPUs: %w", err)
	}
	online, err := ParseList(strings.TrimSpace(string(list)))
	if err != nil {
		return unix.CPUSet{}, err
	}
	return *online, nil
}

// SplitCPUs returns the lowest count CPUs of cpus, and the others.
func SplitCPUs(cpus unix.CPUSet, count int) (lowest, others unix.CPUSet) {
	for cpu := 0; lowest.Count() < count && cpu < maxCPUCount; cpu++ {
		if cpus.IsSet(cpu) {
			cpus.Clear(cpu)
			lowest.Set(cpu)
		}
	}
	return lowest, cpus
}
