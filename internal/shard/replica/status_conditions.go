package replica

import (
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// Conditions is what health reports need to know besides Status.
type Conditions struct {
	raft.Conditions
	// IsLeaderSilent and IsIsolated are those of raft.Outage.
	IsLeaderSilent bool `json:"is_leader_silent"`
	IsIsolated     bool `json:"is_isolated"`
	// CanConfirmReads is true if the node answers the reads of any client by asking a majority.
	CanConfirmReads bool `json:"can_confirm_reads"`
	// IsMemberOutOfMemory is true if CheckMachineMemory fails.
	IsMemberOutOfMemory bool    `json:"is_member_out_of_memory"`
	MaxClockDrift       float64 `json:"max_clock_drift"`
}

// GetConditions returns the current conditions.
func (r *Replica) GetConditions() Conditions {
	route := r.computeRoute()
	isSubstituting := (route.Leader == raft.None || route.IsLeaderSilent) && r.CanReadWithoutLeader()
	return Conditions{
		Conditions: r.core.GetConditions(r.options.Clock.Now()), IsLeaderSilent: route.IsLeaderSilent, IsIsolated: route.IsIsolated,
		CanConfirmReads:     (r.core.IsAcceptingWrites() || isSubstituting) && !route.IsIsolated && !route.IsCutOff,
		IsMemberOutOfMemory: r.CheckMachineMemory() != nil,
		MaxClockDrift:       r.options.Timing.MaxClockDrift,
	}
}
