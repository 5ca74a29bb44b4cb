package replica

import (
	"errors"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// A write in the log cannot be refused any more, so the leader admits one only if it will commit well within
// request_timeout. The backlog is the size of what waits for its commit or apply, timed out or not. It may
// reach the window: minWindowSize plus the size that the shard committed within the last target latency. The
// window thus doubles with each commit until the latency reaches the target, and is at its minimum after an idle
// period, when the shard's share of the disk is unknown (journal/write-admission.md).

// ErrThrottled means that the write was not admitted yet. The caller may propose it again after the next Process.
var ErrThrottled = errors.New("the write must wait for the commit of earlier writes")

// ErrPaced is ErrThrottled for a bulk write that yields to payments, or a write that outruns a move. Other writes may still be admitted.
var ErrPaced = errors.New("the bulk write must wait for its share of the shard's capacity")

const (
	// minWindowSize must commit within request_timeout on all shards of one disk at once.
	minWindowSize = 64 << 10
	// maxWindowSize bounds the backlog that meets a sudden fall of the commit rate.
	maxWindowSize = 2 << 20
	// maxUnsyncedSize bounds the memory of a leader whose followers commit without its disk.
	maxUnsyncedSize = 32 << 20

	// The target latency is request_timeout / queueDelayDivisor plus commitRoundTripCount round trips, which
	// a smaller window would not shorten, and at most the maximum latency, request_timeout / maxLatencyDivisor.
	// The rest is a margin: a log write that needs a new segment takes several times as long as the others.
	queueDelayDivisor    = 12
	commitRoundTripCount = 4
	maxLatencyDivisor    = 2
	// largeWriteLatencyFactor multiplies the target for a single large write, whose own transfer may take that long.
	largeWriteLatencyFactor = 2
	// The estimate of the round trip rises by at most the elapsed time / roundTripRiseDivisor.
	roundTripRiseDivisor = 8

	// A sender with at most smallSenderSize in flight may exceed the window, so that it does not wait
	// for a bulk load. Such writes share reserveSize, of which each commit restores its size / reserveShareDivisor.
	smallSenderSize     = 16 << 10
	reserveSize         = 64 << 10
	reserveShareDivisor = 2
)

// admissionControl holds the measurements from which the window is computed.
type admissionControl struct {
	// withinTarget and withinMax measure the commits within the target latency and the maximum latency.
	withinTarget, withinMax commitMeter
	// steadySize is the last size of withinMax outside an overload. A load that needed no throttling is not
	// the cause of a rise in latency, so it keeps its rate up to the maximum latency.
	steadySize int
	// overloadEndTime is request_timeout after the window was last found closed.
	overloadEndTime clock.Instant
	// roundTrip is the recent minimum of the time in which a majority acknowledges a round, which includes
	// no disk write. Its last sample was the round sent at roundSendTime and confirmed at roundTripTime.
	roundTrip                    time.Duration
	roundSendTime, roundTripTime clock.Instant
	// largeWriteTime is the earliest admission of a write above minWindowSize.
	largeWriteTime  clock.Instant
	largeWriteDelay time.Duration
	usedReserveSize int
	// isStalled is true from the timeout of a write until the shard's next progress.
	isStalled bool
}

// admitWrite returns nil, ErrThrottled or ErrOverloaded for a write of size bytes whose sender has
// precedingSize bytes in flight.
func (r *Replica) admitWrite(now clock.Instant, size, precedingSize int) error {
	admission := &r.writes.admission
	if r.isWindowOpen(now) && (size <= minWindowSize || now >= admission.largeWriteTime) {
		return nil
	}
	admission.overloadEndTime = now.Add(r.options.RequestTimeout)
	switch {
	case admission.isStalled:
		return ErrOverloaded
	case precedingSize+size <= smallSenderSize && admission.usedReserveSize < reserveSize:
		admission.usedReserveSize += size
		return nil
	}
	return ErrThrottled
}

func (r *Replica) isWindowOpen(now clock.Instant) bool {
	if r.core.IsApplyLagging() || r.core.GetUnsyncedSize() >= maxUnsyncedSize || r.isSnapshotOverdue() {
		return false
	}
	backlogSize := r.core.GetBacklogSize() + len(r.writes.open) + r.writes.copyWeight + r.writes.openCopyWeight
	return backlogSize < minWindowSize || backlogSize < r.computeWindowSize(now)
}

func (r *Replica) computeWindowSize(now clock.Instant) int {
	admission := &r.writes.admission
	steadySize := min(admission.steadySize, admission.withinMax.getSize(now, r.getMaxLatency()))
	return minWindowSize + max(admission.withinTarget.getSize(now, r.getTargetLatency()), steadySize)
}

func (r *Replica) getTargetLatency() time.Duration {
	return min(r.options.RequestTimeout/queueDelayDivisor+commitRoundTripCount*r.writes.admission.roundTrip, r.getMaxLatency())
}

func (r *Replica) getMaxLatency() time.Duration { return r.options.RequestTimeout / maxLatencyDivisor }

func (r *Replica) recordCommit(size int, latency time.Duration) {
	admission := &r.writes.admission
	admission.withinTarget.addCommit(r.now, r.getTargetLatency(), size, latency)
	admission.withinMax.addCommit(r.now, r.getMaxLatency(), size, latency)
	if r.now >= admission.overloadEndTime {
		admission.steadySize = admission.withinMax.size
	}
	admission.usedReserveSize = max(0, admission.usedReserveSize-size/reserveShareDivisor)
	if size > minWindowSize {
		r.delayLargeWrite(size, latency)
	}
}

// delayLargeWrite continues where the window cannot shrink, at one write. The delay before the next large
// write is a decaying sum of the excess latency. It is randomized, so that the shards of a disk alternate.
func (r *Replica) delayLargeWrite(size int, latency time.Duration) {
	admission := &r.writes.admission
	admission.largeWriteDelay -= admission.largeWriteDelay / latencyWeightDivisor
	if excess := latency - min(largeWriteLatencyFactor*r.getTargetLatency(), r.getMaxLatency()); excess < 0 || size > r.computeWindowSize(r.now) {
		admission.largeWriteDelay = min(max(0, admission.largeWriteDelay+excess), r.options.RequestTimeout-r.getMaxLatency())
	}
	admission.largeWriteTime = r.now.Add(admission.largeWriteDelay - time.Duration(r.random.Int64N(int64(admission.largeWriteDelay/4)+1)))
}

// measureRoundTrip takes a sample if a majority has acknowledged another round.
func (r *Replica) measureRoundTrip() {
	admission := &r.writes.admission
	if sendTime, found := r.core.GetConfirmedSendTime(); found && sendTime != admission.roundSendTime {
		admission.roundTrip = max(0, min(r.now.Sub(sendTime), admission.roundTrip+r.now.Sub(admission.roundTripTime)/roundTripRiseDivisor))
		admission.roundSendTime, admission.roundTripTime = sendTime, r.now
	}
}
