package kv

import (
	"errors"
	"fmt"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// ErrFeedUnknown is the error of FeedStream.ReadRecords for a cursor that a starting shard may have issued meanwhile.
var ErrFeedUnknown = errors.New("this node has yet to learn that the shard has started")

// FeedStream joins the feeds of the shards that have had one number. A retirement trims all records, and a new shard continues the stream.
type FeedStream struct {
	// State is nil if no shard has the number at present.
	State *State
	// RetiredEnd is the cursor after the last record of the retired shards, or FeedBeginning.
	RetiredEnd FeedID
	// IsStarting is true if State is nil because the shard is new.
	IsStarting bool
}

// GetLogTime returns 0 if State is nil.
func (s FeedStream) GetLogTime() raft.LogTime {
	if s.State == nil {
		return 0
	}
	return s.State.GetTime()
}

// GetEnd returns the cursor after the last record.
func (s FeedStream) GetEnd() FeedID {
	if s.State == nil || s.State.GetFeedEnd() == FeedBeginning {
		return s.RetiredEnd
	}
	return s.State.GetFeedEnd()
}

// ReadRecords is State.ReadFeed.
func (s FeedStream) ReadRecords(cursor FeedID, visit func(id FeedID, encoded []byte) bool) error {
	switch {
	case cursor == s.RetiredEnd:
		cursor = FeedBeginning
	case cursor == FeedOldest:
	case cursor == FeedBeginning || cursor.History == s.RetiredEnd.History && cursor.Number < s.RetiredEnd.Number:
		return fmt.Errorf("%w: the cursor is %v, and the shard was retired after record %v", ErrFeedTrimmed, cursor, s.RetiredEnd)
	case s.IsStarting:
		return ErrFeedUnknown
	case s.State == nil:
		return fmt.Errorf("%w: the cursor is %v, and the last record is %v", ErrFeedForeign, cursor, s.RetiredEnd)
	}
	if s.State == nil {
		return nil
	}
	return s.State.ReadFeed(cursor, visit)
}
