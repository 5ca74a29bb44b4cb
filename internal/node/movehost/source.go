package movehost

import (
	"errors"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/mover"
)

const (
	// maxScanDuration ends a batch of a move with few records in a large shard.
	maxScanDuration = 100 * time.Millisecond
	// A turn of the scan lasts as long as the wait for it, up to maxTurnDuration. Its speed then depends little on busy CPUs.
	maxTurnDuration = 2 * time.Millisecond
)

var errLagging = errors.New("this node has not applied the start of the move")

// localSource is the source of a move: its leader takes the steps, and the host's own replica supplies the records.
type localSource struct{ meteredShard }

func (s localSource) ReadStatus() (mover.Status, error) {
	report, err := s.ReadReport()
	if err == nil && report.LacksRemainder {
		return mover.Status{}, errors.New("the leader does not count this machine among those of the shard")
	}
	return report.Status, err
}

// OpenExport ignores a cancellation of the move, so that it leaves no export behind.
func (s localSource) OpenExport(id kv.MoveID, stepSize int) (mover.Export, kv.MoveStep, error) {
	export := &localExport{host: s.move.host}
	err := export.host.node.UseState(export.host.ctx, func(state *kv.State) (err error) {
		if export.source, export.openStep, err = state.BeginSlotExport(id, stepSize); err == nil {
			export.sealed = state.BeginSealedExport(stepSize)
		}
		return err
	})
	if errors.Is(err, kv.ErrNotExporting) {
		err = errLagging
	}
	if err != nil {
		return nil, kv.MoveStep{}, err
	}
	return export, export.openStep, nil
}

// localExport is an export of the host's own replica.
type localExport struct {
	host     *Host
	source   *kv.SlotExport
	sealed   *kv.SealedExport
	openStep kv.MoveStep
	// isScanned is true once the last chunk has been read.
	isScanned bool
}

func (e *localExport) ReadBatch(maxSize int) (kv.ExportBatch, error) {
	return e.sealed.ReadBatch(maxSize, e.readMemory)
}

// readMemory scans in steps, between which the event loop does its other work.
func (e *localExport) readMemory(maxSize int) (kv.ExportBatch, error) {
	var batch kv.ExportBatch
	isComplete := false
	for deadline := time.Now().Add(maxScanDuration); ; {
		requestTime := time.Now()
		if err := e.host.node.UseState(e.host.ctx, func(state *kv.State) error {
			for turnEnd := time.Now().Add(min(time.Since(requestTime), maxTurnDuration)); ; {
				next, err := state.ReadSlotExport(e.source, maxSize)
				for _, step := range next.Steps {
					maxSize, e.isScanned = maxSize-len(step.Data), e.isScanned || step.IsLast
				}
				next.Steps = append(batch.Steps, next.Steps...)
				if batch, isComplete = next, e.isScanned || maxSize <= 0; isComplete || err != nil || !time.Now().Before(turnEnd) {
					return err
				}
			}
		}); err != nil {
			return kv.ExportBatch{}, err
		}
		if isComplete || time.Now().After(deadline) {
			return batch, nil
		}
	}
}

func (e *localExport) Close() {
	e.sealed.Close()
	_ = e.host.node.UseState(e.host.ctx, func(state *kv.State) error { // It fails only if the node is stopping.
		state.EndSlotExport(e.source)
		return nil
	})
}
