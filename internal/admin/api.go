// Package admin is the HTTP and JSON interface on the admin port of a node: the server, its
// client, and the cluster-wide operations built on that client.
package admin

import (
	"context"

	"github.com/bellhaven-pay/leasekv/internal/eventloop"
	"github.com/bellhaven-pay/leasekv/internal/fault"
	"github.com/bellhaven-pay/leasekv/internal/raft"
	"github.com/bellhaven-pay/leasekv/internal/replica"
	"github.com/bellhaven-pay/leasekv/internal/security"
	"github.com/bellhaven-pay/leasekv/internal/storage"
)

// Backend is the node behind the server. Its methods are called concurrently, off the event
// loop, and must return once ctx is done.
type Backend interface {
	DataBackend
	// GetStatus sets Replica, Loop, Metrics and Counters. The server sets the other fields.
	GetStatus(ctx context.Context) (NodeStatus, error)
	AssignOrigin(ctx context.Context, request replica.OriginRequest) error
	PrepareInit(ctx context.Context, ids []storage.DirectoryID) error
	ActivateNode(ctx context.Context) error
	// TransferLeadership starts a transfer. If target is raft.None, the leader selects one.
	TransferLeadership(ctx context.Context, target raft.NodeID) error
	// GetFaults and SetFaults are called only if Options.EnableFaults is set.
	GetFaults(ctx context.Context) (fault.Status, error)
	SetFaults(ctx context.Context, settings fault.Settings) error
}

// NodeStatus is the state that one node reports.
type NodeStatus struct {
	ClusterID        string          `json:"cluster_id"`
	ProcessID        int             `json:"process_id"`
	DataDirectory    string          `json:"data_dir"`
	AreFaultsEnabled bool            `json:"faults_enabled"`
	Replica          replica.Status  `json:"replica"`
	Loop             eventloop.Stats `json:"loop"`
	Metrics          NodeMetrics     `json:"metrics"`
	// Security is nil unless the cluster is secured.
	Security *security.Status `json:"security,omitempty"`
	// Counters holds totals since the start of the process, by name.
	Counters map[string]uint64 `json:"counters,omitempty"`
}

const (
	statusPath   = "/v1/status"
	preparePath  = "/v1/init/prepare"
	activatePath = "/v1/init/activate"
	transferPath = "/v1/transfer"
	faultsPath   = "/v1/faults"

	// targetHeader names the node that a request is for, so that a wrong cluster file cannot
	// modify the node of another cluster on the same port. Only GET requests may omit it.
	targetHeader = "Leasekv-Target"
	contentType  = "application/json"
	// maxBodySize bounds requests and responses, in bytes.
	maxBodySize = 1 << 20
)

type prepareRequest struct {
	DirectoryIDs []storage.DirectoryID `json:"directory_ids"`
}

type transferRequest struct {
	Target raft.NodeID `json:"target"`
}

type errorResponse struct {
	Error string `json:"error"`
}

// emptyBody is a request or response without fields.
type emptyBody struct{}
