package server

import (
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// maxReservedVoidCount blocked request IDs take about 1 MiB.
const maxReservedVoidCount = 16 << 10

// voidReserve admits a bounded number of VOIDs of unknown request IDs at the memory limit. The payment of
// such an ID may be in flight, or arrive once memory is free, and only the VOID keeps it from being charged.
type voidReserve struct {
	// hashes holds the admitted commands, because a throttled one is checked repeatedly.
	hashes    map[uint64]bool
	resetTime clock.Instant
}

// admitVoid returns true for at most maxReservedVoidCount commands in each retention, after which their IDs expire.
func (r *voidReserve) admitVoid(command []byte, now clock.Instant, retention time.Duration) bool {
	if now >= r.resetTime {
		r.hashes, r.resetTime = map[uint64]bool{}, now.Add(retention)
	}
	hash := xxhash.Sum64(command)
	if len(r.hashes) < maxReservedVoidCount {
		r.hashes[hash] = true
	}
	return r.hashes[hash]
}
