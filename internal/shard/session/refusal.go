package session

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

const (
	// RefusalMargin allows for writes that were in transit when a refusal was sent.
	RefusalMargin = 10 * time.Millisecond
	// MaxRefusalDuration lets a client that never stops sending recover.
	MaxRefusalDuration = 500 * time.Millisecond
	// backlogInputSize is the size of one read from which more input is assumed to be in transit.
	backlogInputSize = 16 << 10
)

// writeRefusal is the period in which arriving writes count as pipelined behind a refused write. They are
// refused too: otherwise the client's retry of the first would execute after them.
type writeRefusal struct {
	endTime, latestEndTime clock.Instant
}

func (w *writeRefusal) coversArrival(arrivalTime clock.Instant) bool {
	return arrivalTime < w.endTime && !defect.RefusalOvertaken
}

func (w *writeRefusal) beginRefusal(now clock.Instant) {
	w.latestEndTime = now.Add(MaxRefusalDuration)
	w.extendTo(now.Add(RefusalMargin))
}

func (w *writeRefusal) extendTo(endTime clock.Instant) {
	if endTime > w.endTime {
		w.endTime = endTime
	}
}

// extendForQueue covers the writes that have arrived while reads delayed the refusal of an earlier one.
func (w *writeRefusal) extendForQueue(now clock.Instant) { w.extendTo(min(now, w.latestEndTime)) }

// extendForBacklog continues the refusal while the rest of a long pipeline arrives.
func (w *writeRefusal) extendForBacklog(arrivalTime, now clock.Instant) {
	if !w.coversArrival(arrivalTime) {
		return
	}
	if endTime := now.Add(RefusalMargin); endTime < w.latestEndTime {
		w.extendTo(endTime)
	}
}

// extendForPause continues the refusal at the end of a pause of the input that overlapped it. Writes that
// arrived in time are still in the socket.
func (w *writeRefusal) extendForPause(pauseTime, now clock.Instant) {
	if w.coversArrival(pauseTime) && pauseTime < w.latestEndTime {
		w.extendTo(now.Add(RefusalMargin))
	}
}
