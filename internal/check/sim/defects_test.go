//go:build defects

package sim

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
)

// adaptiveDefects have no effect without min_election_timeout.
var adaptiveDefects = []*bool{
	&defect.WindowUnchecked, &defect.DelayedAppendShortens, &defect.NonceUnchecked, &defect.RoundKeepsOwnPromise, &defect.ShortPromiseStored,
	&defect.SharedReadIgnoresWindow,
}

// serviceDefects have no effect without Options.UsesService.
var serviceDefects = []*bool{
	&defect.SharedLeaseKept, &defect.SharedReadIgnoresLock, &defect.SharedReadIgnoresPending,
	&defect.SharedReadIgnoresExpiry, &defect.SharedReadIgnoresStop, &defect.SharedReadIgnoresOwner, &defect.SharedReadIgnoresMode, &defect.SharedReadIgnoresWindow,
	&defect.GrantUnnamed, &defect.PublishBeforeSync, &defect.CheckpointOmitsEntries,
	&defect.RecordedGrantIgnored, &defect.SharedRecordsDropped, &defect.SharedBootRecordIgnored, &defect.LostSharedLogIgnored, &defect.AnyGrantReplayed,
	&defect.ClosedGrantAcknowledges, &defect.ServiceCommitUnpublished, &defect.ServiceIgnoresOwner, &defect.ServiceAcksBeforeSync,
	&defect.ServiceCountsUnsynced, &defect.GrantKeptInNewTerm, &defect.CloseDropsRecords, &defect.QuerySkipsConsumption,
	&defect.ReadIgnoresServiceCommit, &defect.ServiceAckRenewsLease, &defect.SharedReadIgnoresService, &defect.EarlierReaderRoundCounts,
}

// sequencingDefects have no effect without Options.UsesSequencing.
var sequencingDefects = []*bool{
	&defect.BothAppend, &defect.SendBeforePublish, &defect.PermitTimeStands, &defect.PermitNeverExpires, &defect.StreamContinues,
	&defect.ReadIgnoresSequenced, &defect.SharedReadIgnoresSequenced, &defect.SharedReadIgnoresSequencedTime, &defect.ScriptIgnoresSequenced,
}

// TestEveryDefectIsDetected requires a random seed to violate a safety check for each planted
// defect, and the same seed to pass without it. The switches are global, so nothing runs in parallel.
func TestEveryDefectIsDetected(t *testing.T) {
	for _, name := range slices.Sorted(maps.Keys(defect.Switches)) {
		t.Run(name, func(t *testing.T) {
			isPlanted := defect.Switches[name]
			defer func() { *isPlanted = false }()
			*isPlanted = true
			hasForkScenario := false
			for scenarioName, scenario := range forkScenarios {
				// No random seed forks a history. TestForkStopsAfterContact runs these seeds without the defect.
				if slices.Contains(scenario.defects, name) {
					require.NotNil(t, scenario.findViolation(), scenarioName)
					hasForkScenario = true
				}
			}
			for scenarioName, scenario := range grantScenarios {
				if slices.Contains(scenario.defects, name) {
					violation := scenario.findViolationWith(Options{UsesService: true})
					require.NotNil(t, violation, scenarioName)
					t.Log(violation)
					hasForkScenario = true
				}
			}
			if hasForkScenario {
				return
			}
			firstSeed := uint64(1)
			if slices.Contains(adaptiveDefects, isPlanted) {
				firstSeed = FirstAdaptiveSeed
			}
			options := Options{UsesService: slices.Contains(serviceDefects, isPlanted), UsesSequencing: slices.Contains(sequencingDefects, isPlanted)}
			violation := findViolation(t, options, firstSeed, 20_000, Check.IsSafety)
			t.Log(violation)
			*isPlanted = false
			if actual := Run(violation.Seed, options).Violation; actual != nil {
				t.Errorf("without the defect: %v", actual)
			}
		})
	}
}
