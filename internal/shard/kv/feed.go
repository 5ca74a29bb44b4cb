package kv

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
)

// The change feed holds one record for each command that had an effect. It is part of the replicated state,
// and begins with the first entry that has a Stamp (journal/change-feed.md).

// The bounds and the default of Stamp.FeedCapacity, in bytes.
const (
	MinFeedCapacity     = 16 << 10
	DefaultFeedCapacity = 32 << 20
	MaxFeedCapacity     = 4 << 30
)

// The classes of the errors of State.ReadFeed.
var (
	ErrFeedTrimmed = errors.New("the records after the cursor are no longer retained")
	ErrFeedForeign = errors.New("the cursor is from another shard or history")
	// ErrFeedAhead is ErrFeedForeign if the state is known to be current.
	ErrFeedAhead = errors.New("the cursor is beyond the end of the feed")
)

// FeedID identifies a record. As a cursor, it stands for the position after that record.
type FeedID struct {
	// History is drawn for each shard and epoch. It grows along a feed.
	History uint64
	// Number counts the records of a feed from 1, without gaps, across all of its histories.
	Number uint64
}

// The cursors that belong to every feed.
var (
	// FeedOldest precedes the oldest retained record.
	FeedOldest = FeedID{}
	// FeedBeginning precedes record 1.
	FeedBeginning = FeedID{Number: 1}
)

// AppendID appends the text form of id, which is that of an entry of a Redis stream.
func (id FeedID) AppendID(buffer []byte) []byte {
	return strconv.AppendUint(append(strconv.AppendUint(buffer, id.History, 10), '-'), id.Number, 10)
}

// String returns the text form of id.
func (id FeedID) String() string { return string(id.AppendID(nil)) }

// CountRecords returns the number of records of a feed up to the cursor id.
func (id FeedID) CountRecords() uint64 {
	if id == FeedBeginning {
		return 0
	}
	return id.Number
}

// IsBefore reports whether id precedes other in one feed, or in a history that the one of other has replaced.
func (id FeedID) IsBefore(other FeedID) bool {
	return id.History < other.History || id.History == other.History && id.Number < other.Number
}

// ParseFeedID parses the text form of an ID. As in Redis, the number may be omitted.
func ParseFeedID(text string) (id FeedID, err error) {
	history, number, hasNumber := strings.Cut(text, "-")
	if id.History, err = strconv.ParseUint(history, 10, 64); err == nil && hasNumber {
		id.Number, err = strconv.ParseUint(number, 10, 64)
	}
	if err != nil {
		return FeedID{}, fmt.Errorf("feed cursor %.50q is not two unsigned integers joined by a hyphen", text)
	}
	return id, nil
}

// feed is the change feed of a State. The zero value is inactive, and records nothing.
type feed struct {
	feedSettings
	// settingsHash is the hash of feedSettings.
	settingsHash uint64
	ring         feedRing
	// observeRecord, unless nil, receives each new record.
	observeRecord func(encoded []byte)

	context recordContext
	// recorder encodes the record of the executing command, and eventRecorder that of an event which precedes it.
	recorder, eventRecorder feedRecorder
	// requestCommand describes a preparedRequest, and eventCommand an event.
	requestCommand, eventCommand Command
}

// feedSettings is the replicated state that stamps have set.
type feedSettings struct {
	capacity int64
	epochKey uint64
	// historyStarts holds the cursor before the first record of each history, in order.
	historyStarts []FeedID
}

func (f *feed) isActive() bool { return len(f.historyStarts) > 0 }

func (f *feed) getHash() uint64 { return f.settingsHash + f.ring.end.hash }

// finishRecord adds the record of recorder, if it has one.
func (f *feed) finishRecord(recorder *feedRecorder) {
	if encoded := recorder.takeRecord(); len(encoded) > 0 {
		f.addRecord(encoded)
	}
}

func (f *feed) addRecord(encoded []byte) {
	f.ring.appendRecord(encoded)
	if f.ring.trimRecords(f.capacity); f.observeRecord != nil {
		f.observeRecord(encoded)
	}
}

// beginEvent starts a record that no client has caused, in eventRecorder. endEvent adds it.
func (f *feed) beginEvent(op Op, amount int64, keys ...[]byte) {
	command := &f.eventCommand
	command.Op, command.Amount, command.Keys = op, amount, append(command.Keys[:0], keys...)
	f.eventRecorder.command = command
	f.eventRecorder.beginChange(&recordContext{logTime: f.context.logTime, wallTime: f.context.wallTime, timestamp: f.context.timestamp})
}

func (f *feed) endEvent() {
	f.eventRecorder.endChange(&Result{})
	f.finishRecord(&f.eventRecorder)
}

// getID returns the cursor after the first recordCount records.
func (f *feed) getID(recordCount uint64) FeedID {
	for _, start := range slices.Backward(f.historyStarts) {
		if start.Number < recordCount {
			return FeedID{History: start.History, Number: recordCount}
		}
	}
	return FeedBeginning
}

// resolveCursor returns the number of records up to cursor.
func (f *feed) resolveCursor(cursor FeedID) (recordCount uint64, err error) {
	index := slices.IndexFunc(f.historyStarts, func(start FeedID) bool { return start.History == cursor.History })
	switch last := f.getID(f.ring.end.recordCount); {
	case cursor == FeedOldest:
		return f.ring.start.recordCount, nil
	case cursor == FeedBeginning:
	case index < 0 || cursor.Number < f.historyStarts[index].Number:
		return 0, fmt.Errorf("%w: the cursor is %v, and the last record is %v", ErrFeedForeign, cursor, last)
	case index+1 < len(f.historyStarts) && cursor.Number > f.historyStarts[index+1].Number && !defect.FeedIgnoresHistory:
		return 0, fmt.Errorf("%w: the cursor is %v, and a recover or restore has discarded the records after %v",
			ErrFeedForeign, cursor, f.getID(f.historyStarts[index+1].Number))
	case cursor.Number > f.ring.end.recordCount:
		return 0, fmt.Errorf("%w: the cursor is %v, and the last record is %v", ErrFeedAhead, cursor, last)
	default:
		recordCount = cursor.Number
	}
	if oldest := f.ring.start.recordCount; recordCount < oldest && !defect.FeedSkipsTrimmed {
		return 0, fmt.Errorf("%w: the cursor is %v, and the oldest record is %v", ErrFeedTrimmed, cursor, f.getID(oldest+1))
	}
	return max(recordCount, f.ring.start.recordCount), nil
}

// ReadFeed visits the records after cursor, in order, until visit returns false. encoded is the input of FeedRecord.DecodeRecord.
// It is valid only during visit, which must not use s. As after any read, the caller must call CheckIntegrity.
func (s *State) ReadFeed(cursor FeedID, visit func(id FeedID, encoded []byte) bool) error {
	recordCount, err := s.feed.resolveCursor(cursor)
	if err == nil {
		s.feed.ring.visitRecords(recordCount, func(number uint64, encoded []byte) bool { return visit(s.feed.getID(number), encoded) })
	}
	return err
}

// GetFeedEnd returns the cursor after the last record.
func (s *State) GetFeedEnd() FeedID { return s.feed.getID(s.feed.ring.end.recordCount) }

// GetLastChangeID is GetFeedEnd without the last histories that hold only their OpFeedStart.
func (s *State) GetLastChangeID() FeedID {
	recordCount := s.feed.ring.end.recordCount
	for index, start := range slices.Backward(s.feed.historyStarts) {
		if index > 0 && recordCount == start.Number+1 {
			recordCount--
		}
	}
	return s.feed.getID(recordCount)
}

// FeedStatus describes a feed. It is zero while that is inactive.
type FeedStatus struct {
	// RecordCount includes the records that were trimmed.
	RecordCount   uint64 `json:"record_count"`
	RetainedCount uint64 `json:"retained_count"`
	// RetainedBytes is memory that State.GetMemoryUsage excludes.
	RetainedBytes int64 `json:"retained_bytes"`
	CapacityBytes int64 `json:"capacity_bytes"`
}

// GetFeedStatus takes constant time.
func (s *State) GetFeedStatus() FeedStatus {
	start, end := &s.feed.ring.start, &s.feed.ring.end
	return FeedStatus{
		RecordCount: end.recordCount, RetainedCount: end.recordCount - start.recordCount,
		RetainedBytes: end.offset - start.offset, CapacityBytes: s.feed.capacity,
	}
}
