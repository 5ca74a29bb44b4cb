package adminapi

import (
	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

const (
	// MembersPath answers GET with the layouts that have changed. With ?shard=N it answers with that
	// shard's layout, and with ?known=N with none if N is the sum of the node's revisions.
	// ?peers adds LayoutResponse.PeerReport.
	MembersPath   = "/v1/members"
	RebalancePath = "/v1/rebalance"
	// QuorumPath takes a QuorumRequest, and ReleaseStopPath a ReleaseStopRequest.
	QuorumPath      = "/v1/quorum"
	ReleaseStopPath = "/v1/stop/release"
	StopPath        = "/v1/stop"
	// RestartMarkPath answers GET with a RestartMark, which POST replaces.
	RestartMarkPath = "/v1/restart-mark"
)

type LayoutResponse struct {
	topology.LayoutSet
	// Origin is nil from an empty node.
	Origin *raft.HistoryID `json:"origin_id,omitempty"`
	// DocumentRevision is that of the node's configuration document, if it has one.
	DocumentRevision configuration.Revision `json:"document_revision,omitzero"`
	PeerReport
}

// PeerReport describes a node's present peer connections.
type PeerReport struct {
	// PeerLayouts is set only by an empty node.
	PeerLayouts    []PeerLayout    `json:"peer_layouts,omitempty"`
	ConnectedPeers []ConnectedPeer `json:"connected_peers,omitempty"`
}

// ConnectedPeer is a peer that has stated its origin. A peer does so while it loads its data, before it can state a layout.
type ConnectedPeer struct {
	ID     raft.NodeID    `json:"id"`
	Shard  int            `json:"shard"`
	Origin raft.HistoryID `json:"origin_id"`
}

// PeerLayout is a committed layout that a connected peer has stated to an empty node, which cannot adopt it.
type PeerLayout struct {
	Origin raft.HistoryID  `json:"origin_id"`
	Layout topology.Layout `json:"layout"`
}

// QuorumRequest asks a leader to append an empty entry, and to wait until RequiredCount of Voters have synced it.
type QuorumRequest struct {
	// Revision is that of the layout from which the other fields were computed.
	Revision      uint64        `json:"revision"`
	Voters        []raft.NodeID `json:"voters"`
	RequiredCount int           `json:"required_count"`
	// StoppingNode, if set, reserves the stop of that node. The leader refuses further checks and changes
	// of voters until the reservation is released or expires.
	StoppingNode raft.NodeID `json:"stopping_node,omitzero"`
}

// ReleaseStopRequest ends the reservation of QuorumRequest.StoppingNode.
type ReleaseStopRequest struct {
	Node raft.NodeID `json:"node"`
}

// RestartMark tells a repeated restart command that it has already replaced this process.
type RestartMark struct {
	// Command identifies the unfinished command, and is empty if there is none.
	Command string `json:"command"`
}
