package gateway

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/node/server"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
)

// scanWeight bounds the pages that a session buffers, because no part of a fanOut can be postponed.
const scanWeight = windowSize / 4

const keyCountCommand = "DBSIZE"

var errUnservedSlots = errors.New("the shards do not serve the slots of the slot map")

// fanOut runs a request without keys on one shard or on all. It selects them when the request is admitted, and again
// if their replies show that slots have moved. The first error of a part is the reply to the whole.
type fanOut struct {
	// whole is in the session, and each of parts is only in a slotQueue.
	whole        *request
	parts        []*request
	pendingCount int
	splitRequest func() ([]part, mergeFunc)
	mergeReplies mergeFunc
}

// mergeFunc gets one reply for each part. That of a fanOut returns nil to repeat the request.
type mergeFunc = func(replies []resp.Reply) []byte

func (s *session) queueFanOut(source *server.DataRequest, class routing.Class, splitRequest func() ([]part, mergeFunc)) {
	r := s.newRequest(slot.Count, source.Version)
	r.data, r.class, r.isScript, r.filterReply = resp.AppendCommand(r.data, source.Arguments...), class, source.IsScript(), source.FilterReply
	r.fanOut = &fanOut{whole: r, splitRequest: splitRequest}
	s.pushRequest(r)
}

// startParts calls routers.
func (f *fanOut) startParts() {
	whole, s := f.whole, f.whole.session
	var parts []part
	parts, f.mergeReplies = f.splitRequest()
	f.parts, f.pendingCount = nil, len(parts)
	for _, part := range parts {
		r := s.newRequest(part.slot, whole.version)
		r.data, r.class, r.isScript, r.requiresQuorum, r.fanOut = resp.AppendCommand(r.data, part.arguments...), whole.class, whole.isScript, whole.requiresQuorum, f
		if r.cancelCause = whole.cancelCause; string(part.arguments[0]) == keyCountCommand {
			r.class, r.isScript = routing.Read, false
		}
		if r.user, r.startTime, r.weight = whole.user, whole.startTime, max(len(r.data), minReadWeight); r.class == routing.Scan {
			r.weight = scanWeight
		}
		f.parts = append(f.parts, r)
		s.countAdmitted(r, 1)
		s.findQueue(r.slot).pushRequest(r)
	}
}

// finishPart follows the reply to one of f.parts.
func (f *fanOut) finishPart() {
	if f.pendingCount--; f.pendingCount > 0 {
		return
	}
	whole, s, b := f.whole, f.whole.session, f.whole.session.backend
	whole.isUncertain = whole.isUncertain || slices.ContainsFunc(f.parts, mayHaveExecuted)
	whole.reply = append(whole.reply, f.buildReply()...)
	f.parts = nil
	if len(whole.reply) == 0 && !whole.hasStarted {
		whole.hasStarted, whole.startTime = true, b.coarseTime
	}
	if len(whole.reply) == 0 && b.coarseTime-whole.startTime < b.options.RetryTimeout {
		b.repeatedFanOuts = append(b.repeatedFanOuts, f)
		return
	}
	s.countAdmitted(whole, -1)
	if whole.fanOut = nil; len(whole.reply) == 0 {
		s.answerWithFailure(whole, errUnservedSlots)
	} else {
		s.finishRequest(whole)
	}
}

// buildReply returns nil if the request must be repeated.
func (f *fanOut) buildReply() []byte {
	replies := make([]resp.Reply, len(f.parts))
	for index, r := range f.parts {
		if errors.Is(r.cancelCause, routing.ErrSlotMoved) {
			return nil
		}
		if r.reply[0] == byte(resp.KindError) {
			return f.describeFailure(r.reply)
		}
		replies[index], _, _ = resp.ParseReply(r.reply) // It was parsed when it arrived.
	}
	return f.mergeReplies(replies)
}

// mayHaveExecuted takes an answered part.
func mayHaveExecuted(r *request) bool {
	return r.class.IsWrite() && (r.reply[0] != byte(resp.KindError) || r.isUncertain)
}

// describeFailure takes the error of a part. A refusal is none of the whole if a part of any round may have executed.
func (f *fanOut) describeFailure(reply []byte) []byte {
	if cause, isRefusal := bytes.CutPrefix(reply, []byte("-"+refusalPrefix)); isRefusal && f.whole.isUncertain {
		return append([]byte("-"+uncertainPrefix+"one shard has not executed it: "), cause...)
	}
	return reply
}

// cancelParts passes the cancelCause of f.whole to the parts of the current round.
func (f *fanOut) cancelParts() {
	for _, r := range f.parts {
		r.cancelCause = cmp.Or(r.cancelCause, f.whole.cancelCause)
	}
}

// abandonParts precedes the close of the session.
func (f *fanOut) abandonParts() {
	for _, r := range f.parts {
		delete(r.session.backend.slotQueues, r.session.getQueueKey(r.slot))
		r.clearAfterClose()
	}
}

// repeatFanOuts runs after each new slot map, and every routing.MonitorInterval.
func (b *backend) repeatFanOuts() {
	repeated := b.repeatedFanOuts
	b.repeatedFanOuts = nil
	for _, f := range repeated {
		if !f.whole.session.isClosed {
			f.startParts()
		}
	}
}

// listShardParts returns a part for each shard of the present table.
func (b *backend) listShardParts(arguments [][]byte) []part {
	parts := make([]part, len(b.table.Shards))
	for index, shard := range b.table.Shards {
		parts[index] = part{slot.Count + shard.Number, arguments}
	}
	return parts
}

func (s *session) queueForAllShards(source *server.DataRequest) {
	class, arguments, mergeReplies := routing.Read, copyArguments(source), source.MergeReplies
	if source.IsDeduplicated() {
		class = routing.DeduplicatedWrite
	} else if source.IsWrite() {
		class = routing.PlainWrite
	}
	s.queueFanOut(source, class, func() ([]part, mergeFunc) {
		// Only the replies to DBSIZE show whether the slot map lacks a shard.
		countParts, sumCounts := s.backend.splitKeyCount()
		return append(s.backend.listShardParts(arguments), countParts...), func(replies []resp.Reply) []byte {
			if sumCounts(replies[len(countParts):]) == nil {
				return nil
			}
			return mergeReplies(replies[:len(countParts)])
		}
	})
}

func (s *session) queueKeyCount(source *server.DataRequest) {
	s.queueFanOut(source, routing.Read, s.backend.splitKeyCount)
}

// splitKeyCount adds up DBSIZE once each slot has been counted by exactly one shard.
func (b *backend) splitKeyCount() ([]part, mergeFunc) {
	table := b.table
	return b.listShardParts([][]byte{[]byte(keyCountCommand)}), func(replies []resp.Reply) []byte {
		if keyCount, isComplete := table.SumKeyCounts(replies, b.requestSlotMap); isComplete {
			return resp.AppendInteger(nil, keyCount)
		}
		return nil
	}
}

func copyArguments(source *server.DataRequest) (arguments [][]byte) {
	for _, argument := range source.Arguments {
		arguments = append(arguments, append([]byte(nil), argument...))
	}
	return arguments
}
