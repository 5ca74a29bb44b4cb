package session

import (
	"strings"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
)

// shardRefusal continues the writeRefusal of a node in the session of an endpoint, because only that session
// knows when the client's input was paused.
type shardRefusal struct {
	writeRefusal
	// redirectAddress is empty unless the refusal was a redirect.
	redirectAddress string
}

// RecordWriteError takes a node's error reply to an ordered write of shard.
func (s *Session) RecordWriteError(shard int, message string) {
	code, _, _ := strings.Cut(message, " ")
	if code != "MOVED" && code != "TRYAGAIN" && code != "CLUSTERDOWN" {
		return
	}
	if s.shardRefusals == nil {
		s.shardRefusals = map[int]*shardRefusal{}
	}
	refusal, now := s.shardRefusals[shard], s.group.Host.Now()
	if refusal == nil {
		refusal = &shardRefusal{writeRefusal: writeRefusal{endTime: beginning, latestEndTime: beginning}}
		s.shardRefusals[shard] = refusal
	}
	switch refusal.redirectAddress = ""; {
	case code == "MOVED":
		refusal.redirectAddress, refusal.latestEndTime = message[strings.LastIndexByte(message, ' ')+1:], now.Add(MaxRefusalDuration)
		refusal.extendTo(now)
	case message == pipelinedRefusalMessage:
		refusal.extendForQueue(now)
	default:
		refusal.beginRefusal(now)
	}
}

// RefusePipelinedWrite answers the write being parsed if a refusal of shard covers it, and reports whether it did.
func (s *Session) RefusePipelinedWrite(shard, keySlot int) bool {
	refusal := s.shardRefusals[shard]
	switch s.measureArrival(); {
	case refusal == nil || !refusal.coversArrival(s.arrivalTime.Add(-s.stallDuration)):
		return false
	case refusal.redirectAddress != "":
		s.AddReply(appendMoved(nil, keySlot, refusal.redirectAddress))
	default:
		s.AddReply(resp.AppendError(nil, pipelinedRefusalMessage))
	}
	return true
}
