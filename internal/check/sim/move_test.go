package sim

import (
	"flag"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/mover"
)

var moveSeedFactor = flag.Uint64("move-seed-factor", 1, "multiplies the number of seeds of TestMovesKeepPromises")

func TestMovesKeepPromises(t *testing.T) {
	common := []Path{
		outcomePaths[mover.OutcomeMoved], outcomePaths[mover.OutcomeCancelled], pathMoveHoldExpired, pathMoveKeyExpired, pathBackupAccepted, pathBackupRefused,
	}
	nodePaths := []Path{pathMoveReadAnswered, pathMoveWriteAnswered}
	for _, sweep := range []struct {
		name                 string
		options              MoveOptions
		firstSeed, seedCount uint64
		paths                []Path
	}{
		{"atomic", MoveOptions{IsAtomic: true}, 1, 100, []Path{pathMoveWriteRefused, outcomePaths[mover.OutcomeInterrupted], getStepPath(kv.StepAssign), getStepPath(kv.StepEffects)}},
		{"nodes", MoveOptions{}, 1, 20, append(nodePaths, getStepPath(kv.StepEffects), pathMoveWritesLimited)},
		{"atomic and sealed", MoveOptions{IsAtomic: true, Options: Options{SealsIDs: true}}, 1, 30, []Path{pathIDsSealed}},
		{"sealed", MoveOptions{Options: Options{SealsIDs: true}}, 1, 6, append(nodePaths, pathIDsSealed, pathIDPageRead)},
		{"adaptive", MoveOptions{}, FirstAdaptiveSeed, 6, nodePaths},
		{"services", MoveOptions{Options: Options{UsesService: true}}, 1, 5, nodePaths},
		{"sequencing", MoveOptions{Options: Options{UsesService: true, UsesSequencing: true}}, 1, 5, nodePaths},
	} {
		t.Run(sweep.name, func(t *testing.T) {
			t.Parallel()
			paths := map[Path]int{}
			for offset := range sweep.seedCount * *moveSeedFactor {
				result := RunMoves(sweep.firstSeed+offset, sweep.options)
				if result.Violation != nil {
					t.Error(result.Violation)
				}
				for path, count := range result.Paths {
					paths[path] += count
				}
			}
			for _, path := range append(sweep.paths, common...) {
				require.Positive(t, paths[path], path)
				t.Log(path, paths[path])
			}
		})
	}
}

func TestMoveSeedReplaysExactly(t *testing.T) {
	for seed := range uint64(4) {
		options := MoveOptions{IsAtomic: seed%2 == 0}
		require.Equal(t, RunMoves(seed, options), RunMoves(seed, options), fmt.Sprint("seed ", seed))
	}
}
