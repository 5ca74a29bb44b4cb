package server

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
)

// requestOverhead approximates the memory of a queued request apart from its bytes.
const requestOverhead = 256

func (s *Server) isMemoryScarce() bool { return s.counters.BufferBytes > s.settings.MaxBufferMemory/2 }

func (s *Server) getUnreadReplyLimit() int {
	if s.isMemoryScarce() {
		return reducedUnreadReplySize
	}
	return MaxUnreadReplySize
}

// CountUnsent implements session.Connection.
func (c *connection) CountUnsent() int { return c.socket.CountUnsent() }

// GetUnsentLimit implements session.Connection.
func (c *connection) GetUnsentLimit() int { return c.server.getUnreadReplyLimit() }

// IsOutputFull reports whether the connection must wait for its output. Only a client that has stopped reading
// reaches the limit of unread replies: it may be sending its whole pipeline first.
func (c *connection) IsOutputFull() bool {
	return c.socket.CountUnsent() >= c.server.getUnreadReplyLimit() || c.socket.IsOutputDraining()
}

// checkUnreadReplies closes a connection that is at its limit of unread replies and has stopped reading.
// No write is in flight then, so the error says correctly that the later requests were not executed.
func (c *connection) checkUnreadReplies() {
	c.SchedulePoll() // The loop sends output without notice.
	now := time.Now()
	unsentSize := c.socket.CountUntransmitted()
	if unsentSize != c.lastUnsentSize || now.Sub(c.lastBlockedTime) > UnreadReplyTimeout/2 {
		c.lastUnsentSize, c.lastDrainTime = unsentSize, now
	}
	c.lastBlockedTime = now
	c.session.RestartTimeout()
	if now.Sub(c.lastDrainTime) >= UnreadReplyTimeout && !c.session.HasWritesInFlight() && !c.socket.IsOutputDraining() {
		c.closeWithLimitError(fmt.Sprintf("unread replies exceed %d bytes, and none was read for %v", c.server.getUnreadReplyLimit(), UnreadReplyTimeout))
	}
}

func (c *connection) closeWithLimitError(cause string) {
	c.logEviction(cause)
	c.socket.Output = resp.AppendError(c.socket.Output, "ERR limit exceeded: "+cause+"; closing the connection")
	c.closeAfterReplies()
}

func (c *connection) logEviction(cause string) {
	c.server.counters.EvictedConnections++
	c.server.evictionLog.LogRefusal(c.server.settings.Logger, "closing a client connection", "address", c.socket.GetRemoteAddress(), "cause", cause)
}

// trackMemory updates the connection's share of Counters.BufferBytes. The share can shrink without
// notice, so a connection that has one is queued for refreshTrackedMemory.
func (c *connection) trackMemory() {
	size := max(c.keptInputSize-c.adoptedInputSize, 0) + c.transaction.getMemorySize() + c.streamRead.getSize() + c.session.GetQueuedSize() + c.session.CountRequests()*requestOverhead + c.socket.CountUntransmitted()
	if size -= untrackedBufferSize; size < 0 || c.isEvicted {
		size = 0
	}
	c.server.counters.BufferBytes += size - c.trackedSize
	c.socket.GetLoop().SetMemoryScarce(c.server.isMemoryScarce())
	if c.trackedSize = size; size > 0 && !c.isTracked {
		c.isTracked = true
		c.server.tracked.Push(c)
	}
}

// refreshTrackedMemory updates the shares of the next connections in rotation.
func (s *Server) refreshTrackedMemory() {
	for range min(s.tracked.GetLength(), maxRefreshCount) {
		s.refreshNextShare()
	}
}

func (s *Server) refreshNextShare() *connection {
	c := s.tracked.Pop()
	c.isTracked = false
	c.trackMemory()
	return c
}

// evictConnections closes the connections with the most buffer memory until an eighth of the limit is
// free, which keeps the sort rare.
func (s *Server) evictConnections() {
	candidates := make([]*connection, s.tracked.GetLength())
	for index := range candidates {
		candidates[index] = s.refreshNextShare()
	}
	slices.SortFunc(candidates, func(left, right *connection) int { return cmp.Compare(right.trackedSize, left.trackedSize) })
	limit := s.settings.MaxBufferMemory
	for _, c := range candidates {
		if s.counters.BufferBytes <= limit-limit/8 {
			return
		}
		if c.trackedSize > 0 {
			c.evictConnection(fmt.Sprintf("client buffer memory exceeds %d bytes on this server", limit))
		}
	}
}

// evictConnection frees the connection's memory. It sends an error only if no other reply is due before it.
func (c *connection) evictConnection(cause string) {
	if !c.session.IsClosed() && c.session.IsEmpty() && c.socket.CountUntransmitted() < untrackedBufferSize/2 {
		c.closeWithLimitError(cause)
	} else {
		c.logEviction(cause)
		c.dropRequests()
		c.socket.Abort()
	}
	c.isEvicted = true
	c.trackMemory()
}
