package leadership

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

const (
	// diskStallLimit is the duration of one disk operation after which a leader hands over (L8).
	diskStallLimit = 4 * time.Second
	// saturatedStallLimit replaces it while the followers sync slowly too. One write to a saturated disk
	// can take over 5 s, and an election on such disks interrupts reads for seconds (journal/write-overload.md).
	saturatedStallLimit = 10 * time.Second
	// slowSyncDelay, plus one heartbeat interval, is the time without a sync from which a follower is slow.
	slowSyncDelay = 250 * time.Millisecond
	// takeoverStallDivisor gives, from the election timeout, a lower limit for a leader that cannot
	// serve yet. The whole shard waits for that disk, and reads must resume within two election timeouts (P5).
	takeoverStallDivisor = 2
)

// diskMonitor holds a leader's observations of the disks during one term.
type diskMonitor struct {
	// snapshotJobDuration is for how long a follower's snapshot has been waiting for this node's disk.
	snapshotJobDuration time.Duration
	// progressTime is when that disk last completed an operation that a log write was waiting for.
	progressTime clock.Instant
	// slowSyncTimes holds when a sync of each follower was last overdue. They were last updated at checkTime.
	slowSyncTimes map[raft.NodeID]clock.Instant
	checkTime     clock.Instant
}

// ReportSnapshotJob reports the age of the oldest disk job that a snapshot for a follower is
// waiting for, or 0 if there is none. Such a stall shows in no log write.
func (p *Policy) ReportSnapshotJob(age time.Duration) { p.disk.snapshotJobDuration = age }

// ReportDiskProgress reports that the disk has completed an operation that the write in flight was
// waiting for. A write that needs a new segment takes about ten operations in series, which together
// can exceed diskStallLimit on a disk that is only slow (journal/write-overload.md).
func (p *Policy) ReportDiskProgress(now clock.Reading) { p.disk.progressTime = now.Raw }

func (p *Policy) isDiskStalled() bool { return p.isDiskStalledFor(diskStallLimit) }

// isDiskStalledFor applies writeLimit only to the log write of a leader that serves, because its
// followers commit without that write. Other stalls may stop the shard, and have fixed limits.
func (p *Policy) isDiskStalledFor(writeLimit time.Duration) bool {
	writeDuration, snapshotDuration := p.leader.WriteDuration, p.disk.snapshotJobDuration
	if !p.leader.CanServe {
		return max(writeDuration, snapshotDuration) >= min(diskStallLimit, p.options.Timing.ElectionTimeout/takeoverStallDivisor)
	}
	return min(writeDuration, p.now.Raw.Sub(p.disk.progressTime)) >= writeLimit || snapshotDuration >= diskStallLimit
}

func (p *Policy) isSyncing(voter raft.VoterView) bool {
	return voter.IsResponsive && voter.LastSync > p.now.Raw.Add(-diskStallLimit/2)
}

// hasSyncingMajority is false if too many disks are known to be stalled. On an idle shard, only
// the disk probe of a transfer can find that out.
func (p *Policy) hasSyncingMajority() bool { return p.isMajority(!p.isDiskStalled(), p.isSyncing) }

// recordSlowSyncs notes the followers whose sync is overdue.
func (p *Policy) recordSlowSyncs() {
	heartbeatInterval := p.options.Timing.HeartbeatInterval
	if p.disk.slowSyncTimes == nil {
		p.disk.slowSyncTimes = map[raft.NodeID]clock.Instant{}
	} else if p.now.Raw.Sub(p.disk.checkTime) < heartbeatInterval/4 {
		return
	}
	p.disk.checkTime = p.now.Raw
	for _, voter := range p.listVoters() {
		if voter.LastSync != beginning && voter.LastSync < p.now.Raw.Add(-heartbeatInterval-slowSyncDelay) {
			p.disk.slowSyncTimes[voter.ID] = p.now.Raw
		}
	}
}

// isSyncingSlowly reports whether a sync of voter was overdue within the last diskStallLimit.
func (p *Policy) isSyncingSlowly(voter raft.VoterView) bool {
	slowSyncTime, found := p.disk.slowSyncTimes[voter.ID]
	return found && slowSyncTime > p.now.Raw.Add(-diskStallLimit)
}

// isBlockedByStall reports whether a handover from a stalled disk cannot wait for voter, because
// it is not syncing or needs a snapshot from that disk.
func (p *Policy) isBlockedByStall(voter raft.VoterView) bool {
	return p.isDiskStalled() && (!p.isSyncing(voter) || voter.IsBehindLog)
}

// handOverIfStalled starts a transfer if this node's disk is stalled while a majority without
// it is syncing (L8). Followers that sync slowly count only from saturatedStallLimit.
func (p *Policy) handOverIfStalled() {
	if !p.isDiskStalled() {
		return
	}
	countsSlowFollowers := p.isDiskStalledFor(saturatedStallLimit)
	isCounted := func(voter raft.VoterView) bool {
		return p.isSyncing(voter) && (countsSlowFollowers || !p.isSyncingSlowly(voter))
	}
	if p.isMajority(false, isCounted) && p.startTransfer(raft.None) == nil {
		p.reportHandover(raft.EventDiskStalled)
	}
}
