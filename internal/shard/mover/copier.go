package mover

import (
	"errors"
	"fmt"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

// copier reads one snapshot of the source.
type copier struct {
	// export is nil until a suitable snapshot is open. snapshot is nil again after its last chunk.
	snapshot ChunkReader
	export   *kv.SlotExport
	buffer   []byte
	// step, if hasStep, is the first that the target is not known to have applied.
	step    kv.MoveStep
	hasStep bool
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

// readStep sets hasStep.
func (c *copier) readStep() (err error) {
	for c.step, c.hasStep = c.export.TakeStep(); !c.hasStep && err == nil; c.step, c.hasStep = c.export.TakeStep() {
		if c.buffer, err = c.snapshot.ReadChunk(c.buffer); err == nil {
			err = c.export.AddChunk(c.buffer)
		}
	}
	if err == nil && c.step.IsLast {
		return c.closeSnapshot()
	}
	return err
}

// copyChunk proposes the next step of the export. Replicas order their records differently, so only
// the mover that has opened an import can complete its chunks. The others wait for it until StallTimeout.
func (m *Mover) copyChunk(source, target *Status) (delay time.Duration, err error) {
	c, isOpen := &m.copier, target.GetPhase(m.options.ID) == kv.PhaseCopying
	switch {
	case isOpen && target.Move.ExportID != m.options.ExportID && defect.Move != defect.ExportsMixed,
		!isOpen && !target.CanBegin(m.options.Slots, kv.SlotAbsent):
		return retryDelay, nil
	case c.export == nil:
		if err := c.openExport(&m.options); err != nil {
			return retryDelay, fmt.Errorf("open the source's snapshot: %w", err)
		}
	case isOpen && (c.step.Kind == kv.StepOpen || c.step.Number < target.Move.ChunkCount):
		c.hasStep = false // The reply to that step was lost.
	}
	if !c.hasStep && c.step.IsLast {
		return retryDelay, nil
	}
	if !c.hasStep {
		if err := c.readStep(); err != nil {
			m.Cancel(fmt.Errorf("read the source's snapshot: %w", err))
			return 0, m.cause
		}
	}
	if c.step.Kind == kv.StepOpen {
		c.step.ReservedSize = estimateMoveSize(source)
	}
	if delay, err = m.proposeToTarget(c.step); delay == 0 {
		c.hasStep = false
	}
	return max(delay, m.pacer.computeDelay(len(c.step.Data), err != nil || m.options.IsCongested())), err
}

// estimateMoveSize assumes that all slots of the source have the same size. The target also checks its memory at each step.
func estimateMoveSize(source *Status) int64 {
	return source.DataSize * int64(source.Move.Slots.CountSlots()) / int64(source.ListSlots(kv.SlotServed).CountSlots())
}
