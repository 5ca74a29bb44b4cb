package eventloop

import (
	"container/heap"
	"time"
)

// Timer runs a callback on the loop after a delay. It is timed on the host's monotonic clock,
// which no injected clock fault affects.
type Timer struct {
	loop     *Loop
	callback func()
	// The callback may run from earliestTime on, and wakes the loop at deadline.
	earliestTime, deadline time.Duration
	index                  int // in Loop.timers, or -1
}

// NewTimer returns a stopped timer.
func (l *Loop) NewTimer(callback func()) *Timer {
	return &Timer{loop: l, callback: callback, index: -1}
}

// Reset schedules the callback to run once after delay, in place of any earlier schedule.
func (t *Timer) Reset(delay time.Duration) { t.ResetWithin(delay, delay) }

// ResetWithin is Reset with maxDelay, but an iteration that runs anyway after minDelay calls the callback if no timer
// with an earlier deadline is still scheduled. That saves a wake-up (journal/node-cost.md).
func (t *Timer) ResetWithin(minDelay, maxDelay time.Duration) {
	now := readMonotonic()
	t.earliestTime, t.deadline = now+max(min(minDelay, maxDelay), 1), now+max(maxDelay, 1)
	if t.IsScheduled() {
		heap.Fix(&t.loop.timers, t.index)
	} else {
		heap.Push(&t.loop.timers, t)
	}
}

// Stop cancels the schedule, if there is one.
func (t *Timer) Stop() {
	if t.IsScheduled() {
		heap.Remove(&t.loop.timers, t.index)
	}
}

// IsScheduled reports whether the callback is still to run.
func (t *Timer) IsScheduled() bool { return t.index >= 0 }

func (l *Loop) runTimers(now time.Duration) {
	for len(l.timers) > 0 && l.timers[0].earliestTime <= now {
		heap.Pop(&l.timers).(*Timer).callback()
	}
}

// timerHeap implements heap.Interface, with the earliest deadline first.
type timerHeap []*Timer

func (h timerHeap) getNextDeadline() time.Duration {
	if len(h) == 0 {
		return Forever
	}
	return h[0].deadline
}

func (h timerHeap) Len() int           { return len(h) }
func (h timerHeap) Less(i, j int) bool { return h[i].deadline < h[j].deadline }

func (h timerHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}

func (h *timerHeap) Push(element any) {
	timer := element.(*Timer)
	timer.index = len(*h)
	*h = append(*h, timer)
}

func (h *timerHeap) Pop() any {
	last := len(*h) - 1
	timer := (*h)[last]
	(*h)[last], timer.index = nil, -1
	*h = (*h)[:last]
	return timer
}
