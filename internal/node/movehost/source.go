package movehost

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/mover"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

const snapshotPollInterval = 10 * time.Millisecond

// localSource is the source of a move: its leader takes the steps, and the host's own replica supplies the records.
type localSource struct{ meteredShard }

func (s localSource) ReadStatus() (mover.Status, error) {
	report, err := s.ReadReport()
	if err == nil && report.LacksRemainder {
		return mover.Status{}, errors.New("the leader does not count this machine among those of the shard")
	}
	return report.Status, err
}

func (s localSource) OpenSnapshot() (mover.ChunkReader, error) {
	ctx, node, id := s.move.cancellation, s.move.host.node, s.move.plan.ID
	report, err := node.GetSlotReport(ctx)
	if err != nil {
		return nil, err
	}
	if report.GetPhase(id) != kv.PhaseExporting {
		return nil, fmt.Errorf("%w %d on this node yet", kv.ErrNotExporting, id)
	}
	minIndex, err := node.GetAppliedIndex(ctx)
	if err != nil {
		return nil, err
	}
	for {
		switch index, err := node.RequestSnapshot(ctx, minIndex); {
		case err != nil:
			return nil, err
		case index >= minIndex:
			return node.OpenSnapshot(index)
		case !clock.SleepUntilDone(ctx, snapshotPollInterval):
			return nil, context.Cause(ctx)
		}
	}
}

func (s localSource) ReadEffects(id kv.MoveID, position kv.EffectPosition, maxSize int) (kv.MoveStep, error) {
	return s.move.host.node.ReadMoveEffects(s.move.cancellation, id, position, maxSize)
}
