package adminapi

import (
	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

const (
	// ConfigurationPath answers GET with a ConfigurationResponse. With ?epoch=E&index=I it includes the document if that is newer,
	// with ?confirm a leader of the configuration group first asks a majority, and ?details adds NodeDetails.
	// ?users=REVISION states the revision of a gateway's users, and needs the role read-write or a machine's certificate.
	// ?report=JSON only passes a MachineReport, and needs a machine's certificate.
	// POST takes a DocumentRequest, and is the group's compare-and-set.
	ConfigurationPath = "/v1/configuration"
	// OfferPath takes a DocumentRequest. Any node keeps the document if it is newer, and its supervisor then stores it.
	// With ?confirmed, the supervisor states that the users of the document were current after its start.
	OfferPath = "/v1/configuration/offer"
)

// DocumentRequest holds a result of configuration.EncodeDocument.
type DocumentRequest struct {
	Document []byte `json:"document"`
}

// ConfigurationStatus describes the document of a node.
type ConfigurationStatus struct {
	// HasCache is true if the node's supervisor stores documents, and runs nodes of the configuration group.
	HasCache bool `json:"has_cache,omitempty"`
	// Revision is zero without a document.
	Revision configuration.Revision `json:"revision,omitzero"`
	// NeedsRestart is true if the document has settings that only a new process takes.
	NeedsRestart bool `json:"needs_restart,omitempty"`
}

// ConfigurationResponse is what one node knows of the configuration.
type ConfigurationResponse struct {
	ConfigurationStatus
	NodeDetails
	// Document has no users for the role read-only.
	Document []byte `json:"document,omitempty"`
	// IsUnconfirmed is true in a secured cluster unless the present peer connections prove that the node's users are current.
	IsUnconfirmed bool `json:"is_unconfirmed,omitempty"`
	// Incarnation is that of the node's data, or nil if it is empty.
	Incarnation *raft.HistoryID `json:"incarnation,omitempty"`
	// IsLeader is set only in the configuration group. With ?confirm, it proves that no newer revision was committed before the request.
	IsLeader bool `json:"is_leader,omitempty"`
	// HasLeader is true if the node is in the configuration group, and leads or follows.
	HasLeader bool `json:"has_leader,omitempty"`
	// StoredDocument answers ?stored in the configuration group. It is that of the node's log, whereas Document may have come from any machine.
	StoredDocument []byte `json:"stored_document,omitempty"`
	// CachedUsersRevision answers ?stored on a shard's node that has a supervisor. It is that of the users with which the node would restart.
	CachedUsersRevision *uint64 `json:"cached_users_revision,omitempty"`
}

// NodeDetails holds the state that the reconciler compares with the document.
type NodeDetails struct {
	// Layout is the newest that the node's own log has committed, or nil.
	Layout *topology.Layout `json:"layout,omitempty"`
	// Settings are those in effect.
	Settings topology.Settings `json:"settings,omitempty"`
	// PolledUsersRevision is the highest ?users= of the recent requests, which is how gateways beside applications poll.
	PolledUsersRevision uint64 `json:"polled_users_revision,omitempty"`
	// MachineReports holds those of the last MaxMachineReportAge.
	MachineReports []MachineReport `json:"machine_reports,omitempty"`
}
