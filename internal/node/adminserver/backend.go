package adminserver

import (
	"context"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/faultapi"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
	"github.com/bellhaven-pay/leasekv/internal/shard/storage"
	"github.com/bellhaven-pay/leasekv/internal/sys/traffic"
)

// Backend is the node behind the server. Its methods are called concurrently, off the event
// loop, and must return once ctx is done.
type Backend interface {
	DataBackend
	// GetStatus sets Replica, Loop, Metrics and Counters. The server sets the other fields.
	GetStatus(ctx context.Context) (adminapi.NodeStatus, error)
	ListHotKeys(ctx context.Context) ([]traffic.HotKey, error)
	MeasureSlots(ctx context.Context) (adminapi.ShardUsage, error)
	AssignOrigin(ctx context.Context, request replica.OriginRequest) error
	PrepareInit(ctx context.Context, ids []storage.DirectoryID) error
	ActivateNode(ctx context.Context) error
	// TransferLeadership starts a transfer. If target is raft.None, the leader selects one.
	TransferLeadership(ctx context.Context, target raft.NodeID) error
	// GetFaults and SetFaults are called only if Options.EnableFaults is set.
	GetFaults(ctx context.Context) (faultapi.Status, error)
	SetFaults(ctx context.Context, settings faultapi.Settings) error
}
