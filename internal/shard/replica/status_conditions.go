package replica

import (
	"time"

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
	// IsMemberOutOfMemory is true if the machine of this node or of a follower lacks the memory for more data.
	IsMemberOutOfMemory bool `json:"is_member_out_of_memory"`
	// RequestTimeout and MaxClockDrift are the node's settings.
	RequestTimeout time.Duration `json:"request_timeout_ns"`
	MaxClockDrift  float64       `json:"max_clock_drift"`
}

// GetConditions returns the current conditions.
func (r *Replica) GetConditions() Conditions {
	route := r.computeRoute()
	isSubstituting := (route.Leader == raft.None || route.IsLeaderSilent) && r.CanReadWithoutLeader()
	return Conditions{
		Conditions: r.core.GetConditions(r.options.Clock.Now()), IsLeaderSilent: route.IsLeaderSilent, IsIsolated: route.IsIsolated,
		CanConfirmReads:     (r.core.IsAcceptingWrites() || isSubstituting) && !route.IsIsolated && !route.IsCutOff,
		IsMemberOutOfMemory: r.CheckMachineMemory() != nil,
		RequestTimeout:      r.options.RequestTimeout, MaxClockDrift: r.options.Timing.MaxClockDrift,
	}
}

// ProposeProbe returns an index that is applied only if the shard can commit a write now, or 0 if this node
// does not lead. It appends an empty entry unless another entry is in flight.
func (r *Replica) ProposeProbe() raft.Index {
	status := r.core.GetStatus()
	switch {
	case r.hasFailed || !r.core.IsLeader():
		return 0
	case status.AppliedIndex < status.LastIndex || !r.core.IsAcceptingWrites():
		return status.LastIndex
	}
	position, _ := r.core.ProposeEntry(r.options.Clock.Now(), nil) // It cannot fail on a leader.
	return position.Index
}

// GetLogStatus returns the part of GetStatus that is cheap to obtain.
func (r *Replica) GetLogStatus() raft.Status { return r.core.GetStatus() }
