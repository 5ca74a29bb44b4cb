package kv

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/cespare/xxhash/v2"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// The elements of a snapshot that only an active feed has. DecodeSnapshotChunk skips them.
const (
	// recordFeedHeader is followed by a feedHeader. It is in the first chunk.
	recordFeedHeader RecordKind = iota + 12
	// recordFeedData is followed by a length and that many bytes of the stream of a feedRing.
	recordFeedData
	// recordExpiredKey is a RecordKey whose expiry the feed has yet to report.
	recordExpiredKey
)

// feedHeader is everything of a feed except its records.
type feedHeader struct {
	feedSettings
	startTime raft.LogTime
	start     feedMark
	endCount  uint64
}

func (s *feedSettings) appendSettings(buffer []byte) []byte {
	buffer = wire.AppendUint(wire.AppendUint(wire.AppendUint(buffer, s.capacity), s.epochKey), len(s.historyStarts))
	for _, start := range s.historyStarts {
		buffer = wire.AppendUint(wire.AppendUint(buffer, start.History), start.Number)
	}
	return buffer
}

func (s *feedSettings) computeHash() uint64 { return xxhash.Sum64(s.appendSettings(nil)) }

// beginFeedSnapshot appends the recordFeedHeader, and pins the retained records.
func (s *State) beginFeedSnapshot(buffer []byte) []byte {
	if !s.feed.isActive() {
		return buffer
	}
	ring := &s.feed.ring
	ring.pinnedStart, ring.pinnedEnd = ring.start.offset, ring.end.offset
	buffer = wire.AppendUint(s.feed.appendSettings(append(buffer, byte(recordFeedHeader))), s.keys.retentionStart.value)
	buffer = wire.AppendUint(wire.AppendUint(wire.AppendUint(buffer, ring.start.recordCount), ring.start.offset), ring.start.hash)
	return wire.AppendUint(buffer, ring.end.recordCount)
}

func readFeedHeader(reader *wire.Reader) *feedHeader {
	header := &feedHeader{feedSettings: feedSettings{capacity: int64(reader.ReadBounded(MaxFeedCapacity)), epochKey: reader.ReadUint()}}
	for range reader.ReadCount(2) {
		header.historyStarts = append(header.historyStarts, FeedID{History: reader.ReadUint(), Number: reader.ReadUint()})
	}
	header.startTime = raft.LogTime(readAmount(reader))
	header.start = feedMark{recordCount: reader.ReadUint(), offset: int64(reader.ReadBounded(math.MaxInt64 / 2)), hash: reader.ReadUint()}
	header.endCount = reader.ReadUint()
	return header
}

// FindSnapshotCursor returns the cursor from which the feed continues a snapshot, given its first chunk. It
// returns FeedBeginning and false if the feed was not active: changes before its first record may then be missing.
func FindSnapshotCursor(firstChunk []byte) (cursor FeedID, isActive bool, err error) {
	var header feedHeader
	err = decodeChunk(firstChunk, func(record *Record) error {
		if record.Kind == recordFeedHeader {
			header = *record.feedHeader
		}
		return nil
	})
	described := feed{feedSettings: header.feedSettings}
	return described.getID(header.endCount), described.isActive(), err
}

func (r *feedRing) isPinned() bool { return r.pinnedStart < r.pinnedEnd }

// appendPinned performs one step of a snapshot.
func (r *feedRing) appendPinned(buffer []byte) []byte {
	data := r.readBytes(r.pinnedStart, int(min(r.pinnedEnd-r.pinnedStart, snapshotStepSize)))
	buffer = wire.AppendBytes(append(buffer, byte(recordFeedData)), data)
	r.unpinUpTo(r.pinnedStart + int64(len(data)))
	return buffer
}

func (r *feedRing) unpinUpTo(offset int64) {
	r.pinnedStart = offset
	r.freeUnusedBlocks()
}

func (s *State) restoreFeedHeader(header *feedHeader) {
	s.feed.feedSettings, s.feed.settingsHash = header.feedSettings, header.computeHash()
	s.feed.ring.freeMemory()
	s.feed.ring = feedRing{start: header.start, end: header.start, blockOffset: header.start.offset}
	s.feedParser.recordCount = header.start.recordCount
	s.keys.retainExpiredKeys(header.startTime)
}

// frameParser splits the recordFeedData elements of a snapshot into records.
type frameParser struct {
	// pending is the beginning of a frame.
	pending     []byte
	recordCount uint64
}

// parseFrames visits the records that data completes, with their hashes.
func (p *frameParser) parseFrames(data []byte, visit func(encoded []byte, hash uint64)) error {
	p.pending = append(p.pending, data...)
	for rest := p.pending; ; {
		size, fieldSize := binary.Uvarint(rest)
		if fieldSize <= 0 || len(rest) < fieldSize+checksumSize || size > uint64(len(rest)-fieldSize-checksumSize) {
			if len(rest) < len(p.pending) {
				p.pending = append(p.pending[:0], rest...)
			}
			return nil
		}
		encoded := rest[fieldSize:][:size]
		p.recordCount++
		hash := computeRecordHash(encoded, p.recordCount)
		if rest = rest[fieldSize+len(encoded):]; !hasChecksum(rest, hash) {
			return fmt.Errorf("%w: feed record %d does not match its checksum", wire.ErrMalformed, p.recordCount)
		}
		visit(encoded, hash)
		rest = rest[checksumSize:]
	}
}
