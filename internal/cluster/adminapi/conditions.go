package adminapi

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

// HotKeysPath returns a list of traffic.HotKey.
const HotKeysPath = "/v1/hot-keys"

// Conditions holds the observations from which package health derives the state of a node.
type Conditions struct {
	replica.Conditions
	// DiskLatency is the duration of the faster of the last two log writes or disk tests.
	DiskLatency time.Duration `json:"disk_latency_ns"`
	// MeanLoopLag is a moving average over a few seconds.
	MeanLoopLag time.Duration `json:"mean_loop_lag_ns"`
	// AwaitsReassignment is true if the node's shard serves no slot until the slots are reassigned after a new epoch.
	AwaitsReassignment bool `json:"awaits_reassignment,omitempty"`
	// Locations lets the metrics of a node name the machine and the zone of each member.
	Locations map[raft.NodeID]Location `json:"locations"`
}

// Location holds the failure domains of a node.
type Location struct {
	Machine string `json:"machine"`
	Zone    string `json:"zone,omitempty"`
}
