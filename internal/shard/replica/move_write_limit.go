package replica

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/writepolicy"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

const (
	// MinWriteLimit, in bytes a second, lets a release succeed although commits take seconds.
	MinWriteLimit = 8 << 10
	// WriteLimitDuration ends a limit whose mover has failed. It also bounds the delay after one large write.
	WriteLimitDuration = 10 * time.Second
	// writeLimitBurst is the time for which an unused rate accumulates.
	writeLimitBurst = 20 * time.Millisecond
)

// writeLimit is a leader's limit on the writes to the slots that it exports. No result depends on it.
type writeLimit struct {
	// rate is 0 without a limit.
	rate    int64
	id      kv.MoveID
	endTime clock.Instant
	// Each has the whole rate: the payments of small senders do not wait for a bulk load.
	paymentTime, otherTime clock.Instant
}

// LimitMovingWrites limits the writes to the slots of move id to rate bytes a second, for WriteLimitDuration or until its export ends.
func (r *Replica) LimitMovingWrites(id kv.MoveID, rate int64) error {
	if !r.core.IsLeader() {
		return ErrNotLeader
	}
	if status, limit := r.state.GetSlotStatus(), &r.slots.writeLimit; status.GetPhase(id) == kv.PhaseExporting {
		limit.rate, limit.id, limit.endTime = max(rate, MinWriteLimit), id, r.options.Clock.Now().Raw.Add(WriteLimitDuration)
	}
	return nil
}

// findWriteLimit returns the time from which write may be admitted, or nil if it has no limit.
func (r *Replica) findWriteLimit(write *writepolicy.Write) *clock.Instant {
	switch limit := &r.slots.writeLimit; {
	case limit.rate == 0 || r.state.GetSlotPhase(write.Slot) != kv.PhaseExporting:
		return nil
	case write.Class == writepolicy.Payment && write.PrecedingSize <= smallSenderSize:
		return &limit.paymentTime
	default:
		return &limit.otherTime
	}
}

// chargeWrite takes a result of findWriteLimit.
func (l *writeLimit) chargeWrite(openTime *clock.Instant, now clock.Instant, size int) {
	*openTime = max(*openTime, now.Add(-writeLimitBurst)).Add(min(time.Duration(size)*time.Second/time.Duration(l.rate), WriteLimitDuration))
}

// advanceWriteLimit ends the limit when it is due, and returns when it admits further writes.
func (r *Replica) advanceWriteLimit(now clock.Instant) clock.Instant {
	limit, deadline := &r.slots.writeLimit, clock.Never
	if limit.rate == 0 {
		return deadline
	}
	// A backward step of the clock ends it too.
	if status := r.state.GetSlotStatus(); now >= limit.endTime || limit.endTime.Sub(now) > WriteLimitDuration || status.GetPhase(limit.id) != kv.PhaseExporting {
		*limit = writeLimit{}
	}
	for _, openTime := range [...]clock.Instant{limit.paymentTime, limit.otherTime} {
		if limit.rate > 0 && openTime > now {
			deadline = min(deadline, openTime, limit.endTime)
		}
	}
	return deadline
}
