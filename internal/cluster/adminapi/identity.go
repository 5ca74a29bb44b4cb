package adminapi

import (
	"github.com/bellhaven-pay/leasekv/internal/cluster/identityfile"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// IdentityStatus describes the identity file of a node's machine.
type IdentityStatus struct {
	// File is empty if the machine has none.
	File identityfile.Path `json:"file,omitempty"`
	// IsBound is true once the machine belongs to Incarnation.
	IsBound     bool           `json:"is_bound"`
	Incarnation raft.HistoryID `json:"incarnation,omitzero"`
	// IsRemoved is true if the node has seen its removal from the shard, on any directory.
	IsRemoved bool `json:"is_removed,omitempty"`
	// LogEndError, unless empty, is why the node cannot record the end of its log beside File.
	LogEndError string `json:"log_end_error,omitempty"`
}
