// Package adminapi defines the paths and JSON types of the HTTP interface on the admin port of a node.
package adminapi

import (
	"errors"
	"fmt"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/storage"
)

const (
	StatusPath   = "/v1/status"
	PreparePath  = "/v1/init/prepare"
	ActivatePath = "/v1/init/activate"
	TransferPath = "/v1/transfer"
	FaultsPath   = "/v1/faults"

	// TargetHeader names the node that a request is for, so that a wrong cluster file cannot
	// modify the node of another cluster on the same port. Only GET requests may omit it.
	TargetHeader = "Leasekv-Target"
	// IncarnationHeader holds the incarnation of the command's cluster file, if it has one.
	IncarnationHeader = "Leasekv-Incarnation"
	// HistoryHeader marks the request of a program that gives each epoch a history.
	HistoryHeader = "Leasekv-Assigns-History"
	ContentType   = "application/json"
	// MaxBodySize bounds requests and responses, in bytes.
	MaxBodySize = 1 << 20
)

type PrepareRequest struct {
	DirectoryIDs []storage.DirectoryID `json:"directory_ids"`
}

type TransferRequest struct {
	Target raft.NodeID `json:"target"`
}

type ErrorResponse struct {
	Error string `json:"error"`
}

// EmptyBody is a request or response without fields.
type EmptyBody struct{}

// ErrFaultsDisabled is the refusal of a node that runs without --enable-faults.
var ErrFaultsDisabled = errors.New("faults are disabled: the node must be started with --enable-faults")

func FormatTarget(clusterID string, id raft.NodeID) string {
	return fmt.Sprintf("%s/%d", clusterID, id)
}

const OriginPath = "/v1/init/origin"

// A node with faults enabled listens on an abstract Unix socket, only so that the kernel can
// report its process ID to the connecting process. Unlike a status request, that works while the
// process is paused. Unlike a PID file, it is never stale and never refers to another host.

func FormatProcessSocket(clusterID string, node topology.Node) string {
	return fmt.Sprintf("@leasekv/%s/%d", FormatTarget(clusterID, node.ID), node.AdminPort)
}

// The timeouts of the server, which bound those of its clients.
const (
	ReadTimeout = 5 * time.Second
	// WriteTimeout does not limit profiles: net/http/pprof adds their duration to it.
	WriteTimeout = 30 * time.Second
	// IdleTimeout exceeds the usual intervals of scrapes, so that they can reuse a connection.
	IdleTimeout = 80 * time.Second
)
