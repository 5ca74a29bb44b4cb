package raft

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// retainedRoundCount is how many send times the leader keeps before the confirmed round, for
// the slower followers.
const retainedRoundCount = 64

// lease is the leader's right to answer reads alone. It ends when either clock reaches its expiry.
type lease struct {
	isGranted bool
	expiry    clock.Reading
	// promise is the shortest duration of the promises behind the lease, and clientWindow the longest window that it covers.
	promise, clientWindow time.Duration
}

func (l lease) computeRemaining(now clock.Reading) time.Duration {
	if !l.isGranted {
		return 0
	}
	return max(0, min(l.expiry.Raw.Sub(now.Raw), l.expiry.Boot.Sub(now.Boot)))
}

// GetLeaseRemaining returns for how long after now this node may answer reads from its applied
// state. The caller must read now after it has read the values, because the process can pause
// between the two (L3).
func (c *Core) GetLeaseRemaining(now clock.Reading) time.Duration {
	if defect.LeaseKeptOnRelease && c.leader == nil {
		return c.keptLease.computeRemaining(now)
	}
	if !c.isStateCurrent() {
		return 0
	}
	return c.leader.lease.computeRemaining(now)
}

// GetLeasePromise returns the duration of the promises behind the last lease, or 0 if this node does not lead.
func (c *Core) GetLeasePromise() time.Duration {
	if c.leader == nil {
		return 0
	}
	return c.leader.lease.promise
}

func (c *Core) isStateCurrent() bool { return c.leader != nil && c.leader.canServe() }

// canServe reports whether this leader has applied every write that an earlier
// leader acknowledged (L3), and would remember its leadership after a restart (L5).
func (l *leaderState) canServe() bool {
	return (l.log.applied >= l.firstIndex || defect.ReadBeforeApply) && l.isPromiseDurable() && !l.isStateUnconfirmed
}

// RequestRound schedules a round that has not been sent yet, and returns it. Once it is
// confirmed, this node was still the leader after the call (L4).
func (c *Core) RequestRound() (Round, error) {
	if c.leader == nil {
		return 0, ErrNotLeader
	}
	c.leader.requestedRound = c.leader.round + 1
	return c.leader.requestedRound, nil
}

// GetConfirmedRound returns the newest round of the current term whose reads may be answered
// from the applied state, or 0.
func (c *Core) GetConfirmedRound() Round {
	if !c.isStateCurrent() {
		return 0
	}
	return c.leader.confirmedRound
}

// RequestReadRound is RequestRound for a round that renews no lease, so that machine services may answer it.
// A service answers only under an open grant, which proves that its node has not voted in a later term.
func (c *Core) RequestReadRound() (Round, error) {
	if c.leader == nil {
		return 0, ErrNotLeader
	}
	c.leader.readRound = c.leader.round + 1
	return c.leader.readRound, nil
}

// GetConfirmedReadRound is GetConfirmedRound for the results of both RequestRound and RequestReadRound.
func (c *Core) GetConfirmedReadRound() Round {
	if !c.isStateCurrent() {
		return 0
	}
	return c.delegation.getAnsweredRound()
}

// sendTime holds the clock reading and the logClock.elapsed before a round was sent.
type sendTime struct {
	clock.Reading
	logElapsed time.Duration
	// promise is the shortest that this round or a later one has requested.
	promise time.Duration
}

// beginRound numbers the messages that the call in progress sends, and records its clock reading.
func (l *leaderState) beginRound() {
	l.round++
	l.sendTimes = append(l.sendTimes, sendTime{Reading: l.now, logElapsed: l.logClock.elapsed, promise: l.request.duration})
}

func (l *leaderState) findSendTime(round Round) (sendTime, bool) {
	age := l.round - round
	if age >= Round(len(l.sendTimes)) {
		return sendTime{}, false
	}
	return l.sendTimes[len(l.sendTimes)-1-int(age)], true
}

// updateLease derives the lease from the send time of the newest round that a majority of the
// current voters has acknowledged (L2). Each of them began its promise after that time, so a
// late acknowledgement cannot extend the lease.
func (l *leaderState) updateLease() {
	round := computeQuorumValue(l, l.round, func(follower *progress) Round { return follower.round })
	if round == l.confirmedRound {
		return
	}
	l.confirmedRound = round
	l.recordConfirmedRound()
	l.renewLease()
	start, found := l.findSendTime(round)
	if !found {
		return
	}
	l.recordQuorum(start.Raw)
	if excess := len(l.sendTimes) - int(l.round-round) - retainedRoundCount; excess > retainedRoundCount {
		l.sendTimes = l.sendTimes[:copy(l.sendTimes, l.sendTimes[excess:])]
	}
}

func (l *leaderState) renewLease() {
	round := l.computeLeaseRound(minFastIntervalCount)
	start, found := l.findSendTime(round)
	if !found {
		l.lease = lease{}
		return
	}
	if defect.LeaseFromAck {
		start.Reading = l.now
	}
	timing := &l.config.Timing
	duration := timing.scaleToPromise(timing.ComputeEffectiveLease(), start.promise)
	isGranted := round >= l.firstLeaseRound && !l.clockStop.isActive
	l.lease = lease{
		isGranted: isGranted, expiry: clock.Reading{Raw: start.Raw.Add(duration), Boot: start.Boot.Add(duration)},
		promise: start.promise, clientWindow: timing.computeClientWindow(start.promise),
	}
}
