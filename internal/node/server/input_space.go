package server

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
)

// Input that the shard cannot take yet stays in the sockets, so that it causes no eviction.
const (
	// maxWriteBacklog bounds the parsed requests behind a waiting write while memory is scarce, or minThrottledCount sessions are
	// throttled. Otherwise one iteration parses 150,000 writes that cannot start, which costs a starved leader its term.
	maxWriteBacklog   = 16
	minThrottledCount = 16
	// largeBufferInterval separates large buffers beyond the free memory, which stalled clients may hold until their eviction.
	largeBufferInterval = 100 * time.Millisecond
)

func (c *connection) hasWriteBacklog() bool {
	return c.session.CountBehindNextWrite() >= maxWriteBacklog && (c.server.isMemoryScarce() || c.server.backend.CountThrottled() >= minThrottledCount)
}

// limitPartialInput pauses a large incomplete request while memory is scarce, until space for all of it is reserved.
func (c *connection) limitPartialInput(consumed int) {
	if consumed > 0 {
		c.releaseInputSpace()
	}
	if c.keptInputSize >= eventloop.BulkSize && !c.isPaused && !c.hasInputSpace && c.server.isMemoryScarce() {
		c.awaitsInputSpace = true
		c.server.inputWaiters.Push(c)
		c.pauseInput()
	}
}

func (c *connection) releaseInputSpace() {
	if c.hasInputSpace {
		c.hasInputSpace = false
		c.server.reservedInputSize -= kv.MaxCommandSize
	}
}

func (s *Server) hasFreeMemory() bool {
	return s.counters.BufferBytes+s.reservedInputSize < s.settings.MaxBufferMemory/4*3
}

// admitLargeBuffer reports whether one more large request or reply may take memory now.
func (s *Server) admitLargeBuffer() bool {
	if !s.hasFreeMemory() && time.Since(s.largeBufferTime) < largeBufferInterval {
		return false
	}
	s.largeBufferTime = time.Now()
	return true
}

// grantInputSpace resumes the paused requests in FIFO order.
func (s *Server) grantInputSpace() {
	for s.inputWaiters.GetLength() > 0 {
		if c := *s.inputWaiters.Peek(); !c.session.IsClosed() {
			if !s.hasFreeMemory() && s.backend.CountThrottled() > 0 || !s.admitLargeBuffer() {
				return
			}
			s.reservedInputSize += kv.MaxCommandSize
			c.awaitsInputSpace, c.hasInputSpace = false, true
			c.ScheduleAdvance()
		}
		s.inputWaiters.Pop()
	}
}
