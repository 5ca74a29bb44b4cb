package replica

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/clock"
	"github.com/bellhaven-pay/leasekv/internal/raft"
)

const (
	// While keys have an expiry time, the leader advances log time when one is due, within
	// these intervals. While only request IDs do, it uses idleTickInterval.
	minTickInterval  = 10 * time.Millisecond
	maxTickInterval  = time.Second
	idleTickInterval = time.Minute
)

// proposeTick appends an empty entry if log time has to advance, and returns when it next has to.
func (r *Replica) proposeTick(now clock.Reading) clock.Instant {
	nextExpiry, hasExpiry := r.state.GetNextExpiry()
	if !hasExpiry && r.state.CountRequestIDs() == 0 || !r.core.IsAcceptingWrites() {
		return clock.Never
	}
	if status := r.core.GetStatus(); status.AppliedIndex < status.LastIndex {
		return clock.Never
	}
	dueTime := r.writes.lastTime.Add(idleTickInterval)
	if hasExpiry {
		remaining := time.Duration(min(nextExpiry-r.core.GetLogTime(now), raft.LogTime(maxTickInterval)))
		dueTime = min(max(now.Raw.Add(remaining), r.writes.lastTime.Add(minTickInterval)), r.writes.lastTime.Add(maxTickInterval))
	}
	if now.Raw < dueTime {
		return dueTime
	}
	// The node accepts writes, so it leads and ProposeEntry cannot fail.
	_, _ = r.core.ProposeEntry(now, nil)
	r.writes.lastTime = now.Raw
	return clock.Never
}
