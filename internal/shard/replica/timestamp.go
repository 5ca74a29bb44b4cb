package replica

import (
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// The limit of the wall times in the state is set to limitMargin above the median of the voters' clocks. It advances with
// the log time, and is set again once it is not between minLimitMargin and maxLimitMargin above them.
const minLimitMargin, limitMargin, maxLimitMargin kv.WallTime = 400, 900, 1000

const (
	// medianInterval is the time for which a leader reuses the median.
	medianInterval = 50 * time.Millisecond
	// A sample that is more than maxSampleDelay behind the previous one replaces that only after backwardStepDelay.
	maxSampleDelay    kv.WallTime = 50
	backwardStepDelay             = 5 * time.Second
	// resolveInterval separates the entries that readers of the feed cause in an idle shard.
	resolveInterval = 200 * time.Millisecond
)

// timestampProposer is a leader's part in the commit timestamps (docs/internals/cuts.md).
type timestampProposer struct {
	// peers is in the order of their last messages.
	peers []peerClock
	// median is valid if hasMedian.
	median    wallClockSample
	hasMedian bool
	// floor is the highest timestamp that a move's step has carried, or that a reader awaits.
	floor kv.Timestamp
	// isRequested is true while a reader awaits an entry. The last was proposed at requestTime.
	isRequested bool
	requestTime clock.Instant
	// proposed is the last entry of proposeTimestamp.
	proposed raft.Position
	// completedCount is that of the writeQueue at the last proposeTimestamp.
	completedCount uint64
	// isLimitExceeded is true if an entry that the machine service appended now would be stamped before the median.
	isLimitExceeded bool
}

type peerClock struct {
	node raft.NodeID
	wallClockSample
	messageTime clock.Instant
}

// wallClockSample states that a clock had reached wallTime at the local readTime.
type wallClockSample struct {
	wallTime kv.WallTime
	readTime clock.Instant
}

func (s wallClockSample) extrapolateTo(now clock.Instant) kv.WallTime {
	return s.wallTime + kv.WallTime(now.Sub(s.readTime).Milliseconds())
}

func (r *Replica) readWallTime() kv.WallTime {
	if r.options.GetWallTime == nil {
		return 0
	}
	return max(r.options.GetWallTime(), 0)
}

// findWallTime returns nil unless message can state its sender's wall time. A vote does, so that a leader knows the median from its first entry.
func findWallTime(message *raft.Message) *int64 {
	switch message.Type {
	case raft.MessageAppendResponse:
		return &message.AppendResponse.WallTime
	case raft.MessageVoteResponse:
		return &message.VoteResponse.WallTime
	}
	return nil
}

func (r *Replica) attachWallTime(message *raft.Message) {
	if field := findWallTime(message); field != nil {
		*field = int64(r.readWallTime())
	}
}

func (r *Replica) receiveWallTime(message *raft.Message) {
	field, p := findWallTime(message), &r.timestamps
	if field == nil || *field == 0 {
		return
	}
	now := r.options.Clock.Now().Raw
	peer := peerClock{message.From, wallClockSample{kv.WallTime(*field), now}, now}
	if index := slices.IndexFunc(p.peers, func(known peerClock) bool { return known.node == message.From }); index >= 0 {
		// A message that has waited in a queue looks like a clock that has stepped back.
		if known := p.peers[index].wallClockSample; peer.wallTime < known.extrapolateTo(now)-maxSampleDelay && now.Sub(known.readTime).Abs() < backwardStepDelay {
			peer.wallClockSample = known
		}
		p.peers = slices.Delete(p.peers, index, index+1)
	}
	p.peers = append(p.peers[max(len(p.peers)-2*raft.MaxMemberCount, 0):], peer)
}

// findMedianWallTime returns false unless a majority of the voters has stated its clock within an election timeout.
func (r *Replica) findMedianWallTime(now clock.Instant) (median kv.WallTime, found bool) {
	p := &r.timestamps
	if !p.hasMedian || now.Sub(p.median.readTime).Abs() >= medianInterval {
		membership, _ := r.core.GetMembership()
		wallTimes := append(make([]kv.WallTime, 0, raft.MaxMemberCount), r.readWallTime())
		for _, peer := range p.peers {
			if membership.IsVoter(peer.node) && now.Sub(peer.messageTime).Abs() < r.options.Timing.ElectionTimeout {
				wallTimes = append(wallTimes, peer.extrapolateTo(now))
			}
		}
		slices.Sort(wallTimes)
		p.median, p.hasMedian = wallClockSample{wallTime: wallTimes[(len(wallTimes)-1)/2], readTime: now}, len(wallTimes) >= membership.CountQuorum()
	}
	return p.median.extrapolateTo(now), p.hasMedian
}

// selectStampTime keeps a leader whose clock is far behind from delaying the resolved timestamp. The state limits one that is ahead.
func (r *Replica) selectStampTime() kv.WallTime {
	wallTime := r.readWallTime()
	if median, found := r.findMedianWallTime(r.options.Clock.Now().Raw); found {
		return max(wallTime, median-maxLimitMargin)
	}
	return wallTime
}

// canTimestamp is like canAnnotate, for the clock.
func (r *Replica) canTimestamp() bool {
	return r.options.FeedCapacity > 0 && r.core.GetFeatureVersionAt(r.core.GetLastPosition().Index) >= raft.FeatureVersionCuts
}

// computeClockSettings returns what the next entry must tell the clock, and by how much the present limit exceeds the median.
func (r *Replica) computeClockSettings(now clock.Reading) (settings kv.ClockSettings, margin kv.WallTime) {
	if floor := r.timestamps.floor; floor > r.state.GetTimestamp() {
		settings.Floor = floor
	}
	median, hasMedian := r.findMedianWallTime(now.Raw)
	if !hasMedian {
		return settings, limitMargin
	}
	logTime := r.core.GetLogTime(now)
	if r.state.GetTimestamp() != 0 {
		margin = r.state.ComputeWallTimeLimit(logTime) - median
	}
	// The entries of an earlier leader may yet change the limit.
	if margin < minLimitMargin || margin > maxLimitMargin || r.core.IsFirstEntryUnapplied() {
		settings.HasLimit, settings.Limit, settings.LimitTime = true, median+limitMargin, logTime
	}
	return settings, margin
}

func (r *Replica) appendClockSettings(data []byte) []byte {
	if !r.core.IsLeader() || !r.canTimestamp() {
		return data
	}
	if settings, _ := r.computeClockSettings(r.options.Clock.Now()); settings != (kv.ClockSettings{}) {
		return kv.AppendClockSettings(data, settings)
	}
	return data
}

// ResolveTimestamp makes a leader commit an entry above timestamp, unless kv.State.GetTimestamp has reached that. The caller polls the state.
// Nothing limits timestamp, so it must be from another shard.
func (r *Replica) ResolveTimestamp(timestamp kv.Timestamp) {
	if p := &r.timestamps; r.state.GetTimestamp() < timestamp {
		p.floor, p.isRequested = max(p.floor, timestamp), true
	}
}

// RefreshTimestamp makes an idle leader commit an entry, so that the resolved timestamp of a reader follows the wall time.
func (r *Replica) RefreshTimestamp() {
	p := &r.timestamps
	if !r.core.IsLeader() || r.now.Sub(p.requestTime).Abs() < resolveInterval {
		return
	}
	if int64(r.selectStampTime())-r.state.GetTimestamp().GetMilliseconds() >= resolveInterval.Milliseconds() {
		p.isRequested = true
	}
}

// proposeTimestamp appends an entry for a reader, or to renew the limit for the entries of the machine service.
func (r *Replica) proposeTimestamp(now clock.Reading) {
	p := &r.timestamps
	if !r.core.IsAcceptingWrites() || !r.canTimestamp() {
		p.isRequested, p.isLimitExceeded = false, false
		return
	}
	needsLimit := false
	if r.options.Sequencing != nil && r.state.IsFeedActive() {
		settings, margin := r.computeClockSettings(now)
		// An idle shard loses its permit instead, and its next write sets the limit.
		isActive := r.writes.completedCount != p.completedCount
		needsLimit, p.isLimitExceeded, p.completedCount = settings.HasLimit && isActive, margin <= 0, r.writes.completedCount
	}
	applied, _ := r.core.GetUnappliedRange()
	if !needsLimit && !p.isRequested || r.core.IsFirstEntryUnapplied() || p.proposed.Term == r.core.GetTerm() && applied < p.proposed.Index {
		return
	}
	p.proposed, p.isRequested, p.requestTime = r.proposeStamp(now), false, now.Raw
}
