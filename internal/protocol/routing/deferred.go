package routing

import (
	"cmp"
	"fmt"
	"iter"
	"sort"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/sys/fifo"
)

// deferredEntry is a request, or a command of the router, for which the server has sent a placeholder.
type deferredEntry[P any] struct {
	command // handleReply is nil for a request
	request Request[P]
	tag     resp.Tag
	// isAnswered marks an entry that stays queued behind an older one.
	isAnswered bool
}

func (e *deferredEntry[P]) hasRequest() bool { return e.handleReply == nil && !e.isAnswered }

// deferredReplies holds the deferred entries of a connection in the order in which they were sent.
type deferredReplies[P any] struct {
	entries     fifo.Queue[deferredEntry[P]]
	isRequested bool
	// hasNextTag means that the next reply belongs to the entry with nextTag.
	hasNextTag bool
	nextTag    resp.Tag
}

// requestDeferral needs no answer: a server that refuses sends no placeholder.
func (c *Connection[P]) requestDeferral() {
	if !c.deferred.isRequested {
		c.deferred.isRequested = true
		c.sendCommand(func(resp.Reply) {}, resp.ListDeferArguments()...)
	}
}

// handleDeferral is HandleReply for a placeholder, a deferred header, or the reply behind that header.
func (c *Connection[P]) handleDeferral(reply *resp.Reply) (request Request[P], hasResult bool) {
	switch d, tag := &c.deferred, resp.Tag(reply.Integer); {
	case d.hasNextTag:
		entry, isFound := d.takeNextEntry()
		switch {
		case !isFound || reply.IsDeferralMarker():
			c.HandleClose(fmt.Errorf("%w: unexpected reply of type %q with the tag %d", resp.ErrProtocol, reply.Kind, d.nextTag))
		case entry.hasRequest():
			return c.endAttempt(entry.request, reply)
		default:
			entry.handleReply(*reply)
		}
	case reply.Kind == resp.KindDeferredHeader:
		d.hasNextTag, d.nextTag = true, tag
	case c.isCommandNext():
		d.entries.Push(deferredEntry[P]{command: c.commands.Pop(), tag: tag})
	case c.inFlight.GetLength() > 0:
		d.entries.Push(deferredEntry[P]{command: command{precedingCount: c.answeredCount}, request: c.inFlight.Pop(), tag: tag})
		c.answeredCount++
	default:
		c.HandleClose(describeUnexpectedReply(reply))
	}
	return request, false
}

// takeNextEntry removes the entry with nextTag.
func (d *deferredReplies[P]) takeNextEntry() (entry deferredEntry[P], isFound bool) {
	d.hasNextTag = false
	index, isFound := sort.Find(d.entries.GetLength(), func(index int) int { return cmp.Compare(d.nextTag, d.entries.PeekAt(index).tag) })
	if !isFound || d.entries.PeekAt(index).isAnswered {
		return entry, false
	}
	queued := d.entries.PeekAt(index)
	entry, *queued = *queued, deferredEntry[P]{tag: d.nextTag, isAnswered: true}
	for d.entries.GetLength() > 0 && d.entries.Peek().isAnswered {
		d.entries.Pop()
	}
	return entry, true
}

// countOutstanding returns what the window limits.
func (c *Connection[P]) countOutstanding() int {
	return c.inFlight.GetLength() + c.deferred.entries.GetLength()
}

// countAnswered returns the number of requests before the oldest unanswered one.
func (c *Connection[P]) countAnswered() int {
	if oldest := c.deferred.entries.Peek(); oldest != nil {
		return oldest.precedingCount
	}
	return c.answeredCount
}

// iterateUnanswered yields the unanswered requests from firstIndex on, each with its index among those sent.
func (c *Connection[P]) iterateUnanswered(firstIndex int) iter.Seq2[int, *Request[P]] {
	return func(yield func(int, *Request[P]) bool) {
		for index := range c.deferred.entries.GetLength() {
			entry := c.deferred.entries.PeekAt(index)
			if entry.hasRequest() && entry.precedingCount >= firstIndex && !yield(entry.precedingCount, &entry.request) {
				return
			}
		}
		for index := max(firstIndex, c.answeredCount); index < c.countSent(); index++ {
			if !yield(index, c.inFlight.PeekAt(index-c.answeredCount)) {
				return
			}
		}
	}
}
