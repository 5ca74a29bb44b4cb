package gateway

import (
	"fmt"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/node/server"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
)

// merger builds the reply to a read that spans slots from the replies to its parts, which are consecutive requests
// of one session. The first error of a part is the reply to the whole.
type merger struct {
	partCount int
	replies   [][]byte
	// size is that of replies. It counts toward session.replySize.
	size         int
	failure      []byte
	mergeReplies mergeFunc
}

// part is a read of one slot or shard.
type part struct {
	slot      int
	arguments [][]byte
}

// queueSpanningRead handles a request that has no keys, or a read of several slots.
func (s *session) queueSpanningRead(source *server.DataRequest) error {
	if source.MergeReplies != nil {
		s.queueForAllShards(source)
		return nil
	}
	switch source.GetName() {
	case "mget":
		parts, partIndexes := splitBySlot(source)
		s.queueParts(source, parts, func(replies []resp.Reply) []byte { return interleaveElements(replies, partIndexes) })
	case "exists", "touch":
		parts, _ := splitBySlot(source)
		s.queueParts(source, parts, server.SumIntegers)
	case "dbsize":
		s.queueKeyCount(source)
	case "scan":
		return s.queueScan(source)
	default:
		return server.ErrCrossSlot
	}
	return nil
}

// splitBySlot also returns the index in parts of each key.
func splitBySlot(source *server.DataRequest) (parts []part, partIndexes []int) {
	indexesBySlot := map[int]int{}
	for _, key := range source.Keys {
		keySlot := slot.ComputeSlot(key)
		index, isKnown := indexesBySlot[keySlot]
		if !isKnown {
			index, indexesBySlot[keySlot] = len(parts), len(parts)
			parts = append(parts, part{keySlot, source.Arguments[:1:1]})
		}
		parts[index].arguments, partIndexes = append(parts[index].arguments, key), append(partIndexes, index)
	}
	return parts, partIndexes
}

func (s *session) queueParts(source *server.DataRequest, parts []part, mergeReplies func([]resp.Reply) []byte) {
	m := &merger{partCount: len(parts), mergeReplies: mergeReplies}
	for _, part := range parts {
		r := s.newRequest(part.slot, source.Version)
		r.data, r.merger, r.filterReply = resp.AppendCommand(r.data, part.arguments...), m, source.FilterReply
		s.pushRequest(r)
	}
}

// addPart takes the reply to the next part. After the last one, it returns the merged reply.
func (m *merger) addPart(s *session, reply []byte) (merged []byte, isComplete bool) {
	switch {
	case m.failure != nil:
	case reply[0] == byte(resp.KindError):
		m.failure = slices.Clone(reply)
	case m.size+len(reply) > server.MaxReplySize:
		m.failure = resp.AppendError(nil, fmt.Sprintf("ERR %v: the maximum reply size is %d bytes", resp.ErrLimit, server.MaxReplySize))
	default:
		m.replies, m.size, s.replySize = append(m.replies, slices.Clone(reply)), m.size+len(reply), s.replySize+len(reply)
	}
	if m.partCount--; m.partCount > 0 {
		return nil, false
	}
	if s.replySize -= m.size; m.failure != nil {
		return m.failure, true
	}
	replies := make([]resp.Reply, len(m.replies))
	for index, encoding := range m.replies {
		replies[index], _, _ = resp.ParseReply(encoding) // It was parsed when it arrived.
	}
	return m.mergeReplies(replies), true
}

// interleaveElements returns an array with the next element of arrays[index] for each of arrayIndexes.
func interleaveElements(arrays []resp.Reply, arrayIndexes []int) []byte {
	output := resp.AppendArrayHeader(nil, len(arrayIndexes))
	for _, index := range arrayIndexes {
		elements := arrays[index].Bytes
		arrays[index].PopElement()
		output = append(output, elements[:len(elements)-len(arrays[index].Bytes)]...)
	}
	return output
}
