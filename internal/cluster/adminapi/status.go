package adminapi

import (
	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
)

// NodeStatus is the state that one node reports.
type NodeStatus struct {
	ClusterID        string          `json:"cluster_id"`
	ProcessID        int             `json:"process_id"`
	DataDirectory    string          `json:"data_dir"`
	AreFaultsEnabled bool            `json:"faults_enabled"`
	Replica          replica.Status  `json:"replica"`
	Loop             eventloop.Stats `json:"loop"`
	Metrics          NodeMetrics     `json:"metrics"`
	// Conditions and Disk are zero from a node of an earlier release.
	Conditions Conditions `json:"conditions,omitzero"`
	Disk       DiskSpace  `json:"disk,omitzero"`
	// Security is nil unless the cluster is secured.
	Security *security.Status `json:"security,omitempty"`
	// Counters holds totals since the start of the process, by name.
	Counters map[string]uint64 `json:"counters,omitempty"`
}

// The health checks have the same paths on a node's admin port and on a machine's monitor port.
const (
	LivenessPath  = "/livez"
	ReadinessPath = "/readyz"
)

// IsLoading reports whether the node is still reading its data directory.
func (s *NodeStatus) IsLoading() bool { return s.Replica.Role == raft.RoleLoading }

// IsServing reports whether the node leads with a lease.
func (s *NodeStatus) IsServing() bool { return s.Replica.LeaseRemaining > 0 }
