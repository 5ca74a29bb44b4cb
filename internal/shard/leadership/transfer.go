package leadership

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

const (
	// maxDiskProbeAge is the time within which a majority must sync the probe of a transfer.
	maxDiskProbeAge = time.Second
	// drainTimeoutDivisor gives, from the election timeout, the longest time for which a transfer blocks writes.
	drainTimeoutDivisor = 10
	// Each of these two limits grows by roundTripAllowance round trips of the leader or of the target.
	roundTripAllowance = 3
	// longRoundTrip is the round trip from which a transfer does not wait for the target's last acknowledgement.
	longRoundTrip = 400 * time.Millisecond
	// readyHeartbeatCount is the number of heartbeat intervals within which a successor has responded.
	readyHeartbeatCount = 3
	// stableConnectionAge is the time after which a connection no longer suggests a restart.
	stableConnectionAge = time.Second
)

// urgency says what a transfer may cost.
type urgency int

const (
	// urgencyLow is that of rebalancing, which is not worth an election with long round trips.
	urgencyLow urgency = iota
	urgencyNormal
	// urgencyHigh is that of a slow leader whose followers have reported low latencies, or whose clocks have stopped.
	urgencyHigh
	// urgencyImmediate is that of a leader that keeps pausing, and may not run for another round trip.
	urgencyImmediate
)

// TransferLeadership starts a handover to target, or to the most up-to-date voter if target is raft.None.
func (p *Policy) TransferLeadership(now clock.Reading, target raft.NodeID) error {
	if !p.observeLeader(now) {
		return raft.ErrNotLeader
	}
	return p.startTransfer(target)
}

// HandOver starts or continues a transfer to the best connected, caught-up voter other than excluded.
func (p *Policy) HandOver(now clock.Reading, excluded raft.NodeID) error {
	if !p.observeLeader(now) {
		return raft.ErrNotLeader
	}
	return p.handOver(func(voter raft.VoterView) bool { return voter.ID == excluded })
}

// ResignLeadership releases at once if this node leads, and ends its campaigns, because its process is about to exit.
func (p *Policy) ResignLeadership(now clock.Reading) {
	if p.observeLeader(now) {
		p.core.ReleaseLeadership(raft.None, EventReleaseOnStop)
	}
	p.core.DisableCampaigns()
}

// ListSuccessors returns the voters that could take over from this leader without a delay, best rank first.
func (p *Policy) ListSuccessors(now clock.Reading) []raft.NodeID {
	if !p.observeLeader(now) {
		return nil
	}
	var ids []raft.NodeID
	for _, successor := range p.listSuccessors() {
		ids = append(ids, successor.ID)
	}
	return ids
}

// listSuccessors reuses the buffer of listVoters.
func (p *Policy) listSuccessors() []raft.VoterView {
	if !p.hasSyncingMajority() {
		return nil
	}
	successors := slices.DeleteFunc(p.listVoters(), func(voter raft.VoterView) bool {
		return !p.isSyncing(voter) || !p.hasResponded(voter) || !voter.IsUpToDate || voter.IsClockStopped
	})
	slices.SortFunc(successors, func(a, b raft.VoterView) int { return cmp.Compare(a.Priority, b.Priority) })
	return successors
}

func containsVoter(voters []raft.VoterView, id raft.NodeID) bool {
	return slices.ContainsFunc(voters, func(voter raft.VoterView) bool { return voter.ID == id })
}

func (p *Policy) hasResponded(voter raft.VoterView) bool {
	return voter.LastResponse > p.now.Raw.Add(-readyHeartbeatCount*p.options.Timing.HeartbeatInterval)
}

func (p *Policy) handOver(isExcluded func(raft.VoterView) bool) error {
	successors := slices.DeleteFunc(p.listSuccessors(), func(voter raft.VoterView) bool {
		return p.options.GetConnectionAge(voter.ID) == 0 || isExcluded(voter)
	})
	if len(successors) == 0 {
		return errors.New("no other voter is connected and caught up")
	}
	// Another target would need another disk probe, which takes long on a slow node.
	if containsVoter(successors, p.core.GetTransferTarget()) && p.urgency != urgencyLow {
		return nil
	}
	err := p.startTransfer(slices.MinFunc(successors, func(a, b raft.VoterView) int { return cmp.Compare(p.computePenalty(a), p.computePenalty(b)) }).ID)
	if err == nil {
		p.isAlternative = func(voter raft.VoterView) bool { return voter.IsUpToDate && !isExcluded(voter) }
	}
	return err
}

// computePenalty orders targets before their rank or their log does; lower is better.
func (p *Policy) computePenalty(voter raft.VoterView) int {
	switch {
	case voter.IsFailedForMemory:
		return 5
	case p.core.IsAvoided(voter.ID) || voter.SharesSlowClock:
		return 4
	case p.options.GetConnectionAge(voter.ID) < stableConnectionAge:
		return 3
	case voter.RoundTrip > p.getSuccessorLimit() || voter.HasBacklog,
		// The predecessor may share the cause of a stall.
		p.stall.isOverdue && voter.ID == p.predecessor:
		return 2
	case p.core.IsRemote(voter.ID):
		return 1
	}
	return 0
}

func (p *Policy) isTransferring() bool { return p.core.GetTransferTarget() != raft.None }

func (p *Policy) startTransfer(target raft.NodeID) error {
	if target == p.options.ID {
		return nil
	}
	isEligible := func(voter raft.VoterView) bool { return target == raft.None || target == voter.ID }
	best := p.findBestTarget(isEligible)
	if best == raft.None {
		return fmt.Errorf("%w: target %d must be a voter that responds, syncs its log, has running clocks and is not recovering", raft.ErrNoTransferTarget, target)
	}
	if p.core.GetLeaseRemaining(p.now) > 0 && !p.hasSyncingMajority() {
		return fmt.Errorf("%w: no majority of the voters responds and syncs its log, so no election can succeed", raft.ErrNoTransferTarget)
	}
	if best != p.core.GetTransferTarget() || p.urgency == urgencyLow {
		p.urgency = urgencyNormal
	}
	p.isAlternative = isEligible
	return p.core.StartTransfer(p.now, best)
}

// findBestTarget returns raft.None if no voter that isEligible accepts could take over.
func (p *Policy) findBestTarget(isEligible func(raft.VoterView) bool) raft.NodeID {
	var best raft.VoterView
	for _, voter := range p.listVoters() {
		if isEligible(voter) && p.isSyncing(voter) && !voter.IsClockStopped && !p.isBlockedByStall(voter) && (best.ID == raft.None || p.isBetterTarget(voter, best)) {
			best = voter
		}
	}
	return best.ID
}

// isCheckOverdue reports whether voter has had time to show that it can be elected, and has not.
func (p *Policy) isCheckOverdue(voter raft.VoterView) bool {
	return voter.CheckDuration > min(maxDiskProbeAge, p.core.GetCurrentTimeout()/2)+roundTripAllowance*max(p.leader.RoundTrip, voter.RoundTrip)
}

// replaceUnelectableTarget redirects the transfer in progress, if it has an alternative that can be elected.
func (p *Policy) replaceUnelectableTarget() {
	if !p.isTargetOverdue() {
		return
	}
	if best := p.findBestTarget(func(voter raft.VoterView) bool { return voter.IsElectable && p.isAlternative(voter) }); best != raft.None {
		// StartTransfer accepts every voter of listVoters.
		_ = p.core.StartTransfer(p.now, best)
	}
}

func (p *Policy) isTargetOverdue() bool { return p.isCheckOverdue(p.getTargetView()) }

// getTargetView returns the zero value unless a transfer is in progress.
func (p *Policy) getTargetView() raft.VoterView {
	for _, voter := range p.listVoters() {
		if voter.ID == p.core.GetTransferTarget() {
			return voter
		}
	}
	return raft.VoterView{}
}

// isBetterTarget orders the targets of a transfer that names none.
func (p *Policy) isBetterTarget(voter, best raft.VoterView) bool {
	return cmp.Or(cmp.Compare(p.computePenalty(voter), p.computePenalty(best)), cmp.Compare(best.Match, voter.Match)) < 0
}

// updateTransfer adjusts the transfer in progress to the round trips and to the state of this node's disk.
func (p *Policy) updateTransfer() {
	p.replaceUnelectableTarget()
	roundTrip := max(p.leader.RoundTrip, p.getTargetView().RoundTrip)
	voters := p.listVoters()
	if p.urgency == urgencyLow && roundTrip >= longRoundTrip {
		p.core.AbandonTransfer()
		return
	}
	// Such a voter would relay the release to the target ahead of the last entries.
	isNearer := func(voter raft.VoterView) bool { return voter.IsResponsive && voter.RoundTrip < roundTrip/2 }
	options := raft.TransferOptions{
		MaxProbeAge:  maxDiskProbeAge + roundTripAllowance*roundTrip,
		DrainTimeout: p.options.Timing.ElectionTimeout/drainTimeoutDivisor + roundTripAllowance*roundTrip,
		// The reported latencies include a recent sync of each follower, and its round trip to a majority.
		SkipsPreparation:     p.urgency >= urgencyHigh,
		SkipsAcknowledgement: p.urgency == urgencyImmediate || p.leader.RoundTrip >= longRoundTrip && !slices.ContainsFunc(voters, isNearer),
	}
	options.SkipsCommit = options.SkipsAcknowledgement || p.urgency >= urgencyHigh
	if p.urgency >= urgencyHigh {
		// Links that lose most messages may never deliver the last entries.
		options.DrainTimeout, options.ReleasesOnTimeout = min(options.DrainTimeout, slowDuration), true
	}
	if p.isDiskStalled() {
		// Slow disks are better than this one (L8), under which the last entries may be unable to commit.
		options.MaxProbeAge, options.SkipsCommit = max(options.MaxProbeAge, diskStallLimit), true
	}
	for _, voter := range voters {
		switch {
		case !p.isBlockedByStall(voter):
		case voter.ID == p.core.GetTransferTarget():
			p.core.AbandonTransfer()
			return
		case p.isSyncing(voter):
			// It waits for a snapshot from the stalled disk, and can receive no entry before a handover.
			options.ProbeExemptions = append(options.ProbeExemptions, voter.ID)
		}
	}
	p.core.SetTransferOptions(options)
}
