package sim

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

// readWallTime returns the real-time clock of the shard's nodes. Those of different shards are up to an hour apart.
func (c *cluster) readWallTime() kv.WallTime {
	return kv.WallTime((c.now + time.Duration(c.seed%61)*time.Minute).Milliseconds())
}

// checkTimestamp requires the timestamps of a slot's records to increase across moves, so that no cut divides a move (P10).
// A slots-reset may follow records that a new epoch has lost.
func (c *shardChecker) checkTimestamp(s *movingSlot, op kv.Op, timestamp kv.Timestamp) {
	previous := s.consumer.timestamp
	if timestamp != 0 && op != kv.OpSlotsReset && (timestamp < previous || timestamp == previous && op == kv.OpSlotsIn) {
		c.world.reportViolation(CheckFeed, "the record %s of %v for slot %d has timestamp %d, and the previous one %d", op.GetName(), c, s.number, timestamp, previous)
	}
	s.consumer.timestamp = timestamp
}
