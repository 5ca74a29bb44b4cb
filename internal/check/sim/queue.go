package sim

import (
	"container/heap"
	"time"
)

// never is later than every true time of a run, and small enough to add to one.
const never time.Duration = 1 << 61

// input is an encoded message or a task.
type input struct {
	message []byte
	run     func()
}

// event runs a task at a true time, or delivers a message to receiver. A message between services has both a task and a receiver.
type event struct {
	input
	receiver *node
	time     time.Duration
	// sequence orders events with equal times.
	sequence uint64
}

// eventQueue implements heap.Interface.
type eventQueue []*event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *eventQueue) Push(e any)   { *q = append(*q, e.(*event)) }

func (q eventQueue) Less(i, j int) bool {
	return q[i].time < q[j].time || q[i].time == q[j].time && q[i].sequence < q[j].sequence
}

func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

func (c *cluster) pushEvent(e *event) {
	c.eventCount++
	e.sequence = c.eventCount
	heap.Push(&c.events, e)
}

// scheduleTask calls run after delay, outside of every node.
func (c *cluster) scheduleTask(delay time.Duration, run func()) {
	c.pushEvent(&event{input: input{run: run}, time: c.now + delay})
}
