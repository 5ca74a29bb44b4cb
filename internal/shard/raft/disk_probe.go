package raft

import (
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// diskProbe is an empty entry whose sync proves a working disk. Heartbeats prove none, because they
// write nothing, and an election needs a majority that can sync its votes.
type diskProbe struct {
	index        Index
	appendTime   clock.Instant
	hasSucceeded bool
}

// verifyDisks reports whether the election of target can succeed at once, or this leader has no
// lease to lose. It appends a probe if there is none, or if the last one is synced but too old.
func (c *Core) verifyDisks(target *progress) bool {
	probe, maxAge := &c.leader.transfer.probe, c.leader.transfer.options.MaxProbeAge
	// The drain has its own timeout.
	if c.GetLeaseRemaining(c.now) == 0 || probe.hasSucceeded && c.leader.transfer.isDraining {
		return true
	}
	if probe.index != 0 {
		if target.match < probe.index || !c.leader.isProbeSynced(probe.index) {
			return false
		}
		if probe.hasSucceeded = c.now.Raw.Sub(probe.appendTime) <= maxAge; probe.hasSucceeded {
			return true
		}
	}
	*probe = diskProbe{index: c.appendEntry(EntryEmpty, nil), appendTime: c.now.Raw}
	return false
}

func (l *leaderState) isProbeSynced(index Index) bool {
	return l.isMajority(l.log.stable >= index, func(follower *progress) bool {
		return follower.match >= index || slices.Contains(l.transfer.options.ProbeExemptions, follower.id)
	})
}

// isMajority reports whether the voters that isIncluded accepts, and this node if includesSelf, are a majority.
func (l *leaderState) isMajority(includesSelf bool, isIncluded func(*progress) bool) bool {
	voterCount := 0
	if includesSelf {
		voterCount = l.countOwnVote()
	}
	for _, follower := range l.followers {
		if follower.isCounted() && isIncluded(follower) {
			voterCount++
		}
	}
	return voterCount >= l.log.getMembership().CountQuorum()
}
