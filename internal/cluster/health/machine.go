package health

import (
	"fmt"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
)

const (
	// Space is low below both the size of the file system divided by lowSpaceDivisor, and maxLowSpace.
	lowSpaceDivisor = 10
	maxLowSpace     = 10 << 30
	// maxFailureAge is the time for which a crash is reported. It exceeds the supervisor's longest restart delay.
	maxFailureAge = 90 * time.Second
)

// ListMachineProblems returns the problems that a supervisor observes.
func ListMachineProblems(status adminapi.MachineStatus) (problems Problems) {
	if isSpaceLow(status.Disk) {
		problems = append(problems, Problem{Kind: DiskSpaceLow, Machine: status.Name, Description: "the data directory has " + describeSpace(status.Disk)})
	}
	for _, process := range status.Processes {
		subject := "service " + process.Service
		if process.Service == "" {
			subject = fmt.Sprint("node ", process.Node)
		}
		addProblem := func(kind Kind, predicate string) {
			problems = append(problems, Problem{Kind: kind, Machine: status.Name, Node: process.Node, Description: subject + " " + predicate})
		}
		switch process.State {
		case adminapi.ProcessExited:
			addProblem(ServiceDown, "does not run")
		case adminapi.ProcessStalled:
			addProblem(ServiceStalled, "is stalled")
		}
		if process.FailureCause != "" && process.FailureAge < maxFailureAge {
			addProblem(Crashed, fmt.Sprintf("failed %v ago (%s)", process.FailureAge.Round(time.Second), process.FailureCause))
		}
	}
	return problems
}

func isSpaceLow(disk adminapi.DiskSpace) bool {
	return disk.AvailableBytes < min(disk.TotalBytes/lowSpaceDivisor, maxLowSpace)
}

func describeSpace(disk adminapi.DiskSpace) string {
	return fmt.Sprintf("%d of %d MiB available", disk.AvailableBytes>>20, disk.TotalBytes>>20)
}
