package eventloop

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

// A proxy's request passes several sockets. If each iteration reads all and then writes all, every hop takes most of
// an iteration. Stages let the process function put each write directly behind the read that causes it.
// Each has an epoll set of its own, so its events never wait behind a backlog of other clients (journal/gateway-scheduling.md).

// Stage numbers the groups of client connections whose events the process function dispatches, from 1.
type Stage uint8

const (
	// maxStageDelay bounds the age of the input that a timer can find unread, and mistake for silence.
	maxStageDelay = time.Millisecond
	// laggingPollCount replaces the one poll of DispatchStage in a lagging loop, which would otherwise fall ever further behind.
	laggingPollCount = 32
)

type stageSets struct {
	// epollFDs is indexed by Stage. Its first element is unused.
	epollFDs []int
	events   []unix.EpollEvent
	pollTime time.Duration
}

// AddStage returns a new stage. The process function must call DispatchStage for it.
func (l *Loop) AddStage() (Stage, error) {
	fd, err := l.openInnerSet()
	if err != nil {
		return 0, fmt.Errorf("create the epoll set of a stage: %w", err)
	}
	if l.stages.events == nil {
		l.stages.epollFDs, l.stages.events = []int{-1}, make([]unix.EpollEvent, maxEventCount)
	}
	l.stages.epollFDs = append(l.stages.epollFDs, fd)
	return Stage(len(l.stages.epollFDs) - 1), nil
}

// SetStage leaves the events of the connection to DispatchStage, unless stage is 0.
func (c *Conn) SetStage(stage Stage) {
	if stage == 0 || c.state == stateClosed {
		return
	}
	c.changeEpollSet(func(source *source) {
		source.stage, source.handleEvent = stage, func(events uint32) {
			c.readIteration = 0
			c.handleEvent(events)
		}
	})
}

// DispatchStage handles the events that stage has now, including those that have arrived during this iteration.
func (l *Loop) DispatchStage(stage Stage) {
	l.stages.pollTime = readMonotonic()
	for pollCount := 1; l.pollStage(stage) > 0 && l.isLagging && pollCount < laggingPollCount; {
		pollCount++
	}
}

func (l *Loop) pollStage(stage Stage) (eventCount int) {
	// With a timeout of 0, the call fails only for an invalid argument.
	eventCount, err := waitEpoll(l.stages.epollFDs[stage], l.stages.events, 0)
	if err != nil {
		panic(err)
	}
	for _, event := range l.stages.events[:eventCount] {
		l.sources[event.Fd].handleEvent(event.Events)
	}
	return eventCount
}

// dispatchOverdueStages precedes the timers.
func (l *Loop) dispatchOverdueStages() {
	if len(l.stages.epollFDs) == 0 {
		return
	}
	if now := readMonotonic(); now-l.stages.pollTime >= maxStageDelay && l.timers.getNextDeadline() <= now {
		for stage := range Stage(len(l.stages.epollFDs) - 1) {
			l.DispatchStage(stage + 1)
		}
	}
}

// FlushOutput writes Output now instead of at the end of the iteration, unless that is bulk work.
func (c *Conn) FlushOutput() {
	if c.isDirty && c.CountUnsent() < BulkSize && !c.hasBulkOutput && !c.loop.areClientsCut {
		c.writeOutput(BulkSize)
		c.isDirty = true // It is still in Loop.dirtyConns.
	}
}
