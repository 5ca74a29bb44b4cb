package changereader

import (
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
)

// blockSize is the number of slots whose minimum is cached.
const blockSize = 128

// resolvedSlots holds the resolved timestamp of each slot. Only a shard that serves a slot raises it, so it stands still
// from a release until the reader has passed the activation, and no list of shards can hide a slot.
type resolvedSlots struct {
	timestamps    [slot.Count]Timestamp
	blockMinimums [slot.Count / blockSize]Timestamp
}

func (r *resolvedSlots) raiseSlots(slots slot.Set, timestamp Timestamp) {
	for _, current := range slots {
		for number := current.First; number <= current.Last; number++ {
			r.timestamps[number] = max(r.timestamps[number], timestamp)
		}
		for block := current.First / blockSize; block <= current.Last/blockSize; block++ {
			r.blockMinimums[block] = slices.Min(r.timestamps[block*blockSize:][:blockSize])
		}
	}
}

func (r *resolvedSlots) getMinimum() Timestamp { return slices.Min(r.blockMinimums[:]) }

func (r *resolvedSlots) listBelow(timestamp Timestamp) (slots slot.Set) {
	for number, resolved := range &r.timestamps {
		if resolved < timestamp {
			slots = slots.AppendRange(slot.Range{First: number, Last: number})
		}
	}
	return slots
}
