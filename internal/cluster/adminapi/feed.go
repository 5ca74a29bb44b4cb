package adminapi

import (
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// FeedPath takes a FeedRequest on a leader, and returns a FeedPage. The read is linearizable.
const FeedPath = "/v1/backup/feed"

// MaxFeedPageSize bounds the response of FeedPath. It exceeds the largest record in base64.
const MaxFeedPageSize = 256 << 20

// FeedRequest asks for the records after Cursor, or with IsFromEnd for the end of the feed.
type FeedRequest struct {
	Cursor    kv.FeedID `json:"cursor"`
	IsFromEnd bool      `json:"is_from_end"`
	// MinTimestamp makes the shard commit an entry if it has yet to resolve that timestamp. A later page shows the result.
	MinTimestamp kv.Timestamp `json:"min_timestamp"`
}

// FeedPage holds consecutive records of one history.
type FeedPage struct {
	// Gap, unless empty, says why the records after the cursor are unavailable. No other field is set.
	Gap string `json:"gap,omitempty"`
	// Records holds RecordCount values of kv.FeedRecord.Encoded, each after its length. Cursor follows them.
	Records     []byte    `json:"records"`
	RecordCount int       `json:"record_count"`
	Cursor      kv.FeedID `json:"cursor"`
	IsAtEnd     bool      `json:"is_at_end"`
	// The remaining fields describe the shard at the end of its feed.
	Timestamp   kv.Timestamp `json:"timestamp"`
	LogTime     raft.LogTime `json:"log_time_ns"`
	ServedSlots slot.Set     `json:"served_slots"`
}
