package kv

import (
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
)

// SnapshotVerifier recomputes the state hash from the chunks of a snapshot. A State updates its hash
// incrementally, so only this finds a record that has changed in memory since it was written.
type SnapshotVerifier struct {
	hash       uint64
	feedParser frameParser
}

// VerifyChunk takes the chunks in order. With the last one it compares the hash with the trailer's.
func (v *SnapshotVerifier) VerifyChunk(chunk []byte) error {
	return decodeChunk(chunk, func(record *Record) error {
		switch {
		case record.Kind == recordFeedHeader:
			v.hash += record.feedHeader.computeHash() + record.feedHeader.start.hash
			v.feedParser.recordCount = record.feedHeader.start.recordCount
		case record.Kind == recordSealedSets:
			descriptors, err := decodeDescriptors(record.Value)
			for _, descriptor := range descriptors {
				v.hash += descriptor.computeHash()
			}
			return err
		case record.Kind == recordSlots:
			v.hash += xxhash.Sum64(record.Value)
		case record.Kind == recordFeedData:
			return v.feedParser.parseFrames(record.Value, func(_ []byte, hash uint64) { v.hash += hash })
		case slices.Contains(tableKinds[:], record.Kind) || record.Kind == recordExpiredKey:
			v.hash += summarizeRecord(&record.stored).hash
		case record.Kind == RecordRequest:
			v.hash += computeRequestHash(record.stored.encoded, record.Time)
		case record.Kind == RecordTrailer && record.hash != v.hash:
			return fmt.Errorf("%w: the records have hash %#x, but the state has %#x", wire.ErrMalformed, v.hash, record.hash)
		}
		return nil
	})
}
