// Package unordered holds the frames that a node sends outside the order of requests, to a client that asks for them.
//
// After CLIENT BACKPRESSURE, the marker "-THROTTLED" may appear between replies while writes wait for admission.
//
// After CLIENT UNORDERED, a read that must wait for a write gets the marker "-DEFERRED" in its position.
// Later, the marker "-RESUMED n" precedes the reply to the nth deferred read of the connection, counted from 1.
// If such a connection states a lease window, "-QUORUM BEGIN" and "-QUORUM END" enclose the replies that used no lease.
//
// A node that exits sends the Go client and gateways a last marker: it has executed no request that is still unanswered.
//
// The markers are error frames, which no value or script can imitate, and which are alike in RESP2 and RESP3.
package unordered

import (
	"bytes"
	"fmt"
	"iter"
	"strconv"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/sys/fifo"
)

const deferredMarker, resumedPrefix, throttledMarker = "DEFERRED", "RESUMED ", "THROTTLED"

const quorumBeginMarker, quorumEndMarker = "QUORUM BEGIN", "QUORUM END"

// exitMarker has a code that no script can return.
const exitMarker = "TRYAGAIN this node is exiting, and has executed no unanswered request of this connection"

// AppendExit appends the marker that follows the last reply of a connection.
func AppendExit(output []byte) []byte { return resp.AppendError(output, exitMarker) }

// IsExit reports whether frame is the result of AppendExit.
func IsExit(frame *resp.Reply) bool {
	return frame.Kind == resp.KindError && string(frame.Bytes) == exitMarker
}

// AppendQuorumBegin appends the marker that precedes a run of replies to quorum reads. It answers no request.
func AppendQuorumBegin(output []byte) []byte { return resp.AppendError(output, quorumBeginMarker) }

// AppendQuorumEnd appends the marker that follows that run.
func AppendQuorumEnd(output []byte) []byte { return resp.AppendError(output, quorumEndMarker) }

// IsQuorumBegin reports whether frame is the result of AppendQuorumBegin.
func IsQuorumBegin(frame *resp.Reply) bool {
	return frame.Kind == resp.KindError && string(frame.Bytes) == quorumBeginMarker
}

// IsQuorumEnd reports whether frame is the result of AppendQuorumEnd.
func IsQuorumEnd(frame *resp.Reply) bool {
	return frame.Kind == resp.KindError && string(frame.Bytes) == quorumEndMarker
}

// AppendThrottled appends the marker that asks for fewer writes in flight. It answers no request.
func AppendThrottled(output []byte) []byte { return resp.AppendError(output, throttledMarker) }

// IsThrottled reports whether frame is the result of AppendThrottled.
func IsThrottled(frame *resp.Reply) bool {
	return frame.Kind == resp.KindError && string(frame.Bytes) == throttledMarker
}

// AppendDeferred appends the marker that takes the position of a reply.
func AppendDeferred(output []byte) []byte { return resp.AppendError(output, deferredMarker) }

// AppendResumed appends the marker that precedes the reply to the deferred read with the given number.
func AppendResumed(output []byte, number int) []byte {
	return append(strconv.AppendInt(append(output, "-"+resumedPrefix...), int64(number), 10), "\r\n"...)
}

// IsDeferred reports whether frame is the result of AppendDeferred.
func IsDeferred(frame *resp.Reply) bool {
	return frame.Kind == resp.KindError && string(frame.Bytes) == deferredMarker
}

// IsResumed reports whether frame is the result of AppendResumed.
func IsResumed(frame *resp.Reply) bool {
	return frame.Kind == resp.KindError && bytes.HasPrefix(frame.Bytes, []byte(resumedPrefix))
}

// IsMarker reports whether frame is any of the markers.
func IsMarker(frame *resp.Reply) bool {
	return IsThrottled(frame) || IsDeferred(frame) || IsResumed(frame) || IsQuorumBegin(frame) || IsQuorumEnd(frame) || IsExit(frame)
}

// Tracker holds a client's deferred requests of one connection. The zero value is empty.
type Tracker[T any] struct {
	// entries starts with an unanswered request, whose number is removedCount+1.
	entries                       fifo.Queue[entry[T]]
	removedCount, unansweredCount int
	// resumedNumber is the request that the next frame answers, or 0.
	resumedNumber int
}

type entry[T any] struct {
	request    T
	isAnswered bool
}

// DeferRequest takes the request whose reply was the DEFERRED marker.
func (t *Tracker[T]) DeferRequest(request T) {
	t.entries.Push(entry[T]{request: request})
	t.unansweredCount++
}

// ResumeRequest takes a RESUMED marker. It returns resp.ErrProtocol unless that names an unanswered request.
func (t *Tracker[T]) ResumeRequest(marker *resp.Reply) error {
	number, err := strconv.Atoi(string(marker.Bytes[len(resumedPrefix):]))
	if err != nil || number <= t.removedCount || number > t.removedCount+t.entries.GetLength() || t.getEntry(number).isAnswered || t.IsResuming() {
		return fmt.Errorf("%w: the marker %.40q names no deferred request, or follows another marker", resp.ErrProtocol, marker.Bytes)
	}
	t.resumedNumber = number
	return nil
}

// IsResuming reports whether the next frame answers the result of TakeResumed, and not the oldest request in flight.
func (t *Tracker[T]) IsResuming() bool { return t.resumedNumber != 0 }

// TakeResumed removes the request of the last RESUMED marker. It requires IsResuming.
func (t *Tracker[T]) TakeResumed() T {
	resumed := t.getEntry(t.resumedNumber)
	request := resumed.request
	t.unansweredCount--
	*resumed, t.resumedNumber = entry[T]{isAnswered: true}, 0
	for ; t.entries.GetLength() > 0 && t.entries.Peek().isAnswered; t.removedCount++ {
		t.entries.Pop()
	}
	return request
}

func (t *Tracker[T]) getEntry(number int) *entry[T] {
	return t.entries.PeekAt(number - t.removedCount - 1)
}

// CountRequests returns the number of unanswered requests.
func (t *Tracker[T]) CountRequests() int { return t.unansweredCount }

// IterateRequests yields the unanswered requests, oldest first.
func (t *Tracker[T]) IterateRequests() iter.Seq[*T] {
	return func(yield func(*T) bool) {
		for index := range t.entries.GetLength() {
			if next := t.entries.PeekAt(index); !next.isAnswered && !yield(&next.request) {
				return
			}
		}
	}
}
