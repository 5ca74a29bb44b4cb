package adminapi

import (
	"time"

	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

const (
	// ProbeParameter, in the query of StatusPath, makes a leader start a WriteProbe.
	ProbeParameter = "probe"
	// HotKeysPath returns a list of traffic.HotKey.
	HotKeysPath = "/v1/hot-keys"
	// MachinePath, on a monitor port, returns a MachineStatus.
	MachinePath = "/v1/machine"
)

// Conditions holds the observations from which package health derives the state of a node.
type Conditions struct {
	replica.Conditions
	WriteProbe WriteProbe `json:"write_probe"`
	// MeanLoopLag is a moving average over a few seconds.
	MeanLoopLag time.Duration `json:"mean_loop_lag_ns"`
	// MemberMachines lets the metrics of a node name the machine of a peer.
	MemberMachines map[raft.NodeID]string `json:"member_machines"`
}

// WriteProbe is the last entry that a leader has timed in its term. It is zero if there is none.
type WriteProbe struct {
	Index raft.Index `json:"index"`
	// Delay is the time until the entry was applied. Before that, it is at least the delay of the previous probe.
	Delay time.Duration `json:"delay_ns"`
}

// DiskSpace describes a file system. It is zero if unknown.
type DiskSpace struct {
	// AvailableBytes excludes the blocks that are reserved for root.
	AvailableBytes uint64 `json:"available_bytes"`
	TotalBytes     uint64 `json:"total_bytes"`
}

// ReadDiskSpace returns the space of the file system that holds path. The call may block.
func ReadDiskSpace(path string) DiskSpace {
	var status unix.Statfs_t
	if unix.Statfs(path, &status) != nil {
		return DiskSpace{}
	}
	return DiskSpace{AvailableBytes: status.Bavail * uint64(status.Frsize), TotalBytes: status.Blocks * uint64(status.Frsize)}
}

// MachineStatus is what a supervisor knows even if its nodes do not run.
type MachineStatus struct {
	ClusterID string    `json:"cluster_id"`
	Name      string    `json:"name"`
	Disk      DiskSpace `json:"disk"`
	// Processes holds the shared processes, and the nodes that have failed.
	Processes []ProcessStatus `json:"processes"`
}

// ProcessState says whether a process can run.
type ProcessState string

// The values of ProcessState.
const (
	ProcessRunning ProcessState = "running"
	ProcessStalled ProcessState = "stalled"
	ProcessExited  ProcessState = "exited"
)

// ProcessStatus describes a child of a supervisor: the shared process Service, or else Node.
type ProcessStatus struct {
	Service string      `json:"service,omitempty"`
	Node    raft.NodeID `json:"node,omitempty"`
	// State is set for a Service.
	State ProcessState `json:"state,omitempty"`
	// FailureCause, unless empty, ended a process FailureAge ago.
	FailureCause string        `json:"failure_cause,omitempty"`
	FailureAge   time.Duration `json:"failure_age_ns,omitempty"`
}
