package admin

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/raft"
	"github.com/bellhaven-pay/leasekv/internal/storage"
)

// ReplicaStatus is the state of a node's replica.
type ReplicaStatus struct {
	ID             raft.NodeID
	Role           string
	Term           raft.Term
	Leader         raft.NodeID
	IsEmpty        bool
	IsRecovering   bool
	RecoveryCause  string
	DirectoryID    storage.DirectoryID
	InitRecord     []storage.DirectoryID
	CommitIndex    raft.Index
	AppliedIndex   raft.Index
	LeaseRemaining time.Duration
	KeyCount       int
}
