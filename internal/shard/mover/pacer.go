package mover

import "time"

const (
	// The bounds of the rate of one move, in bytes a second.
	minRate, maxRate = 256 << 10, 32 << 20
	// MaxChunkCount bounds the steps of one Shard.ProposeChunks.
	MaxChunkCount = 32
)

// pacer halves the rate of a move after each round that finds the clients' latency too high, and otherwise raises it by minRate for each step.
type pacer struct{ rate int64 }

// getChunkCount returns the number of chunks that may be in flight together, in proportion to the rate.
func (p *pacer) getChunkCount() int { return max(1, int(p.rate*MaxChunkCount/maxRate)) }

// computeDelay returns the pause after a round of stepCount steps with size bytes in all.
func (p *pacer) computeDelay(stepCount, size int, isCongested bool) time.Duration {
	if isCongested {
		p.rate = max(p.rate/2, minRate)
	} else {
		p.rate = min(p.rate+int64(stepCount)*minRate, maxRate)
	}
	return time.Duration(size) * time.Second / time.Duration(p.rate)
}
