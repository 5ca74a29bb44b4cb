package adminapi

import (
	"io"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// EpochStart holds the parameters with which a node seeds an epoch.
type EpochStart struct {
	Epoch   raft.Epoch      `json:"epoch"`
	Members raft.Membership `json:"members"`
	// Fenced lists the nodes whose other directories the epoch supersedes.
	Fenced []raft.NodeID `json:"fenced,omitempty"`
	// Dropped lists the nodes that a recover removes, which the seed's log may lack.
	Dropped raft.Membership `json:"dropped,omitempty"`
	// FeatureVersion is the lowest with which the epoch starts. The seed must support raft.FeatureVersionCorrections.
	FeatureVersion raft.FeatureVersion `json:"feature_version,omitempty"`
	// DisabledSlots is the text of the slot.Set that awaits a reassignment if the seed's log has no slot table.
	// The seed must support raft.FeatureVersionCorrections.
	DisabledSlots string `json:"disabled_slots,omitempty"`
}

// All but InventoryPath take POST requests, because they modify the node or return its data.
const (
	ConfirmIndexPath = "/v1/backup/index"
	SnapshotPath     = "/v1/backup/snapshot"
	ExportPath       = "/v1/backup/export"
	InventoryPath    = "/v1/epoch/inventory"
	FencePath        = "/v1/epoch/fence"
	StartEpochPath   = "/v1/epoch/start"
	ImportPath       = "/v1/epoch/import"

	// ParametersHeader holds the JSON parameters of a request whose body or response is data.
	ParametersHeader = "Leasekv-Parameters"
	DataContentType  = "application/octet-stream"
	// StreamIdleTimeout replaces the timeouts of a whole request while data flows.
	StreamIdleTimeout = 30 * time.Second
)

type IndexBody struct {
	Index raft.Index `json:"index"`
}

// ExportRequest selects the stored snapshot at Index.
type ExportRequest struct {
	Index raft.Index `json:"index"`
	// OmitsSealedIDs leaves out the files of request IDs. The result can be decoded, but not restored.
	OmitsSealedIDs bool `json:"omits_sealed_ids,omitempty"`
}

// ObservedReader calls OnRead before each read.
type ObservedReader struct {
	Reader io.Reader
	OnRead func()
}

func (r *ObservedReader) Read(buffer []byte) (int, error) {
	r.OnRead()
	return r.Reader.Read(buffer)
}
