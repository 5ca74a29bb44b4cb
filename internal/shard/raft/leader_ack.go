package raft

import "github.com/bellhaven-pay/leasekv/internal/protocol/wire"

// LeaderAck says that Leader had synced the log up to Index, and knew of its commit. After the failure of that
// leader, the rest of the majority that synced an entry can thus confirm it, without a follower that lags or cannot sync.
type LeaderAck struct {
	Index      Index
	Leader     NodeID
	Generation Generation
}

// newLeaderAck returns the zero value if the confirmed index makes the acknowledgement unnecessary.
func (n *localNode) newLeaderAck() LeaderAck {
	if index := n.getCommitAck(); index > n.log.confirmed {
		return LeaderAck{Index: index, Leader: n.config.ID, Generation: n.GetGeneration(n.config.ID)}
	}
	return LeaderAck{}
}

func (q *querier) getLeaderAckIndex() Index { return q.leaderAck.Index }

// recordLeaderAck keeps ack up to match, the last index at which this log is known to equal the sender's.
func (q *querier) recordLeaderAck(ack LeaderAck, match Index) {
	if ack.Index = min(ack.Index, match); ack.Index > q.leaderAck.Index {
		q.leaderAck = ack
	}
}

func appendLeaderAck(buffer []byte, ack LeaderAck) []byte {
	if buffer = wire.AppendUint(buffer, ack.Index); ack.Index == 0 {
		return buffer
	}
	return AppendGeneration(wire.AppendUint(buffer, ack.Leader), ack.Generation)
}

func readLeaderAck(reader *wire.Reader) (ack LeaderAck) {
	if ack.Index = readIndex(reader); ack.Index != 0 {
		ack.Leader, ack.Generation = ReadNodeID(reader), ReadGeneration(reader)
	}
	return ack
}
