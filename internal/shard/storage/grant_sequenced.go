package storage

import (
	"github.com/bellhaven-pay/leasekv/internal/shard/grant"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// sequencedEntries is the part of a grantWriter that takes the entries that the service appends under a raft.Permit.
type sequencedEntries struct {
	// untakenSequenced collects the result of the next TakeSequenced.
	untakenSequenced []raft.Entry
	// permitPosition is raft.Permit.Position under the open grant.
	permitPosition uint64
}

// TakeSequenced implements raft.Grant.
func (g *grantWriter) TakeSequenced() []raft.Entry {
	if g.segment != nil {
		g.consumeSequenced(0)
	}
	entries := g.untakenSequenced
	g.untakenSequenced = entries[:0]
	return entries
}

// RevokePermit implements raft.Grant.
func (g *grantWriter) RevokePermit() {
	if g.segment != nil {
		g.segment.Sequenced.InsertGap()
		g.consumeSequenced(grant.GapSize)
		g.permitPosition = g.segment.Sequenced.SkipGap()
	}
}

// consumeSequenced leaves keptSize bytes in the ring.
func (g *grantWriter) consumeSequenced(keptSize uint64) {
	for ring := &g.segment.Sequenced; ring.GetUsedSize() > keptSize; {
		var err error
		if g.buffer, err = ring.ConsumeRecord(g.buffer); err == nil {
			err = g.terms.DecodeNextRecord(g.buffer, max(g.submittedIndex, g.terms.StartIndex), &g.record)
		}
		if err != nil {
			// Followers may hold the entry, so this leader must not append another at its index.
			panic(g.store.wrapError(err))
		}
		g.untakenSequenced, g.submittedIndex, g.hasNewRecords = append(g.untakenSequenced, g.record.Entries...), getEndIndex(g.record.Entries), true
	}
}

// PublishResults implements raft.Grant.
func (g *grantWriter) PublishResults(results []byte) {
	if g.segment == nil {
		return
	}
	if g.buffer = grant.AppendResults(g.buffer[:0], g.terms.ID, results); !g.segment.Results.PublishRecord(g.buffer) {
		g.CloseGrant()
	}
	g.store.options.Service.WakeService()
}
