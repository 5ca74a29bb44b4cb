package kv

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/changereader"
	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// Timestamp is the commit timestamp of an entry.
type Timestamp = changereader.Timestamp

// opClock is an annotation that precedes the opStamp of its batch, and needs raft.FeatureVersionCuts. It is followed by
// ClockSettings.Floor and, unless it keeps the limit, commitClock.limitOffset, as varints. The first one starts the clock.
const opClock Op = 70

// commitClock is the hybrid logical clock of a shard. It advances when a Stamp is applied, so a leader and its machine's
// service need not agree on anything when they append entries (journal/commit-timestamps.md).
type commitClock struct {
	// timestamp is that of the last entry with a Stamp, or 0 before the first opClock. GetHash covers it through the feed's records.
	timestamp mirrored[Timestamp]
	// A wall time counts only up to limitOffset plus the log time, which no minority of the clocks can advance.
	limitOffset mirrored[WallTime]
}

// ClockSettings is what a leader tells the clock.
type ClockSettings struct {
	// Floor is below the timestamp of the entry.
	Floor Timestamp
	// If HasLimit, wall times count up to Limit at the log time LimitTime, and that limit advances with the log time.
	HasLimit  bool
	Limit     WallTime
	LimitTime raft.LogTime
}

func convertLogTime(logTime raft.LogTime) WallTime {
	return WallTime(time.Duration(logTime).Milliseconds())
}

// AppendClockSettings begins a batch with settings. A Stamp must follow.
func AppendClockSettings(batch []byte, settings ClockSettings) []byte {
	element := wire.AppendUint(append(make([]byte, 0, MaxStampSize), byte(opClock)), min(max(settings.Floor, 0), changereader.MaxTimestamp))
	if settings.HasLimit {
		element = binary.AppendVarint(element, int64(settings.Limit-convertLogTime(settings.LimitTime)))
	}
	return wire.AppendBytes(batch, element)
}

// GetTimestamp returns the resolved timestamp: every later record of the feed has a higher one. It is 0 before feature version 6.
func (s *State) GetTimestamp() Timestamp {
	s.keys.isCorrupt = s.keys.isCorrupt || !s.clock.timestamp.isIntact() || !s.clock.limitOffset.isIntact()
	return s.clock.timestamp.value
}

// ComputeWallTimeLimit returns the highest wall time that counts in an entry with logTime.
func (s *State) ComputeWallTimeLimit(logTime raft.LogTime) WallTime {
	return s.clock.limitOffset.value + convertLogTime(logTime)
}

// ObserveTimestamp puts the timestamps of all later entries above timestamp.
func (s *State) ObserveTimestamp(timestamp Timestamp) {
	s.clock.timestamp.setValue(max(s.GetTimestamp(), timestamp))
}

func (s *State) applyClockSettings(encoded []byte) error {
	reader := wire.NewReader(encoded)
	s.ObserveTimestamp(max(1, readTimestamp(&reader)))
	if reader.Len() > 0 {
		s.clock.limitOffset.setValue(WallTime(reader.ReadInt()))
	}
	return reader.Finish()
}

// advanceClock returns the timestamp of the entry that is stamped with wallTime, or 0 if the clock has not started.
func (s *State) advanceClock(wallTime WallTime) Timestamp {
	previous := s.GetTimestamp()
	if previous == 0 {
		return 0
	}
	if defect.Cut != defect.WallTimeUnlimited {
		wallTime = min(wallTime, s.ComputeWallTimeLimit(s.GetTime()))
	}
	s.ObserveTimestamp(min(max(previous+1, changereader.ConvertMilliseconds(int64(wallTime))), changereader.MaxTimestamp))
	return s.GetTimestamp()
}

func readTimestamp(reader *wire.Reader) Timestamp {
	return Timestamp(reader.ReadBounded(uint64(changereader.MaxTimestamp)))
}

// appendClock ends the RecordHeader of a snapshot.
func (c *commitClock) appendClock(header []byte) []byte {
	return binary.AppendVarint(wire.AppendUint(header, c.timestamp.value), int64(c.limitOffset.value))
}

// RaiseSnapshotTimestamp returns the first chunk of a snapshot whose state has observed timestamp.
func RaiseSnapshotTimestamp(firstChunk []byte, timestamp Timestamp) ([]byte, error) {
	reader := wire.NewReader(firstChunk)
	header := Record{Kind: RecordKind(readByte(&reader))}
	if header.Kind != RecordHeader {
		reader.Fail("the snapshot begins with a record of kind %d", header.Kind)
		return nil, reader.Err()
	}
	readElement(&reader, nil, &header)
	raised := wire.AppendUint(wire.AppendUint([]byte{byte(RecordHeader), cutsSnapshotVersion}, header.Time), header.lastGeneration)
	raised = (&commitClock{newMirrored(max(header.Timestamp, timestamp)), newMirrored(header.limitOffset)}).appendClock(raised)
	return append(raised, firstChunk[len(firstChunk)-reader.Len():]...), reader.Err()
}

// timestampFlag marks a Timestamp in the field of a feed record that has a WallTime before feature version 6.
const timestampFlag = uint64(changereader.MaxTimestamp) + 1

func (c *recordContext) encodeTime() uint64 {
	if c.timestamp == 0 {
		return uint64(c.wallTime)
	}
	return timestampFlag | uint64(c.timestamp)
}

func (r *FeedRecord) readTime(reader *wire.Reader) {
	encoded := reader.ReadBounded(math.MaxInt64)
	if r.Timestamp, r.WallTime = 0, WallTime(encoded); encoded/timestampFlag == 1 {
		r.Timestamp = Timestamp(encoded - timestampFlag)
		r.WallTime = WallTime(r.Timestamp.GetMilliseconds())
	}
}
