package server

import (
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

// A gateway gets each reply in RESP3, on a connection that it cannot pause. These methods tell it the size and the form in advance.

// stepReplies describes the replies to the steps of a transaction.
type stepReplies struct {
	stepCount, valueCount int
	// nestedIndexes lists the steps for which hasNestedPairs is true.
	nestedIndexes []int
}

func (s *stepReplies) addStep(step *DataRequest) {
	if step.hasNestedPairs() {
		s.nestedIndexes = append(s.nestedIndexes, s.stepCount)
	}
	s.stepCount, s.valueCount = s.stepCount+1, s.valueCount+step.CountReturnedValues()
}

// CountReturnedValues returns the number of stored values, each of up to kv.MaxValueSize, that the reply can hold.
func (r *DataRequest) CountReturnedValues() int {
	valueCount := r.steps.valueCount
	if r.command.read != nil || r.command.isScript() || r.write != nil && r.write.ReturnsPrevious {
		valueCount = max(len(r.Keys), 1)
	}
	return min(valueCount, MaxReplySize/kv.MaxValueSize)
}

// hasNestedPairs reports whether the reply is an array of pairs in RESP3, and must be a flat array for this client.
func (r *DataRequest) hasNestedPairs() bool {
	return r.Version == resp.Version2 && r.command.name == "hrandfield" && len(r.Arguments) == 4
}

// GetGatewayFilter returns FilterReply for a reply that resp.AppendConverted has converted, which knows nothing of its request.
func (r *DataRequest) GetGatewayFilter() func(output, reply []byte) []byte {
	switch filter, indexes := r.FilterReply, r.steps.nestedIndexes; {
	case r.hasNestedPairs():
		return appendFlattened
	case indexes != nil:
		return func(output, reply []byte) []byte { return filter(output, flattenSteps(reply, indexes)) }
	default:
		return filter
	}
}

// appendFlattened appends any other reply than an array unchanged.
func appendFlattened(output, reply []byte) []byte {
	pairs, _, _ := resp.ParseReply(reply)
	if pairs.Kind != resp.KindArray {
		return append(output, reply...)
	}
	for output = resp.AppendArrayHeader(output, 2*pairs.Count); pairs.Count > 0; {
		output = append(output, pairs.PopElement().Bytes...)
	}
	return output
}

// flattenSteps applies appendFlattened to the elements at indexes of the reply to EXECBATCH.
func flattenSteps(reply []byte, indexes []int) []byte {
	steps, _, _ := resp.ParseReply(reply)
	if steps.Kind != resp.KindArray {
		return reply
	}
	output := resp.AppendArrayHeader(nil, steps.Count)
	for index := range steps.Count {
		remaining := steps.Bytes
		steps.PopElement()
		element := remaining[:len(remaining)-len(steps.Bytes)]
		if _, isNested := slices.BinarySearch(indexes, index); isNested {
			output = appendFlattened(output, element)
		} else {
			output = append(output, element...)
		}
	}
	return output
}
