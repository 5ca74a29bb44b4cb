package replica

import (
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// canAnnotate reports whether every member that applies the next entry keeps the feed. That entry commits only with the
// one that raised the feature version. A restored state can have an active feed before the version is raised again.
func (r *Replica) canAnnotate() bool {
	return r.options.FeedCapacity > 0 &&
		(r.state.IsFeedActive() || r.core.GetFeatureVersionAt(r.core.GetLastPosition().Index) >= raft.FeatureVersionFeed)
}

// isAwaitingFeed reports whether the first leader of a shard is about to raise the feature version, so that a write would
// precede the feed. A silent member holds that version back, so the wait ends within request_timeout.
func (r *Replica) isAwaitingFeed() bool {
	return !r.state.IsFeedActive() && r.options.FeedCapacity > 0 && r.core.GetFeatureVersion() == raft.FeatureVersionBase &&
		time.Duration(r.core.GetLogTime(r.options.Clock.Now())) < r.getMaxLatency()
}

// annotateCommand precedes a command of user in the open batch.
func (q *writeQueue) annotateCommand(user string) {
	if q.isAnnotated && user != q.openUser {
		q.open, q.openUser = kv.AppendUser(q.open, user), user
	}
}

// buildEntryData returns a copy of the open batch, after its stamp.
func (r *Replica) buildEntryData() []byte {
	data := make([]byte, 0, 2*kv.MaxStampSize+len(r.writes.open))
	if r.writes.isAnnotated {
		data = r.appendStamp(data, r.options.FeedCapacity)
	}
	return append(data, r.writes.open...)
}

// proposeFeedStart begins the history of a new epoch without waiting for a write, because the archive has a gap wherever one begins.
// It keeps a larger capacity, which may be a setting that a restore has yet to put in force.
func (r *Replica) proposeFeedStart(now clock.Reading) {
	if r.feedStartTerm == r.core.GetTerm() || !r.core.IsAcceptingWrites() || r.core.IsFirstEntryUnapplied() || !r.canAnnotate() {
		return
	}
	r.feedStartTerm = r.core.GetTerm()
	capacity := r.state.GetFeedStatus().CapacityBytes
	if r.state.HasFeedSettings(capacity, r.ComputeEpochKey()) || !r.state.IsFeedActive() && r.state.CountKeys()+r.state.CountRequestIDs() == 0 {
		return
	}
	r.proposeStamp(now)
}

// proposeStamp appends an entry without commands. The node must accept writes.
func (r *Replica) proposeStamp(now clock.Reading) raft.Position {
	r.closeOverdueBatch(now)
	// The node leads, so ProposeEntry cannot fail.
	position, _ := r.core.ProposeEntry(now, r.appendStamp(nil, max(r.state.GetFeedStatus().CapacityBytes, r.options.FeedCapacity)))
	return position
}

func (r *Replica) appendStamp(data []byte, capacity int64) []byte {
	return r.state.AppendStamp(r.appendClockSettings(data), kv.Stamp{WallTime: r.selectStampTime(), FeedCapacity: capacity, EpochKey: r.ComputeEpochKey()})
}

// ComputeEpochKey returns kv.Stamp.EpochKey.
func (r *Replica) ComputeEpochKey() uint64 {
	return kv.ComputeEpochKey(r.GetHistory(), r.core.GetTerm().GetEpoch(), r.options.Shard)
}
