package proxy

import (
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/sharedread"
)

// MaxBatchSize bounds the reads under one check. Any write to one of their shards voids them all.
const MaxBatchSize = 32

// AppendGetReplies is the fast path. It answers GET for a prefix of at most MaxBatchSize keys, up to maxOutputSize, and
// returns where each reply ends. A key that needs QueueRequest ends the prefix, or with maySkip gets an empty reply.
func (c *Connection) AppendGetReplies(output []byte, version resp.Version, keys [][]byte, maxOutputSize int, maySkip bool) (extended []byte, replyEnds []int) {
	m := c.machine
	extended, replyEnds = output, m.replyEnds[:0]
	isValid := m.batch.RunReads(func() bool {
		lookups := c.prepareLookups(keys, maySkip)
		kv.PrefetchLookups(lookups)
		for index := 0; index < len(lookups) && len(extended) < maxOutputSize; index++ {
			if lookup := &lookups[index]; lookup.State != nil {
				value, found := lookup.GetValue()
				if c.client.DeferBulkRead(len(value)) {
					break
				}
				if found {
					extended = resp.AppendBulk(extended, value)
				} else {
					extended = resp.AppendNull(extended, version)
				}
			}
			replyEnds = append(replyEnds, len(extended))
		}
		return len(extended) > len(output)
	})
	if !isValid && len(extended) > len(output) {
		return output, nil
	}
	for index := range replyEnds {
		if m.lookups[index].State != nil {
			m.getNodes[index].recordRead(keys[index])
		}
	}
	return extended, replyEnds
}

// prepareLookups gives a State to each key that can be read now.
func (c *Connection) prepareLookups(keys [][]byte, maySkip bool) []kv.Lookup {
	m := c.machine
	for index, key := range keys {
		shard := slot.FindShard(slot.ComputeSlot(key), len(c.shards))
		n, lookup := m.shardNodes[shard], kv.Lookup{Key: key}
		if n.isReadable() && c.shards[shard].acceptsLease(n) && !c.shards[shard].hasOrderedRequests && len(key) <= kv.MaxKeySize {
			if state := m.batch.GetState(n.Reader); state != nil && !n.Reader.IsKeyPending(key, sharedread.Barrier{}) {
				lookup.State = state
			}
		}
		if lookup.State == nil && !maySkip {
			return m.lookups[:index]
		}
		m.getNodes[index], m.lookups[index] = n, lookup
	}
	return m.lookups[:len(keys)]
}
