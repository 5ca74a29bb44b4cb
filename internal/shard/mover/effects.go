package mover

import (
	"fmt"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

// readCountLimit bounds effectFollower.maxReadCount. With defaultStepSize, such a step is as large as a command allows.
const readCountLimit = kv.MaxValueSize / defaultStepSize

// effectFollower sizes the steps that pass the source's later writes to the target.
type effectFollower struct {
	// maxReadCount bounds the reads of the feed in one step. It exceeds 1 only after the source has written
	// faster than the target has followed, because a larger step delays the target's reads for longer.
	maxReadCount int
	// backlogCount is the number of feed records that followed the last applied step when that was read, or 0 after a release.
	backlogCount uint64
	// isReleaseDue is true if a further step would not reduce what the target lacks.
	isReleaseDue bool
}

// followEffects releases the slots once one read holds all effects that the target lacks, and a release can store them. The source's
// writes set the pace, because a slower one would never end. If they exceed that bound in each commit, releases alternate with
// the steps. The source's leader throttles its writes after refusing one.
func (m *Mover) followEffects() (delay time.Duration, err error) {
	f := &m.effects
	step, err := m.options.Source.ReadEffects(m.options.ID, m.progress.position, m.options.StepSize)
	switch {
	case err != nil:
		return retryDelay, fmt.Errorf("read the source's feed: %w", err)
	case step.IsLast && defect.Move == defect.ActivateBeforeRelease:
		step.Kind = kv.StepActivate
	case step.FitsRemainder() || f.isReleaseDue:
		f.isReleaseDue, f.backlogCount = false, 0
		return m.proposeToSource(kv.MoveStep{Kind: kv.StepRelease, Position: step.Position})
	}
	m.extendEffects(&step)
	if delay, err = m.proposeToTarget(step); err != nil {
		f.maxReadCount = max(f.maxReadCount/2, 1) // The step may have timed out on a narrow link.
	} else if delay == 0 {
		f.recordAppliedStep(&step)
	}
	return delay, err
}

// extendEffects appends the results of further reads to step. The first read of the next step reports a lasting error.
func (m *Mover) extendEffects(step *kv.MoveStep) {
	for readCount := 1; readCount < m.effects.maxReadCount && !step.IsLast; readCount++ {
		next, err := m.options.Source.ReadEffects(m.options.ID, step.NextPosition, m.options.StepSize)
		if err != nil || len(step.Data)+len(next.Data) > kv.MaxValueSize {
			return
		}
		// Another replica may have answered, so next.SourceTime can precede the effects in step.
		next.Position, next.Data, next.SourceTime = step.Position, append(step.Data, next.Data...), max(step.SourceTime, next.SourceTime)
		*step = next
	}
}

func (f *effectFollower) recordAppliedStep(step *kv.MoveStep) {
	isFallingBehind := f.backlogCount > 0 && step.Number >= f.backlogCount
	f.backlogCount, f.isReleaseDue = step.Number, step.IsLast || isFallingBehind && f.maxReadCount == readCountLimit
	if isFallingBehind {
		f.maxReadCount = min(2*f.maxReadCount, readCountLimit)
	}
}
