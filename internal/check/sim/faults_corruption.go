package sim

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/node/transport"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// frameFlipProbability is the share of the frames on a corrupting link that have a flipped bit.
const frameFlipProbability = 0.3

func (c *cluster) flipRandomBit(data []byte) { data[c.random.IntN(len(data))] ^= 1 << c.random.IntN(8) }

func (i *faultGenerator) corruptLinks(target *node, duration time.Duration) bool {
	i.forRandomLinks(target, func(route *link) { route.corruptingUntil = i.now + duration })
	return true
}

// corruptFrame flips a bit in the frame of an encoded message, and returns what the transport delivers, or nil.
func (c *cluster) corruptFrame(encoded []byte) []byte {
	frame := transport.AppendFrame(nil, transport.ChannelRaft, encoded, raft.NewestProtocolVersion)
	c.flipRandomBit(frame)
	// An error closes the connection, which loses the message.
	_, payload, _, _ := transport.ParseFrame(frame, raft.NewestProtocolVersion)
	return payload
}

// corruptEntry flips a bit of an entry in target's log: one that it is sending, or has just received.
func (i *faultGenerator) corruptEntry(target *node, duration time.Duration) bool {
	isFlipped := false
	flipEntry := func(n *node, entries []raft.Entry) bool {
		if isFlipped || n != target || len(entries) == 0 {
			return false
		}
		if entry := drawElement(i.random, entries...); len(entry.Data) > 0 {
			i.writeTrace("%v has a flipped bit in entry %d", target, entry.Index)
			i.flipRandomBit(entry.Data)
			isFlipped, target.hasDiskFault, target.restartDelay = true, true, i.drawDowntime(duration)
		}
		return isFlipped
	}
	i.damageEntries = flipEntry
	i.scheduleWrites(3, i.scaleTimeout(0.02))
	i.runUntil(i.scaleTimeout(0.05), func() bool {
		if p := target.process; p != nil {
			flipEntry(target, p.decoded.Entries)
		}
		return isFlipped
	})
	i.damageEntries = nil
	return isFlipped
}
