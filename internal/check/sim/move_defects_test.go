//go:build defects

package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
)

// TestEveryDefectIsDetectedInMoves requires a seed to violate a check for each weakened rule, and the same seed to pass without it.
func TestEveryDefectIsDetectedInMoves(t *testing.T) {
	checkDetection := func(options MoveOptions, isExpected func(Check) bool, defects ...defect.MoveDefect) {
		for _, planted := range defects {
			t.Run(string(planted), func(t *testing.T) {
				defer func() { defect.Move = "" }()
				const seedCount = 2000
				defect.Move = planted
				var violation *Violation
				for seed := uint64(1); violation == nil || !isExpected(violation.Check); seed++ {
					require.LessOrEqual(t, seed, uint64(seedCount), "no seed violates the expected check")
					violation = RunMoves(seed, options).Violation
				}
				t.Log(violation)
				defect.Move = ""
				require.Nil(t, RunMoves(violation.Seed, options).Violation)
			})
		}
	}
	checkDetection(MoveOptions{IsAtomic: true}, Check.IsSafety,
		defect.ActivateBeforeRelease, defect.CancelAfterRelease, defect.FinishBeforeActivate, defect.LowerMoveIDAccepted, defect.ExportsMixed,
		defect.ActivateOmitsRemainder, defect.ReleaseKeepsExpiredKeys, defect.ImportKeepsSourceTimes, defect.WriteIgnoresOwnership,
		defect.HoldExpiryIgnoresOwnership, defect.BackupSkipsCoverage, defect.BackupUsesReleasedCopy, defect.EpochKeepsOwnership,
		defect.AssignWithoutAllFences, defect.AssignIgnoresVersion, defect.FenceKeepsImport, defect.OtherEpochAccepted,
		defect.ExportOmitsChangedRecords, defect.SnapshotOmitsTail, defect.PurgeIgnoresLostSteps)
	// These leave released slots without an owner.
	checkDetection(MoveOptions{IsAtomic: true}, func(check Check) bool { return check == CheckLiveness },
		defect.DiscardOnStaleStatus, defect.EffectsAtAnyPosition, defect.ActivateNeedsEqualPosition)
	checkDetection(MoveOptions{Options: defaultOptions}, Check.IsSafety, defect.ReadIgnoresOwnership, defect.WriteBehindRelease, defect.PendingIgnoresRelease)
}

func TestEveryDefectIsDetectedInTimestamps(t *testing.T) {
	defer func() { defect.Cut = "" }()
	defect.Cut = defect.StepOmitsTimestamp
	options := MoveOptions{Options: defaultOptions}
	var violation *Violation
	for seed := uint64(1); violation == nil; seed++ {
		require.LessOrEqual(t, seed, uint64(100), "no seed violates a check")
		violation = RunMoves(seed, options).Violation
	}
	require.Equal(t, CheckFeed, violation.Check, violation)
	defect.Cut = ""
	require.Nil(t, RunMoves(violation.Seed, options).Violation)
}
