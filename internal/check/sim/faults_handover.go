package sim

import (
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/leadership"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// transferDuringDiskStall stalls so many disks that no election can succeed, and asks the leader to
// hand over. It must not give up its lease for that while the stall lasts.
func (i *faultGenerator) transferDuringDiskStall(target *node, duration time.Duration) bool {
	leader := i.findLeader()
	if leader == nil {
		return false
	}
	p, successor, endTime := leader.process, drawElement(i.random, raft.None, target.id), i.now+duration
	isRequested, isChecked, stallTime := false, false, never
	leader.postTask(func() {
		if isRequested = true; i.now >= endTime {
			return
		}
		members, _ := p.replica.GetMembership()
		i.stallQuorum(members, endTime-i.now)
		stallTime = i.now
		isChecked = p.replica.GetStatus().LeaseRemaining > 0 && !p.replica.IsTransferring()
		isChecked = p.replica.TransferLeadership(successor) == nil && isChecked
	})
	// The lease may expire meanwhile, and a leader without one has nothing to give up.
	var leaseEnd clock.Reading
	hasLease := func() bool { now := leader.clock.Now(); return now.Raw < leaseEnd.Raw && now.Boot < leaseEnd.Boot }
	i.onEvent = func(n *node, event raft.Event) {
		// Like a transfer in progress, the handover of a slow leader may rest on syncs from just before the stall.
		if n == leader && event.Kind == leadership.EventLeaderSlow && i.now-stallTime < time.Second {
			isChecked = false
		}
		if isChecked && n == leader && event.Kind == raft.EventReleaseForTransfer && i.now < endTime && hasLease() {
			i.reportViolation(CheckLiveness, "%v has given up its lease for a transfer although no majority has a working disk", leader)
		}
	}
	// A leader with a stalled disk may hand over without proof from a follower that waits for that disk.
	isBehindLog := func(n *node) bool { return p.replica.IsBehindLog(n.id) }
	i.runUntil(duration, func() bool {
		if leader.process != p {
			return true
		}
		now, remaining := leader.clock.Now(), p.replica.GetStatus().LeaseRemaining
		leaseEnd = clock.Reading{Raw: now.Raw.Add(remaining), Boot: now.Boot.Add(remaining)}
		return isRequested && (!isChecked || !p.replica.IsTransferring() || slices.ContainsFunc(i.nodes, isBehindLog))
	})
	i.onEvent = nil
	return isChecked
}

// stallQuorum stalls the disks of the fewest voters without which members has no majority.
func (i *faultGenerator) stallQuorum(members raft.Membership, duration time.Duration) {
	for _, duplicate := range i.duplicates {
		duplicate.stallDiskFor(duration)
	}
	voters := slices.DeleteFunc(drawPermutation(i.random, i.nodes), func(n *node) bool { return !members.IsVoter(n.id) })
	for _, n := range voters[members.CountQuorum()-1:] {
		n.stallDiskFor(duration)
	}
}
