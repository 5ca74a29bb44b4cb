package mover

import (
	"fmt"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// releaseStepCount gives, from Options.StepSize, the effects that may be left to the release. The default is half of kv.MaxRemainderSize.
const releaseStepCount = 4

// copier passes the steps of one export to the target.
type copier struct {
	// export is nil until openStep is known.
	export   Export
	openStep kv.MoveStep
	// steps have been read, and the target is not known to have applied them. They are all chunks, or all effects.
	steps []kv.MoveStep
	// batch is the last result of export, without its steps.
	batch      kv.ExportBatch
	chunkCount uint64
	// isScanned is true once the last chunk has been read.
	isScanned bool
	// isReleaseRefused is true from a refused release until the next run.
	isReleaseRefused bool
}

func (c *copier) closeExport() {
	if c.export != nil {
		c.export.Close()
	}
}

// openExport may be repeated.
func (m *Mover) openExport() error {
	if c := &m.copier; c.export == nil {
		export, openStep, err := m.options.Source.OpenExport(m.options.ID, m.options.StepSize)
		if err != nil {
			return fmt.Errorf("begin the source's export: %w", err)
		}
		c.export, c.openStep = export, openStep
		c.openStep.ExportID = m.options.ExportID
	}
	return nil
}

func (m *Mover) openImport(source, target *Status) (delay time.Duration, err error) {
	if !target.CanBegin(m.options.Slots, kv.SlotAbsent) {
		return retryDelay, nil
	}
	if err := m.openExport(); err != nil {
		return retryDelay, err
	}
	m.copier.openStep.ReservedSize = estimateMoveSize(source, source.DataSize)
	m.pacer.expectedSize = estimateMoveSize(source, source.DataSize+source.SealedSize)
	return m.proposeToTarget(m.copier.openStep)
}

// continueImport sends the next chunks, and then the effects, until a release can store those that the target lacks.
func (m *Mover) continueImport(now clock.Instant, isFollowing bool) (delay time.Duration, err error) {
	c := &m.copier
	if err := m.openExport(); err != nil {
		return retryDelay, err
	}
	m.dropAppliedSteps()
	runSize, readsEffects := m.pacer.beginRound(now, c.batch.EffectSize), c.isScanned && isFollowing && (len(c.steps) == 0 || c.steps[0].Kind == kv.StepEffects)
	if !c.isScanned || readsEffects {
		if err := m.readSteps(runSize); err != nil {
			m.Cancel(fmt.Errorf("read the source's export: %w", err))
			return 0, m.cause
		}
	}
	releaseSize := releaseStepCount * m.options.StepSize
	if rate, isDue := m.limiter.updateRate(now, &c.batch, readsEffects, releaseSize); isDue {
		if err := m.options.Source.LimitWrites(m.options.ID, rate); err == nil { // The next round repeats a failed call.
			m.limiter.recordCall(now)
		}
	}
	switch {
	case readsEffects && c.batch.BacklogSize == 0 && measureSteps(c.steps) <= releaseSize && (!c.isReleaseRefused || len(c.steps) == 0):
		return m.proposeRelease()
	case len(c.steps) > 0:
		return m.proposeRun(runSize)
	case c.isScanned: // The target's status is outdated.
		return retryDelay, nil
	}
	m.progressTime = now // The scan has passed only records of other slots.
	return 0, nil
}

// dropAppliedSteps handles lost replies, and the steps of other movers.
func (m *Mover) dropAppliedSteps() {
	c, known := &m.copier, &m.progress
	c.steps = slices.DeleteFunc(c.steps, func(step kv.MoveStep) bool {
		return step.Kind == kv.StepChunk && step.Number < known.chunkCount || step.Kind == kv.StepEffects && !known.position.IsBefore(step.NextPosition)
	})
	if len(c.steps) > 0 && c.steps[0].Kind == kv.StepEffects && c.steps[0].Position.IsBefore(known.position) {
		c.steps[0].Position = known.position // The target may repeat effects, as in an activation.
	}
}

// readSteps fills copier.steps up to runSize.
func (m *Mover) readSteps(runSize int) (err error) {
	c := &m.copier
	if c.batch, err = c.export.ReadBatch(runSize - measureSteps(c.steps)); err != nil {
		return err
	}
	for _, step := range c.batch.Steps {
		if step.Kind == kv.StepChunk {
			step.ExportID, step.Number = m.options.ExportID, c.chunkCount
			c.chunkCount, c.isScanned = c.chunkCount+1, step.IsLast
		}
		c.steps = append(c.steps, step)
	}
	c.batch.Steps = nil
	m.dropAppliedSteps()
	return nil
}

func (m *Mover) proposeRelease() (delay time.Duration, err error) {
	c := &m.copier
	if defect.Move == defect.ActivateBeforeRelease {
		step := kv.MoveStep{Kind: kv.StepActivate, Position: m.progress.position, SourceTime: c.batch.SourceTime}
		for _, effects := range c.steps {
			step.Data = append(step.Data, effects.Data...)
		}
		return m.proposeToTarget(step)
	}
	delay, err = m.proposeToSource(kv.MoveStep{Kind: kv.StepRelease, Position: m.progress.position})
	c.isReleaseRefused = delay > 0
	return delay, err
}

// proposeRun takes at least one step.
func (m *Mover) proposeRun(runSize int) (delay time.Duration, err error) {
	c, stepCount, size := &m.copier, 0, 0
	for ; stepCount < len(c.steps) && size < runSize; stepCount++ {
		step := &c.steps[stepCount]
		m.addressToTarget(step)
		// A slower pace of the effects would only add to them.
		if step.Rate, size = m.pacer.rate, size+len(step.Data); step.Kind == kv.StepEffects {
			step.Rate, step.SourceTime = maxRate, c.batch.SourceTime
		}
	}
	last := c.steps[stepCount-1]
	isApplied, err := m.options.Target.ProposeRun(slices.Clone(c.steps[:stepCount]))
	m.pacer.endRound(size, err != nil, m.options.IsCongested(), last.Kind == kv.StepEffects)
	if c.isReleaseRefused = false; isApplied {
		c.steps = slices.Delete(c.steps, 0, stepCount)
		if last.Kind == kv.StepEffects {
			m.limiter.forwardedSize += int64(size)
		}
	}
	return convertResult(&last, isApplied, err)
}

// measureSteps returns the size of their data. A step with a large value exceeds Options.StepSize.
func measureSteps(steps []kv.MoveStep) (size int) {
	for index := range steps {
		size += len(steps[index].Data)
	}
	return size
}

// estimateMoveSize assumes that all slots of the source have the same size. The target also checks its memory at each step.
func estimateMoveSize(source *Status, shardSize int64) int64 {
	return shardSize * int64(source.Move.Slots.CountSlots()) / int64(source.ListSlots(kv.SlotServed).CountSlots())
}
