// Package leadership decides when, and to which voter, a leader hands over. Package raft carries out
// the transfer, and is safe whatever this package decides.
//
// The package has no I/O, goroutine or clock: its caller passes in clock readings.
package leadership

import (
	"cmp"
	"log/slog"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// The events that name the cause of a handover. Their peer is its target.
const (
	EventReturnStarted     raft.EventKind = "return-to-preferred-leader"
	EventLeaderDrained     raft.EventKind = "leader-drained"
	EventLeaderOutOfMemory raft.EventKind = "leader-out-of-memory"
	EventLeaderSlow        raft.EventKind = "leader-slow"
)

// The events of a release without a transfer. Their peer is the successor, if there is one.
const (
	EventReleaseOnCommitStall raft.EventKind = "release-on-commit-stall"
	EventReleaseOnStop        raft.EventKind = "release-on-stop"
)

// beginning is earlier than every clock reading.
const beginning = -clock.Never

// Options configures a Policy.
type Options struct {
	ID     raft.NodeID
	Timing raft.Timing
	// RebalanceDelay is how long the preferred leader must be ready before leadership returns to it.
	// With 0, it returns only through ReturnLeadership.
	RebalanceDelay time.Duration
	// GetConnectionAge returns 0 if there is no connection to peer. If it is nil, every connection is stable.
	GetConnectionAge func(peer raft.NodeID) time.Duration
	OnEvent          func(raft.Event)
	// Logger may be nil.
	Logger *slog.Logger
}

// Policy starts and steers the transfers of one raft.Core. It is not safe for concurrent use.
type Policy struct {
	options Options
	core    *raft.Core

	// now and leader are the observations of the call in progress.
	now         clock.Reading
	leader      raft.LeaderView
	voterBuffer []raft.VoterView

	// term is the last term that this node led, and leaderTime the last time at which it did.
	term       raft.Term
	leaderTime clock.Instant
	// leaseTime is when this node last held a lease, began its term, or had to finish a snapshot.
	leaseTime clock.Instant
	// memoryTime is when this leader last had memory, or no majority had.
	memoryTime clock.Instant
	// predecessor is the last other node that this one has followed.
	predecessor raft.NodeID
	// urgency is that of the transfer in progress.
	urgency urgency
	// isAlternative accepts the voters that may replace the target of that transfer.
	isAlternative func(raft.VoterView) bool

	// snapshotJobDuration is for how long a follower's snapshot has been waiting for this node's disk.
	snapshotJobDuration time.Duration
	// pageReadDuration is the argument of ReportPageRead.
	pageReadDuration time.Duration
	stall            commitStall
	latencies        latencyMonitor
	loadGuard        loadGuard
	balancer         balancer
}

// NewPolicy returns the policy for core.
func NewPolicy(core *raft.Core, options Options) *Policy {
	if options.GetConnectionAge == nil {
		options.GetConnectionAge = func(raft.NodeID) time.Duration { return stableConnectionAge }
	}
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	return &Policy{options: options, core: core, leaderTime: beginning, balancer: balancer{timer: newReturnTimer(options.RebalanceDelay)}}
}

// ApplyRules must precede each raft.Core.AdvanceTimers. It needs no timer, because a leader runs
// at least once per heartbeat interval.
func (p *Policy) ApplyRules(now clock.Reading) {
	p.observeReturns(now.Raw)
	if leader := p.core.GetLeader(); leader != raft.None && leader != p.options.ID {
		p.predecessor = leader
	}
	if !p.observeLeader(now) {
		return
	}
	p.recordPause()
	p.observeCommits()
	if p.replaceIfOutscored(p.sampleLatencies()) {
		return
	}
	for _, applyRule := range [...]func(*Policy){(*Policy).handOverIfClockStopped, (*Policy).handOverIfStalled, (*Policy).handOverIfNotVoter, (*Policy).handOverIfOutOfMemory} {
		if !p.isTransferring() {
			applyRule(p)
		}
	}
	p.checkBalance()
	if p.isTransferring() {
		p.updateTransfer()
	}
}

// HasLedSince reports whether this node was the leader at or after since.
func (p *Policy) HasLedSince(since clock.Instant) bool { return p.leaderTime >= since }

// GetRoundTrip returns this node's round trip to a majority when it last led, or 0.
func (p *Policy) GetRoundTrip() time.Duration { return p.leader.RoundTrip }

// observeLeader begins each call, and reports whether this node leads.
func (p *Policy) observeLeader(now clock.Reading) (isLeader bool) {
	if !p.core.IsLeader() {
		return false
	}
	p.now, p.leaderTime, p.leader = now, now.Raw, p.core.GetLeaderView(now)
	if term := p.core.GetTerm(); term != p.term {
		p.term, p.snapshotJobDuration, p.pageReadDuration, p.latencies = term, 0, 0, newLatencyMonitor(now.Raw)
		p.stall, p.leaseTime = commitStall{}, now.Raw
		p.inheritLatency()
		p.balancer.restartChecks()
	}
	if p.core.GetLeaseRemaining(now) > 0 {
		p.leaseTime = now.Raw
	}
	return true
}

// listVoters returns the other voters that are not recovering. The result is valid until the next call.
func (p *Policy) listVoters() []raft.VoterView {
	p.voterBuffer = p.core.AppendVoterViews(p.voterBuffer[:0], p.now)
	return p.voterBuffer
}

// isMajority reports whether the voters that isIncluded accepts, and this node if includesSelf, are a majority.
func (p *Policy) isMajority(includesSelf bool, isIncluded func(raft.VoterView) bool) bool {
	voterCount := 0
	if includesSelf && p.leader.IsVoter {
		voterCount++
	}
	for _, voter := range p.listVoters() {
		if isIncluded(voter) {
			voterCount++
		}
	}
	return voterCount >= p.leader.QuorumSize
}

// reportHandover reports the cause of the transfer that has just started.
func (p *Policy) reportHandover(cause raft.EventKind) {
	p.options.OnEvent(raft.Event{Kind: cause, Term: p.term, Peer: p.core.GetTransferTarget()})
}

// handOverIfNotVoter ends the leadership of a learner once it has repaired the voters' logs.
func (p *Policy) handOverIfNotVoter() {
	if !p.leader.IsVoter && p.leader.CanServe {
		// Without an eligible target, the next call tries again.
		_ = p.startTransfer(raft.None)
	}
}

// handOverIfOutOfMemory lets the shard grow without this node. After a failure, the next call tries again.
func (p *Policy) handOverIfOutOfMemory() {
	// Followers with as little memory apply the same growth later, and report it with their next responses.
	const reportHeartbeatCount = 2
	if !p.core.IsFailedForMemory() {
		p.memoryTime = p.now.Raw
	} else if p.now.Raw >= p.memoryTime.Add(reportHeartbeatCount*p.options.Timing.HeartbeatInterval) && p.handOver(func(voter raft.VoterView) bool { return voter.IsFailedForMemory }) == nil {
		p.reportHandover(EventLeaderOutOfMemory)
	}
}

// handOverIfClockStopped ends the leadership of a node that has no lease and does not advance log time.
func (p *Policy) handOverIfClockStopped() {
	// The preparation of a transfer takes several round trips, and must end within one election timeout.
	const roundTripDivisor = 10
	maxRoundTrip := min(longRoundTrip, p.options.Timing.ElectionTimeout/roundTripDivisor)
	if p.leader.IsClockStopped && p.startTransfer(raft.None) == nil && p.leader.RoundTrip >= maxRoundTrip {
		p.urgency = urgencyHigh
	}
}
