package adminapi

import (
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

const (
	// MembersPath answers GET with the layouts that have changed. With ?shard=N it answers with that
	// shard's layout, and with ?known=N with none if N is the sum of the node's revisions.
	MembersPath   = "/v1/members"
	RebalancePath = "/v1/rebalance"
	StopPath      = "/v1/stop"
)

type LayoutResponse struct {
	topology.LayoutSet
	// Origin is nil from an empty node, and from a node of a release without histories.
	Origin *raft.HistoryID `json:"origin_id,omitempty"`
}
