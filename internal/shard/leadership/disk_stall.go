package leadership

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// These limits cover the stalls that no comparison of latencies shows: those that block a takeover or a
// snapshot, and those beside followers that report no latency or a high one.
const (
	// writeStallLimit is the duration of one disk operation after which a leader hands over (L8). One write to a saturated
	// disk can take over 5 s, and an election on such disks interrupts reads for seconds (journal/write-overload.md).
	writeStallLimit = 10 * time.Second
	// diskStallLimit replaces it if the stall may stop the shard.
	diskStallLimit = 4 * time.Second
	// takeoverStallDivisor gives, from the election timeout, a lower limit for a leader that cannot
	// serve yet. The whole shard waits for that disk, and reads must resume within two election timeouts (P5).
	takeoverStallDivisor = 2
)

// ReportSnapshotJob reports the age of the oldest disk job that a snapshot for a follower is
// waiting for, or 0 if there is none. Such a stall shows in no log write.
func (p *Policy) ReportSnapshotJob(age time.Duration) { p.snapshotJobDuration = age }

// ReportPageRead reports the age of the oldest read of a file of request IDs, or 0. Commands and the reads behind them wait for it.
func (p *Policy) ReportPageRead(age time.Duration) { p.pageReadDuration = age }

// isDiskStalled applies writeStallLimit only to the log write of a leader that serves, because its
// followers commit without that write.
func (p *Policy) isDiskStalled() bool {
	writeDuration, snapshotDuration := p.leader.WriteDuration, p.snapshotJobDuration
	outageLimit := min(diskStallLimit, p.core.GetCurrentTimeout()/takeoverStallDivisor)
	if p.pageReadDuration >= outageLimit {
		return true
	}
	if !p.leader.CanServe {
		return max(writeDuration, snapshotDuration) >= outageLimit
	}
	return p.leader.OperationDuration >= writeStallLimit || snapshotDuration >= diskStallLimit
}

func (p *Policy) isSyncing(voter raft.VoterView) bool {
	return voter.IsResponsive && voter.LastSync > p.now.Raw.Add(-diskStallLimit/2)
}

// hasSyncingMajority is false if too many disks are known to be stalled. On an idle shard, only
// the disk probe of a transfer can find that out.
func (p *Policy) hasSyncingMajority() bool { return p.isMajority(!p.isDiskStalled(), p.isSyncing) }

// isBlockedByStall reports whether a handover from a stalled disk cannot wait for voter, because
// it is not syncing or needs a snapshot from that disk.
func (p *Policy) isBlockedByStall(voter raft.VoterView) bool {
	return p.isDiskStalled() && (!p.isSyncing(voter) || voter.IsBehindLog)
}

// handOverIfStalled starts a transfer if this node's disk is stalled while a majority without
// it is syncing (L8).
func (p *Policy) handOverIfStalled() {
	if p.isDiskStalled() && p.isMajority(false, p.isSyncing) && p.startTransfer(raft.None) == nil {
		p.reportHandover(raft.EventDiskStalled)
	}
}
