package replica

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

const (
	// The leader advances log time when a key or a request ID is due, but at most every minTickInterval.
	// It does so at least every maxTickInterval while keys or holds have an expiry time, and every
	// idleTickInterval while only request IDs do.
	minTickInterval  = 10 * time.Millisecond
	maxTickInterval  = time.Second
	idleTickInterval = time.Minute
	// minExpiryWait bounds the rate of wakeups while log time stands still just before an expiry.
	minExpiryWait = time.Millisecond
)

// proposeTick appends an empty entry if log time has to advance, and returns when it next has to.
func (r *Replica) proposeTick(now clock.Reading) clock.Instant {
	if !r.core.IsAcceptingWrites() {
		return clock.Never
	}
	if status := r.core.GetStatus(); status.AppliedIndex < status.LastIndex {
		return clock.Never
	}
	dueTime := clock.Never
	if expiry, found := r.state.GetNextExpiry(); found {
		dueTime = r.computeTickTime(now, expiry, maxTickInterval)
	}
	if expiry, found := r.state.GetNextRequestExpiry(); found {
		dueTime = min(dueTime, r.computeTickTime(now, expiry, idleTickInterval))
	}
	if r.state.CountHolds() > 0 {
		dueTime = min(dueTime, r.writes.lastTime.Add(maxTickInterval))
	}
	if now.Raw < dueTime {
		return dueTime
	}
	r.closeOverdueBatch(now)
	// The node accepts writes, so it leads and ProposeEntry cannot fail.
	_, _ = r.core.ProposeEntry(now, nil)
	r.writes.lastTime = now.Raw
	return clock.Never
}

// computeTickTime returns when log time reaches expiry, limited to between minTickInterval and maxInterval after the last entry.
func (r *Replica) computeTickTime(now clock.Reading, expiry raft.LogTime, maxInterval time.Duration) clock.Instant {
	remaining := min(time.Duration(expiry-r.core.GetLogTime(now)), maxInterval)
	if remaining > 0 {
		remaining = max(remaining, minExpiryWait)
	}
	return min(max(now.Raw.Add(remaining), r.writes.lastTime.Add(minTickInterval)), r.writes.lastTime.Add(maxInterval))
}
