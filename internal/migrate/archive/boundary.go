package archive

import (
	"fmt"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

const (
	// maxStampInversion is how far the wall time of a record without a timestamp may go back without a step of the clock:
	// a leader and its machine's service both append entries.
	maxStampInversion Time = 10
	// maxClockSkew is how far the timestamps of a shard may differ from the writer's clock. Within it, they are the archive's
	// times, so each time is a cut. Beyond it, the writer's clock replaces them, because no restorable time would be near the present.
	maxClockSkew Time = 5000
)

// updateCompleteTime takes a read that began at readTime, reached the end of the feed, and found the resolved timestamp.
func (s *section) updateCompleteTime(readTime Time, timestamp kv.Timestamp) {
	resolvedTime := Time(timestamp.RoundDown().GetMilliseconds())
	// The timestamp of an idle shard is old until a read has made the shard commit an entry.
	hasAdvanced := s.timestamp != 0 && timestamp != s.timestamp
	switch s.timestamp = timestamp; {
	case timestamp == 0 || resolvedTime > readTime+maxClockSkew || resolvedTime < readTime-maxClockSkew && hasAdvanced:
		s.completeTime = readTime
	case resolvedTime >= readTime-maxClockSkew:
		s.completeTime = max(s.completeTime, resolvedTime)
	}
}

// computeBaseTime returns the first time that a copy can restore. The writer had it at copyTime.
func computeBaseTime(copyTime Time, timestamp kv.Timestamp) Time {
	if stateTime := Time(timestamp.GetMilliseconds()); stateTime <= copyTime+maxClockSkew {
		return max(copyTime, stateTime)
	}
	return copyTime
}

// timeBoundary divides the records of one chain into a prefix up to time, and the rest. Restores, exports and both ends of VisitChanges use it.
type timeBoundary struct {
	time Time
	// laterTime is the highest time of a record after the prefix, or 0.
	laterTime Time
}

// computeRecordTime returns the record's timestamp, unless it has none or that differs from the writer's clock by more than maxClockSkew.
// It then limits the effect of a wrong clock, and of a delayed commit: once a chain is complete up to a time, each further record is later.
func (s *spooledSection) computeRecordTime(record *kv.FeedRecord) Time {
	recordTime := Time(record.WallTime)
	if record.Timestamp == 0 || recordTime > s.receiveTime+maxClockSkew {
		recordTime = min(recordTime, s.receiveTime)
	}
	return max(recordTime, s.absenceTime+1)
}

// isInPrefix takes each record in order.
func (b *timeBoundary) isInPrefix(record *kv.FeedRecord, spooled *spooledSection) (bool, error) {
	recordTime := spooled.computeRecordTime(record)
	if recordTime > b.time {
		b.laterTime = max(b.laterTime, recordTime)
	} else if b.laterTime > recordTime+maxStampInversion {
		return false, fmt.Errorf("the time %v is ambiguous, because the leader's clock went back from %v to %v at record %v: choose a time outside that interval",
			b.time, b.laterTime, recordTime, record.ID)
	}
	return b.laterTime == 0, nil
}
