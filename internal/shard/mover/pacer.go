package mover

import "time"

// The bounds of the rate of one move, in bytes a second.
const minRate, maxRate = 256 << 10, 32 << 20

// pacer halves the rate of a move after each step that finds the clients' latency too high, and otherwise raises it by minRate.
type pacer struct{ rate int64 }

// computeDelay returns the pause after a step of size bytes.
func (p *pacer) computeDelay(size int, isCongested bool) time.Duration {
	if isCongested {
		p.rate = max(p.rate/2, minRate)
	} else {
		p.rate = min(p.rate+minRate, maxRate)
	}
	return time.Duration(size) * time.Second / time.Duration(p.rate)
}
