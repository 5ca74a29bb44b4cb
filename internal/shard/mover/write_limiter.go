package mover

import (
	"cmp"
	"math"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

const (
	// Once the export holds limitedBacklogSize of effects, writes may fill the rest of its space within backlogFillDuration at the earliest.
	limitedBacklogSize, backlogFillDuration = kv.MaxExportBacklogSize / 4, 10 * time.Second
	// limitRenewalInterval lets a new leader of the source learn the limit.
	limitRenewalInterval = replica.WriteLimitDuration / 10
)

// writeLimiter slows the writes to the moving slots while they outrun the move, so that it ends under any load.
type writeLimiter struct {
	// rate is 0 without a limit, and otherwise only falls. The leader was told calledRate at callTime.
	rate, calledRate int64
	callTime         clock.Instant
	// effectSize is kv.ExportBatch.EffectSize at readTime. The target has applied forwardedSize bytes of effects since.
	effectSize, forwardedSize int64
	readTime                  clock.Instant
	wasFollowing              bool
}

// updateRate takes the batch of each round, and reports whether the leader must be told rate. While the target follows,
// the effects of each round must be at most half of those that it has applied, or fit into releaseSize.
func (l *writeLimiter) updateRate(now clock.Instant, batch *kv.ExportBatch, isFollowing bool, releaseSize int) (rate int64, isDue bool) {
	rate = cmp.Or(l.rate, math.MaxInt64)
	if addedSize := batch.EffectSize - l.effectSize; l.wasFollowing && addedSize > max(int64(releaseSize), l.forwardedSize/2) {
		rate = min(rate, int64(float64(addedSize)/max(now.Sub(l.readTime), time.Millisecond).Seconds())) / 2
	}
	if batch.BacklogSize > limitedBacklogSize {
		rate = min(rate, (kv.MaxExportBacklogSize-batch.BacklogSize)/int64(backlogFillDuration.Seconds()))
	}
	l.effectSize, l.forwardedSize, l.readTime, l.wasFollowing = batch.EffectSize, 0, now, isFollowing
	if rate == math.MaxInt64 {
		return 0, false
	}
	l.rate = max(rate, replica.MinWriteLimit)
	return l.rate, l.calledRate == 0 || l.rate < l.calledRate*3/4 || now.Sub(l.callTime) >= limitRenewalInterval
}

func (l *writeLimiter) recordCall(now clock.Instant) { l.calledRate, l.callTime = l.rate, now }
