package service

import (
	"github.com/bellhaven-pay/leasekv/internal/shard/storage"
)

// StalledGrant has synced records that its node does not consume, and therefore omits from its own storage.LogEnd.
type StalledGrant struct {
	Shard       int
	DirectoryID storage.DirectoryID
	End         storage.GrantEnd
}

// consumption is the last observation of a grant's memory, which is gone once the grant has ended.
type consumption struct {
	consumedSize, checkpointBatch uint64
	isStalled                     bool
}

func (g *openGrant) observeConsumption() {
	ring := &g.segment.Published
	consumedSize := ring.GetConsumedSize()
	isStalled := !ring.IsEmpty() && (g.hasEnded || consumedSize == g.consumption.consumedSize)
	g.consumption = consumption{consumedSize, g.segment.GetCheckpoint().Batch, isStalled}
}

// ListStalledGrants returns, in no order, the newest grant of each node that has consumed nothing of it since the last call,
// or had not consumed all of it at its end. The host records each End outside the volume of the log.
func (s *Service) ListStalledGrants() (stalledGrants []StalledGrant) {
	for shard, owner := range s.members {
		g := owner.newest
		if !g.hasEnded {
			g.observeConsumption()
		}
		if g.consumption.isStalled {
			stalled := StalledGrant{Shard: shard, End: storage.GrantEnd{Batch: max(g.terms.OpeningBatch, g.consumption.checkpointBatch), ID: g.terms.ID, Index: g.syncedIndex}}
			copy(stalled.DirectoryID[:], g.terms.DirectoryID)
			stalledGrants = append(stalledGrants, stalled)
		}
	}
	return stalledGrants
}
