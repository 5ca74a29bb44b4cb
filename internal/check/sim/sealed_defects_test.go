//go:build defects

package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
)

// TestEveryDefectIsDetectedInSealedIDs requires a seed to violate a check for each weakened rule, and the same seed to pass without it.
func TestEveryDefectIsDetectedInSealedIDs(t *testing.T) {
	options := Options{SealsIDs: true}
	for _, planted := range []defect.SealedDefect{
		defect.IDFileOfAnyName, defect.IDFilterWithoutParity, defect.DamagedIDPageIsEmpty, defect.SealIgnoresPaymentExpiry, defect.OldestSealedRecordWins,
		defect.PinnedLookupMissesNewFile, defect.PrefetchOmitsTarget, defect.SnapshotPrecedesIDFile, defect.IDFileUnsynced,
	} {
		t.Run(string(planted), func(t *testing.T) {
			defer func() { defect.Sealed = "" }()
			defect.Sealed = planted
			violation := findViolation(t, options, 1, 5000, func(check Check) bool { return check != CheckLiveness })
			t.Log(violation)
			defect.Sealed = ""
			require.Nil(t, Run(violation.Seed, options).Violation)
		})
	}
	moveOptions := MoveOptions{IsAtomic: true, Options: options}
	for _, planted := range []defect.SealedDefect{defect.ExportOmitsSealedIDs, defect.SealedIDsOutlivePurge} {
		t.Run(string(planted), func(t *testing.T) {
			defer func() { defect.Sealed = "" }()
			defect.Sealed = planted
			var violation *Violation
			for seed := uint64(1); violation == nil; seed++ {
				require.LessOrEqual(t, seed, uint64(200), "no seed violates a check")
				violation = RunMoves(seed, moveOptions).Violation
			}
			t.Log(violation)
			defect.Sealed = ""
			require.Nil(t, RunMoves(violation.Seed, moveOptions).Violation)
		})
	}
}
