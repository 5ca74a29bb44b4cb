package health

import (
	"fmt"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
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
	if gateway := status.Gateway; gateway != nil && gateway.Report == nil {
		problems = append(problems, Problem{Kind: GatewayDown, Machine: status.Name, Description: fmt.Sprintf("the gateway at %s is down (%s)", gateway.Address, gateway.Error)})
	} else if gateway != nil && gateway.UpdateError != "" {
		problems = append(problems, Problem{Kind: Crashed, Machine: status.Name, Description: fmt.Sprintf("the gateway cannot be replaced (%s)", gateway.UpdateError)})
	}
	for _, failure := range status.Failures {
		subject := "the gateway"
		if failure.Node != raft.None {
			subject = fmt.Sprint("node ", failure.Node)
		}
		if failure.Age < maxFailureAge {
			description := fmt.Sprintf("%s failed %v ago (%s)", subject, failure.Age.Round(time.Second), failure.Cause)
			problems = append(problems, Problem{Kind: Crashed, Machine: status.Name, Node: failure.Node, Description: description})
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
