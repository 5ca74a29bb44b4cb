package adminapi

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
	"github.com/bellhaven-pay/leasekv/internal/sys/traffic"
)

// NodeMetrics holds a node's measurements since the start of its process.
type NodeMetrics struct {
	Version string                    `json:"version"`
	Events  map[raft.EventKind]uint64 `json:"events"`
	// Campaigns counts the elections that the node started, and ElectionsWon those that it won.
	Campaigns    map[raft.ElectionCause]uint64 `json:"campaigns"`
	ElectionsWon map[raft.ElectionCause]uint64 `json:"elections_won"`
	// SyncTimes has one sample for each completed log write. PendingSyncTime is the age of the
	// write in flight, or 0.
	SyncTimes       eventloop.Histogram `json:"sync_times"`
	PendingSyncTime time.Duration       `json:"pending_sync_ns"`
	Latencies       traffic.Latencies   `json:"latencies"`
}
