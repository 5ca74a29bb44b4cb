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
	// readyHeartbeatCount is the number of heartbeat intervals within which a successor has responded.
	readyHeartbeatCount = 3
	// stableConnectionAge is the time after which a connection no longer suggests a restart.
	stableConnectionAge = time.Second
	// transferRetryInterval is the time for which a transfer runs before HandOver may change its target.
	transferRetryInterval = time.Second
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
	return p.handOver(func(id raft.NodeID) bool { return id == excluded })
}

// ListSuccessors returns the voters that could take over from this leader without a delay, best rank first.
func (p *Policy) ListSuccessors(now clock.Reading) []raft.NodeID {
	if !p.observeLeader(now) {
		return nil
	}
	return p.listSuccessors()
}

func (p *Policy) listSuccessors() []raft.NodeID {
	if !p.hasSyncingMajority() {
		return nil
	}
	voters := p.listVoters()
	slices.SortFunc(voters, func(a, b raft.VoterView) int { return cmp.Compare(a.Priority, b.Priority) })
	var successors []raft.NodeID
	since := p.now.Raw.Add(-readyHeartbeatCount * p.options.Timing.HeartbeatInterval)
	for _, voter := range voters {
		if p.isSyncing(voter) && voter.LastResponse > since && voter.IsUpToDate {
			successors = append(successors, voter.ID)
		}
	}
	return successors
}

func (p *Policy) handOver(isExcluded func(raft.NodeID) bool) error {
	successors := slices.DeleteFunc(p.listSuccessors(), func(id raft.NodeID) bool { return p.options.GetConnectionAge(id) == 0 || isExcluded(id) })
	if len(successors) == 0 {
		return errors.New("no other voter is connected and caught up")
	}
	if slices.Contains(successors, p.core.GetTransferTarget()) && p.now.Raw.Sub(p.transferTime) < transferRetryInterval {
		return nil
	}
	return p.startTransfer(slices.MinFunc(successors, func(a, b raft.NodeID) int { return cmp.Compare(p.computePenalty(a), p.computePenalty(b)) }))
}

// computePenalty orders successors before their rank does; lower is better.
func (p *Policy) computePenalty(id raft.NodeID) int {
	switch {
	case p.core.IsAvoided(id):
		return 2
	case p.options.GetConnectionAge(id) < stableConnectionAge:
		return 1
	}
	return 0
}

func (p *Policy) isTransferring() bool { return p.core.GetTransferTarget() != raft.None }

func (p *Policy) startTransfer(target raft.NodeID) error {
	if target == p.options.ID {
		return nil
	}
	var best raft.VoterView
	for _, voter := range p.listVoters() {
		if (target == raft.None || target == voter.ID) && p.isSyncing(voter) && !p.isBlockedByStall(voter) && (best.ID == raft.None || p.isBetterTarget(voter, best)) {
			best = voter
		}
	}
	if best.ID == raft.None {
		return fmt.Errorf("%w: target %d must be a voter that responds, syncs its log and is not recovering", raft.ErrNoTransferTarget, target)
	}
	if p.core.GetLeaseRemaining(p.now) > 0 && !p.hasSyncingMajority() {
		return fmt.Errorf("%w: no majority of the voters responds and syncs its log, so no election can succeed", raft.ErrNoTransferTarget)
	}
	p.transferTime = p.now.Raw
	return p.core.StartTransfer(p.now, best.ID)
}

// isBetterTarget orders the targets of a transfer that names none.
func (p *Policy) isBetterTarget(voter, best raft.VoterView) bool {
	if isAvoided := p.core.IsAvoided(voter.ID); isAvoided != p.core.IsAvoided(best.ID) {
		return !isAvoided
	}
	return voter.Match > best.Match
}

// updateTransfer adjusts the transfer in progress to the state of this node's disk.
func (p *Policy) updateTransfer() {
	options := raft.TransferOptions{MaxProbeAge: maxDiskProbeAge, DrainTimeout: p.options.Timing.ElectionTimeout / drainTimeoutDivisor}
	if p.isDiskStalled() {
		// Slow disks are better than this one (L8), under which the last entries may be unable to commit.
		options.MaxProbeAge, options.SkipsCommit = diskStallLimit, true
	}
	for _, voter := range p.listVoters() {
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
