package mover

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// journal/bugs/move-starves-under-bulk-load.md. The source applies writeCount writes during the commit of each step.
func TestKnownIssueMoveFailsIfWritesExceedOneStepInEachCommit(t *testing.T) {
	const writeCount, valueSize = 10, 100
	write := kv.AppendCommand(nil, &kv.Command{Op: kv.OpSet, Keys: [][]byte{[]byte("b")}, Values: [][]byte{make([]byte, valueSize)}})
	runLoadedMove := func(stepSize int) error {
		source, target := newAdoptedShard(t, lowerHalf), newAdoptedShard(t, nil)
		m, err := New(Options{
			Plan: Plan{ID: 2, Slots: lowerHalf}, Source: source, Target: target, ExportID: 1, StallTimeout: time.Second, StepSize: stepSize,
			IsCongested: func() bool { return false },
		})
		require.NoError(t, err)
		defer func() { require.NoError(t, m.Close()) }()
		for now := time.Duration(0); ; now += retryDelay {
			require.Less(t, now, time.Minute)
			switch outcome, _, _ := m.AdvanceMove(clock.Instant(now)); outcome {
			case OutcomePending:
			case OutcomeMoved:
				return nil
			default:
				return m.GetCause()
			}
			for index := 0; index < writeCount && len(source.listServedSlots()) > 0; index++ {
				require.NoError(t, source.state.ApplyCommand(write, new(kv.Result)))
			}
		}
	}
	require.NoError(t, runLoadedMove(defaultStepSize))
	require.ErrorIs(t, runLoadedMove(writeCount*valueSize/2), kv.ErrFeedTrimmed, "the correct result is nil; if the bug is fixed, remove it from docs/known-issues.md")
}
