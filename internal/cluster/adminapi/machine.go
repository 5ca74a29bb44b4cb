package adminapi

import (
	"time"

	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/faultapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// Paths of a machine's monitor port.
const (
	// MachinePath returns a MachineStatus.
	MachinePath = "/v1/machine"
	// GatewayCheckPath is the health check of a load balancer.
	GatewayCheckPath = "/gatewayz"
	// GatewayFaultsPath takes a faultapi.GatewayFaults.
	GatewayFaultsPath = "/v1/gateway/faults"
)

// MachineStatus is what a supervisor knows even if its nodes do not run.
type MachineStatus struct {
	ClusterID string    `json:"cluster_id"`
	Name      string    `json:"name"`
	Disk      DiskSpace `json:"disk"`
	// Nodes holds a few of those that the machine runs, for a client whose cluster file lists none of them.
	Nodes []topology.Node `json:"nodes,omitempty"`
	// Gateway is nil without gateway_port.
	Gateway *GatewayStatus `json:"gateway,omitempty"`
	// HasGroupLeader is nil without a configuration group.
	HasGroupLeader *bool `json:"has_group_leader,omitempty"`
	// HealingWaits is that of the stored document, and concerns all machines.
	HealingWaits []configuration.HealingWait `json:"healing_waits,omitempty"`
	// HealingPlanCount counts the running plans of self-healing.
	HealingPlanCount int `json:"healing_plan_count,omitempty"`
	// UsersRevision is the lowest revision of users that the stored document has, or that a removed node which still runs has had.
	UsersRevision uint64 `json:"users_revision"`
	// Failures holds the last failure of each process that has had one.
	Failures []ProcessFailure `json:"failures,omitempty"`
}

// ProcessFailure is an end of a process that nobody requested.
type ProcessFailure struct {
	// Node is raft.None for the gateway.
	Node  raft.NodeID   `json:"node,omitempty"`
	Cause string        `json:"cause"`
	Age   time.Duration `json:"age_ns"`
}

// GatewayStatus describes the gateway of a machine.
type GatewayStatus struct {
	Address string `json:"address"`
	// Report is nil if the gateway does not run or does not respond, and Error then says why.
	Report *GatewayReport `json:"report,omitempty"`
	Error  string         `json:"error,omitempty"`
	// IsUpdating is true until the supervisor has tried to apply the installed binary and the cluster file.
	// UpdateError says why that failed.
	IsUpdating  bool                   `json:"is_updating,omitempty"`
	UpdateError string                 `json:"update_error,omitempty"`
	Faults      faultapi.GatewayFaults `json:"faults,omitzero"`
}

// GatewayReport is what a gateway writes to its supervisor: once when it listens, and once for each
// faultapi.GatewayFaults that it reads. Its event loop produces it, so it proves that the loop runs.
type GatewayReport struct {
	ProcessID int    `json:"process_id"`
	Version   string `json:"version"`
	// ShardCount is 0 until the gateway has a slot map.
	ShardCount int               `json:"shard_count"`
	Counters   map[string]uint64 `json:"counters"`
	// Users is the security.Status.Users that all event loops enforce, or empty.
	Users string `json:"users,omitempty"`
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
