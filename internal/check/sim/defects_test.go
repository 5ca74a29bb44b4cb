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

// TestEveryDefectIsDetected requires a seed with defaultOptions to violate a safety check for each planted
// defect, and the same seed to pass without it. The switches are global, so nothing runs in parallel.
func TestEveryDefectIsDetected(t *testing.T) {
	for _, name := range slices.Sorted(maps.Keys(defect.Switches)) {
		t.Run(name, func(t *testing.T) {
			isPlanted := defect.Switches[name]
			defer func() { *isPlanted = false }()
			*isPlanted = true
			if fault, found := rareFaults[name]; found {
				// TestRareFaultsViolateNoCheck runs these seeds without the defect.
				violations := slices.DeleteFunc(fault.listViolations(), func(violation *Violation) bool { return !violation.Check.IsSafety() })
				require.NotEmpty(t, violations)
				t.Logf("%d violations, such as: %v", len(violations), violations[0])
				return
			}
			hasForkScenario := false
			for scenarioName, scenario := range forkScenarios {
				// No random seed forks a history. TestForkStopsAfterContact runs these seeds without the defect.
				if slices.Contains(scenario.defects, name) {
					require.NotNil(t, scenario.findViolationWith(defaultOptions), scenarioName)
					hasForkScenario = true
				}
			}
			for scenarioName, scenario := range grantScenarios {
				if slices.Contains(scenario.defects, name) {
					violation := scenario.findViolationWith(defaultOptions)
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
			violation := findViolation(t, defaultOptions, firstSeed, 20_000, Check.IsSafety)
			t.Log(violation)
			*isPlanted = false
			if actual := Run(violation.Seed, defaultOptions).Violation; actual != nil {
				t.Errorf("without the defect: %v", actual)
			}
		})
	}
}
