package replica

import (
	"math"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
	"github.com/bellhaven-pay/leasekv/internal/sys/fifo"
)

// The leader releases each hold that is due with an ordinary command that names its keys. Log time alone thus
// changes no balance, and batching, admission and the check for pending keys apply (journal/authorization.md).

const (
	defaultRequestIDRetention = time.Hour

	// A step ends after releasesPerStep commands or blocksPerStep calls of kv.State.VisitDueHolds.
	releasesPerStep        = 64
	blocksPerStep          = 64
	minReleaseStepInterval = 500 * time.Microsecond
	maxReleaseStepInterval = 250 * time.Millisecond
	// Shards share CPUs, so together they begin with clusterReleaseRate releases a second. The rate of a pass doubles
	// in each releaseDoublingTime, so that it overtakes any rate of expiries.
	clusterReleaseRate  = 50_000
	releaseDoublingTime = 20 * time.Second
	// releasePassInterval lets holds that are due at about the same time share an entry.
	releasePassInterval = 50 * time.Millisecond
	// maxReleaseSize bounds the commands in flight. Reads of their keys wait until all that commit together are applied.
	maxReleaseSize = 8 << 10
)

// holdReleaser is the WriteWaiter of every release. One that fails or is refused is found again by the next pass.
type holdReleaser struct {
	cursor                  kv.HoldCursor
	isInPass                bool
	passStartTime, stepTime clock.Instant
	// inFlightSizes holds the sizes of the commands that await their outcome, and inFlightSize their sum.
	inFlightSizes fifo.Queue[int]
	inFlightSize  int
}

func (*holdReleaser) PrepareApply() {}

func (h *holdReleaser) CompleteWrite(*kv.Result, error) { h.inFlightSize -= h.inFlightSizes.Pop() }

// releaseDueHolds makes one step of a pass over the holds that are due, and returns when the next step is.
func (r *Replica) releaseDueHolds(now clock.Reading) clock.Instant {
	releaser := &r.releaser
	deadline, hasHolds := r.state.GetNextHoldDeadline()
	if !hasHolds || !r.core.IsAcceptingWrites() || r.core.IsFirstEntryUnapplied() {
		releaser.isInPass = false
		return clock.Never
	}
	if !releaser.isInPass {
		// A new pass would find the holds whose releases are in flight.
		if releaser.inFlightSize > 0 {
			return clock.Never
		}
		if remaining := time.Duration(deadline - r.core.GetLogTime(now)); remaining > 0 {
			return now.Raw.Add(min(max(remaining, minTickInterval), maxTickInterval))
		}
		releaser.isInPass, releaser.passStartTime = true, now.Raw
		releaser.cursor.RestartPass()
	}
	if releaser.inFlightSize >= maxReleaseSize {
		return clock.Never
	}
	if now.Raw >= releaser.stepTime {
		releaseCount, hasMore := r.proposeReleases(now)
		interval := computeReleaseInterval(releaseCount*r.options.Settings.ShardCount, now.Raw.Sub(releaser.passStartTime))
		if !hasMore {
			interval = max(interval, releasePassInterval)
		}
		releaser.isInPass, releaser.stepTime = hasMore, now.Raw.Add(interval)
	}
	// A backward step of the clock must not postpone the releases.
	releaser.stepTime = min(releaser.stepTime, now.Raw.Add(maxReleaseStepInterval))
	return releaser.stepTime
}

// computeReleaseInterval returns the time in which the cluster may release releaseCount holds.
func computeReleaseInterval(releaseCount int, passAge time.Duration) time.Duration {
	rate := clusterReleaseRate * math.Exp2(float64(max(passAge, 0))/float64(releaseDoublingTime))
	return max(time.Duration(float64(releaseCount)*float64(time.Second)/rate), minReleaseStepInterval)
}

// proposeReleases makes one step, and reports whether the pass continues.
func (r *Replica) proposeReleases(now clock.Reading) (releaseCount int, hasMore bool) {
	releaser, logTime := &r.releaser, r.core.GetLogTime(now)
	var err error
	propose := func(command []byte) {
		if err = r.ProposePipelinedCommand(command, releaser.inFlightSize, releaser); err == nil {
			releaser.inFlightSizes.Push(len(command))
			releaser.inFlightSize += len(command)
			releaseCount++
		}
	}
	for blockCount := 0; blockCount < blocksPerStep && releaseCount < releasesPerStep && err == nil; blockCount++ {
		if !r.state.VisitDueHolds(&releaser.cursor, logTime, r.options.RequestIDRetention, propose) {
			return releaseCount, false
		}
	}
	// A full step does not wait for further writes, because maxReleaseSize admits few.
	if r.writes.openCount > 0 && releaseCount >= releasesPerStep {
		r.closeBatch(now)
	}
	return releaseCount, true
}
