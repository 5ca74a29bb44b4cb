package reshard

import (
	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
)

// maxIsolatedSlotCount is the most slots whose move to an empty shard isolates them. A larger move only adds capacity.
const maxIsolatedSlotCount = slot.Count / MaxShardCount

// IsIsolated reports whether shard has slots, and only isolated ones.
func IsIsolated(document *configuration.Document, shard int) bool {
	slots := document.Shards[shard].Slots
	return len(slots) > 0 && document.IsolatedSlots.ContainsAll(slots)
}

// recordIsolation takes an operator's move of slots to target.
func recordIsolation(document *configuration.Document, slots slot.Set, target int) {
	others := document.Shards[target].Slots.ComputeDifference(slots)
	if slots.CountSlots() <= maxIsolatedSlotCount && document.IsolatedSlots.ContainsAll(others) {
		document.IsolatedSlots = document.IsolatedSlots.ComputeUnion(slots)
	} else {
		document.IsolatedSlots = document.IsolatedSlots.ComputeDifference(slots)
	}
}
