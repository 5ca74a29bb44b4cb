package adminapi

import (
	"time"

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
	Conditions       Conditions      `json:"conditions,omitzero"`
	// InstanceID is random for each process, whereas a ProcessID repeats in containers.
	InstanceID string `json:"instance_id,omitempty"`
	// IsStopping is true from SIGTERM until the exit.
	IsStopping bool `json:"is_stopping,omitempty"`
	// LeaderAge is the time since this leader has succeeded another. It is 0 if there was none.
	LeaderAge time.Duration `json:"leader_tenure_ns,omitempty"`
	// IsDiskStalled is true while a log write or a test of the idle disk is overdue.
	IsDiskStalled bool                `json:"is_disk_stalled,omitempty"`
	Identity      *IdentityStatus     `json:"identity,omitempty"`
	Configuration ConfigurationStatus `json:"configuration,omitzero"`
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

// IsServing reports whether the node can answer reads.
func (s *NodeStatus) IsServing() bool {
	return s.Replica.LeaseRemaining > 0 || s.Replica.ServingRemaining > 0
}
