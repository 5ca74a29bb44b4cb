package replica

import (
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// UserWriteWaiter is a WriteWaiter whose command the feed attributes to a user.
type UserWriteWaiter interface {
	WriteWaiter
	GetUser() string
}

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

// annotateCommand precedes the command of waiter in the open batch.
func (q *writeQueue) annotateCommand(waiter WriteWaiter) {
	user := ""
	if attributed, hasUser := waiter.(UserWriteWaiter); hasUser {
		user = attributed.GetUser()
	}
	if q.isAnnotated && user != q.openUser {
		q.open, q.openUser = kv.AppendUser(q.open, user), user
	}
}

// buildEntryData returns a copy of the open batch, after its stamp.
func (r *Replica) buildEntryData() []byte {
	data := make([]byte, 0, kv.MaxStampSize+len(r.writes.open))
	if r.writes.isAnnotated {
		stamp := kv.Stamp{FeedCapacity: r.options.FeedCapacity, EpochKey: r.computeEpochKey()}
		if r.options.GetWallTime != nil {
			stamp.WallTime = r.options.GetWallTime()
		}
		data = r.state.AppendStamp(data, stamp)
	}
	return append(data, r.writes.open...)
}

func (r *Replica) computeEpochKey() uint64 {
	history := r.GetHistory()
	key := wire.AppendUint(wire.AppendUint(make([]byte, 0, 64), history.Origin), history.EpochID)
	return xxhash.Sum64(wire.AppendUint(wire.AppendUint(key, r.core.GetTerm().GetEpoch()), r.options.Shard))
}
