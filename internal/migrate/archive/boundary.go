package archive

import (
	"fmt"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

// maxStampInversion is how far a stamp may go back without a step of the clock: a leader and its machine's service both append entries.
const maxStampInversion Time = 10

// timeBoundary divides the records of one chain into a prefix up to time, and the rest. Restores, exports and both ends of VisitChanges use it.
type timeBoundary struct {
	time Time
	// laterTime is the highest time of a record after the prefix, or 0.
	laterTime Time
}

// computeRecordTime limits the effect of a leader's clock that is wrong, and of a delayed commit: once a chain is complete up to a time, each further record is later.
func (s *spooledSection) computeRecordTime(record *kv.FeedRecord) Time {
	return max(min(Time(record.WallTime), s.receiveTime), s.absenceTime+1)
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
