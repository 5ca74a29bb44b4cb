package admin

import (
	"errors"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/latency"
	"github.com/bellhaven-pay/leasekv/internal/raft"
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
	SyncTimes       latency.Histogram `json:"sync_times"`
	PendingSyncTime time.Duration     `json:"pending_sync_ns"`
}

// CheckReady returns nil if the node serves reads or follows a leader, and otherwise the reason.
func (s *NodeStatus) CheckReady() error {
	switch replica := &s.Replica; {
	case s.IsLoading():
		return errors.New("loading")
	case replica.IsEmpty:
		return errors.New("empty")
	case replica.IsRecovering:
		return errors.New("recovering")
	case replica.IsLogObsolete:
		return errors.New("old epoch")
	case replica.Leader == raft.None:
		return errors.New("no leader")
	case replica.Role == raft.RoleLeader && !s.IsServing():
		return errors.New("no lease")
	}
	return nil
}
