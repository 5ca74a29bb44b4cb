package kv

import (
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// IsMovingSlots reports whether a replica whose term belongs to epoch may come to serve other slots without first applying the start of a move.
func (s *State) IsMovingSlots(epoch raft.Epoch) bool {
	return s.slots != nil && (s.slots.Epoch != epoch || s.slots.Move.Phase != PhaseIdle)
}

// HasExpiryBy reports whether one of values would not be found at the log time limit.
func HasExpiryBy(values []SharedValue, limit raft.LogTime) bool {
	return slices.ContainsFunc(values, func(value SharedValue) bool { return value.IsFound && value.record.isExpired(limit) })
}
