package changereader

import "time"

// Timestamp is the commit timestamp of a log entry, from the hybrid logical clock of its shard (docs/internals/cuts.md).
// It counts Unix microseconds: the leader's wall time supplies the milliseconds, and the rest orders the entries that share one.
// 0 stands for an entry from before feature version 6.
type Timestamp int64

// MaxTimestamp is in the year 3111.
const MaxTimestamp Timestamp = 1<<55 - 1

const timestampsPerMillisecond = 1000

// ConvertMilliseconds returns the first timestamp of a Unix time in milliseconds. The result leaves room for further entries.
func ConvertMilliseconds(milliseconds int64) Timestamp {
	return Timestamp(min(max(milliseconds, 0), int64(MaxTimestamp)/2/timestampsPerMillisecond) * timestampsPerMillisecond)
}

// GetMilliseconds returns the Unix time of t.
func (t Timestamp) GetMilliseconds() int64 { return int64(t / timestampsPerMillisecond) }

// GetTime returns t as a wall time.
func (t Timestamp) GetTime() time.Time { return time.UnixMicro(int64(t)).UTC() }

// RoundUp returns the last timestamp of the millisecond of t. A cut there orders the writes to different shards by their wall times alone.
func (t Timestamp) RoundUp() Timestamp {
	return t - t%timestampsPerMillisecond + timestampsPerMillisecond - 1
}

// RoundDown returns the last timestamp up to t that ends a millisecond, or 0.
func (t Timestamp) RoundDown() Timestamp { return max(t-(t+1)%timestampsPerMillisecond, 0) }
