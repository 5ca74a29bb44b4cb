package session

import (
	"slices"
	"strings"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
)

// ReplyFilter appends what the client gets in place of reply, which may be an error. It runs once, in the order of
// the replies and possibly inside a callback of the replica, unless the session closes first.
type ReplyFilter = func(output, reply []byte) []byte

// FilterLastReply sets the filter of the read or write that was just queued.
func (s *Session) FilterLastReply(filter ReplyFilter) { s.queue.tail.filter = filter }

// filterReply applies the filter of r to output[start:end].
func (r *Request) filterReply(output []byte, start, end int) []byte {
	return slices.Replace(output, start, end, r.filter(nil, output[start:end])...)
}

// answerHead removes the head request. output is the session's output, extended by the reply.
func (s *Session) answerHead(output []byte) {
	if r := s.queue.head; r.filter != nil {
		output = r.filterReply(output, len(*s.output), len(output))
	}
	*s.output = output
	s.popRequest()
}

// failHead answers the head request, which was not executed, without affecting the requests behind it.
func (s *Session) failHead(message string) {
	if s.queue.head.isWrite() {
		s.group.Counters.RefusedWrites++
	} else {
		s.group.Counters.RefusedReads++
	}
	s.answerHead(s.AppendRefusal(*s.output, message))
}

// ApplicationRetryPrefix replaces the code of a refusal that the application must retry instead of its library.
const ApplicationRetryPrefix = "UNCERTAIN send the request again: "

// AppendRefusal appends the error message with a code that is safe for the client's library.
func (s *Session) AppendRefusal(output []byte, message string) []byte {
	if cause, isRetried := strings.CutPrefix(message, "TRYAGAIN "); isRetried && s.library.SharesConnectionAtRetry {
		message = ApplicationRetryPrefix + cause
	}
	return resp.AppendError(output, message)
}
