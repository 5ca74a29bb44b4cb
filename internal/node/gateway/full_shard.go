package gateway

import (
	"bytes"
	"time"
)

// fullShardMemory is how long a shard counts as full after an OOM. Nothing remembers that reply, so if it is lost, the resent write
// could execute after the writes behind it. A node therefore executes no write behind an OOM on the usual connection. That to a full
// shard is serial instead: it outlasts an OOM, but no write follows an unanswered one of its slotQueue that could be resent.
const fullShardMemory = 10 * time.Second

func (s *shardRoute) isFull() bool { return s.backend.coarseTime < s.fullUntil }

// adaptToMemory takes the reply to a write, and replaces a connection of the wrong kind.
func (c *nodeConnection) adaptToMemory(reply []byte) {
	if bytes.HasPrefix(reply, []byte("-OOM ")) {
		c.shard.fullUntil = c.shard.backend.coarseTime + fullShardMemory
	}
	if c.isSerial != c.shard.isFull() && c.route.IsActive() {
		c.route.Retire()
	}
}
