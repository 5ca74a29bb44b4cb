package mover

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// copier reads one snapshot of the source.
type copier struct {
	// export is nil until a suitable snapshot is open. snapshot is nil again after its last chunk.
	snapshot ChunkReader
	export   *kv.SlotExport
	buffer   []byte
	// steps have been read, and the target is not known to have applied them.
	steps []kv.MoveStep
}

func (c *copier) closeSnapshot() (err error) {
	if c.snapshot != nil {
		err, c.snapshot = c.snapshot.Close(), nil
	}
	return err
}

// openExport may be repeated after an error.
func (c *copier) openExport(options *Options) (err error) {
	if c.snapshot, err = options.Source.OpenSnapshot(); err != nil {
		c.snapshot = nil
		return err
	}
	if c.buffer, err = c.snapshot.ReadChunk(c.buffer); err == nil {
		c.export, err = kv.NewSlotExport(options.ID, options.ExportID, options.StepSize, c.buffer)
	}
	if err != nil {
		c.export = nil
		return errors.Join(err, c.closeSnapshot())
	}
	return nil
}

// readStep appends to steps.
func (c *copier) readStep() (err error) {
	step, found := c.export.TakeStep()
	for ; !found; step, found = c.export.TakeStep() {
		if c.buffer, err = c.snapshot.ReadChunk(c.buffer); err == nil {
			err = c.export.AddChunk(c.buffer)
		}
		if err != nil {
			return err
		}
	}
	if c.steps = append(c.steps, step); step.IsLast {
		return c.closeSnapshot()
	}
	return nil
}

// copyChunk proposes the next steps of the export. Replicas order their records differently, so only
// the mover that has opened an import can complete its chunks. The others wait for it until StallTimeout.
func (m *Mover) copyChunk(now clock.Instant, source, target *Status) (delay time.Duration, err error) {
	c, isOpen := &m.copier, target.GetPhase(m.options.ID) == kv.PhaseCopying
	switch {
	case isOpen && target.Move.ExportID != m.options.ExportID && defect.Move != defect.ExportsMixed,
		!isOpen && !target.CanBegin(m.options.Slots, kv.SlotAbsent):
		return retryDelay, nil
	case c.export == nil:
		if err := c.openExport(&m.options); err != nil {
			return retryDelay, fmt.Errorf("open the source's snapshot: %w", err)
		}
	case isOpen:
		// The replies to those steps were lost.
		c.steps = slices.DeleteFunc(c.steps, func(step kv.MoveStep) bool { return step.Kind == kv.StepOpen || step.Number < target.Move.ChunkCount })
	}
	maxCount := m.pacer.beginRound(now, m.options.StepSize)
	if !isOpen || target.Timestamp == 0 { // A shard without a timestamp may run the previous release.
		maxCount = 1
	}
	for len(c.steps) < maxCount && c.snapshot != nil && measureSteps(c.steps) < maxCount*m.options.StepSize {
		if err := c.readStep(); err != nil {
			m.Cancel(fmt.Errorf("read the source's snapshot: %w", err))
			return 0, m.cause
		}
	}
	steps := c.steps[:min(len(c.steps), maxCount)]
	if len(steps) == 0 {
		return retryDelay, nil
	}
	if steps[0].Kind == kv.StepOpen {
		steps[0].ReservedSize = estimateMoveSize(source)
	}
	if delay, err = m.proposeToTarget(steps...); delay == 0 {
		c.steps = c.steps[len(steps):]
	}
	return max(delay, m.pacer.endRound(now, len(steps), measureSteps(steps), err != nil, m.options.IsCongested())), err
}

// measureSteps returns the size of their data. A step with a large value exceeds Options.StepSize.
func measureSteps(steps []kv.MoveStep) (size int) {
	for _, step := range steps {
		size += len(step.Data)
	}
	return size
}

// estimateMoveSize assumes that all slots of the source have the same size. The target also checks its memory at each step.
func estimateMoveSize(source *Status) int64 {
	return source.DataSize * int64(source.Move.Slots.CountSlots()) / int64(source.ListSlots(kv.SlotServed).CountSlots())
}
