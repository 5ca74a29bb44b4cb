package raft

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// maxLag is the default request_timeout: if the quorum came to depend on a follower that is further
// behind, writes could time out.
const maxLag = 1500 * time.Millisecond

// lagProbe bounds the time by which a follower is behind the commit index.
type lagProbe struct {
	// index was the commit index at startTime.
	index     Index
	startTime clock.Instant
	// The follower has synced every entry that was committed at syncedTime.
	syncedTime clock.Instant
}

func (c *Core) advanceLagProbe(follower *progress) {
	probe := &follower.lag
	if follower.match < probe.index {
		return
	}
	*probe = lagProbe{index: c.log.commit, startTime: c.now.Raw, syncedTime: probe.startTime}
	if follower.match >= c.log.commit {
		// The next commit, whenever it comes, is the first that the follower can lack.
		probe.startTime = clock.Never
	}
	probe.syncedTime = min(probe.syncedTime, c.now.Raw)
}

// isLagging reports whether follower needs a snapshot, or is not known to have synced the entries
// that were committed maxLag ago. A follower that stays within half of maxLag never lags.
func (c *Core) isLagging(follower *progress) bool {
	return c.isBehindLog(follower) || follower.match < follower.lag.index && follower.lag.syncedTime < c.now.Raw.Add(-maxLag)
}

// isBehindLog reports whether follower needs entries that are no longer in memory.
func (c *Core) isBehindLog(follower *progress) bool { return follower.sent < c.log.base.Index }

// IsCaughtUp reports whether a quorum could rely on the follower without delaying writes. It is the
// definition for every health report and quorum check.
func (p PeerStatus) IsCaughtUp() bool { return p.DescribeProblem() == "" }

// DescribeProblem returns why the follower is not caught up, or an empty string.
func (p PeerStatus) DescribeProblem() string {
	switch {
	case !p.IsResponsive:
		return "unresponsive"
	case p.IsRecovering:
		return "recovering"
	case p.IsLagging:
		return "lagging"
	}
	return ""
}

func (c *Core) isCaughtUp(follower *progress) bool { return c.describePeer(follower).IsCaughtUp() }
