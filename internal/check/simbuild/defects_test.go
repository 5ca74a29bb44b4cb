package simbuild

import (
	"flag"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/clustersim"
	"github.com/bellhaven-pay/leasekv/internal/check/sim"
)

// maxSeedCount is ten times the seeds that rareDefect needs on average. Any change of the source changes every run.
const maxSeedCount = 300

const rareDefect = "hedged-read-of-moved-slot-never-ends"

var includesRareDefect = flag.Bool("rare-defect", false, "also plant "+rareDefect+", which takes about a minute")

// detections holds the actions that expose each defect, and the checks that may report it.
var detections = map[string]struct {
	focus  []string
	checks []sim.Check
}{
	"hedged-read-of-moved-slot-never-ends":  {[]string{"shard-move", "delay-links"}, []sim.Check{sim.CheckLiveness}},
	"gateway-scan-never-ends":               {[]string{"transfer"}, []sim.Check{sim.CheckLiveness}},
	"feed-reorders-moved-key":               {[]string{"shard-move"}, []sim.Check{sim.CheckFeed, clustersim.CheckCut}},
	"user-command-skips-gateways":           {[]string{"user"}, []sim.Check{clustersim.CheckAccess}},
	"supervisor-restarts-removed-node":      {[]string{"member-replace", "member-move", "kill"}, []sim.Check{sim.CheckProcessFailure}},
	"new-directory-counted-without-sync":    {[]string{"power-loss-of-several"}, []sim.Check{sim.CheckLiveness, sim.CheckDurability}},
	"starting-shard-blocks-member-move":     {[]string{"starting-shard-blocks-member-move"}, []sim.Check{sim.CheckLiveness}},
	"one-low-machine-stops-debits":          {[]string{"one-low-machine-stops-debits"}, []sim.Check{sim.CheckLiveness, sim.CheckConnectionOrder}},
	"healing-waits-for-cut-off-learner":     {[]string{"healing-waits-for-cut-off-learner"}, []sim.Check{clustersim.CheckHealing}},
	"group-change-waits-for-failed-learner": {[]string{"group-change-waits-for-failed-learner"}, []sim.Check{clustersim.CheckHealing}},
	"healing-across-partition":              {[]string{"healing-ignores-partition"}, []sim.Check{clustersim.CheckHealing}},
	"healing-of-whole-zone":                 {[]string{"healing-ignores-zone"}, []sim.Check{clustersim.CheckHealing}},
	"healing-of-drained-machine":            {[]string{"healing-ignores-drain"}, []sim.Check{clustersim.CheckHealing}},
	"healing-of-reboots":                    {[]string{"healing-ignores-reboots"}, []sim.Check{clustersim.CheckHealing}},
	"healing-across-cut-link":               {[]string{"healing-ignores-cut-link"}, []sim.Check{clustersim.CheckHealing}},
	"healing-without-room":                  {[]string{"healing-waits-for-room"}, []sim.Check{clustersim.CheckHealing}},
	"healing-waits-for-dead-learner":        {[]string{"healing-loses-its-destination"}, []sim.Check{clustersim.CheckHealing}},
	"cut-omits-replay":                      {[]string{"export"}, []sim.Check{clustersim.CheckCut}},
	"gateway-never-detours":                 {[]string{"cut-one-link"}, []sim.Check{sim.CheckLiveness}},
	"paced-write-is-overtaken":              {[]string{"bulk-writes"}, []sim.Check{sim.CheckConnectionOrder}},
	"timeout-keeps-write":                   {[]string{"isolate"}, []sim.Check{sim.CheckConnectionOrder}},
}

// TestEveryDefectIsDetected requires a seed to violate the expected check, and the same seed to pass without the defect.
func TestEveryDefectIsDetected(t *testing.T) {
	for name := range plantedDefects {
		require.Contains(t, detections, name)
	}
	for name, detection := range detections {
		t.Run(name, func(t *testing.T) {
			if name == rareDefect && !*includesRareDefect {
				t.Skip("needs -rare-defect")
			}
			t.Parallel()
			program := Program{Path: programPath, Defect: name, Focus: detection.focus}
			var violation *sim.Violation
			for seed := uint64(1); violation == nil || !slices.Contains(detection.checks, violation.Check); seed++ {
				require.LessOrEqual(t, seed, uint64(maxSeedCount), "no seed violates the expected check: does the patch in plantedDefects still match?")
				violation = program.RunSeed(seed).Violation
			}
			t.Log(violation)
			// TestScenariosKeepThePromises runs the first seed of a scenario.
			if program.Defect = ""; violation.Seed > 1 || !slices.Contains(clustersim.ListScenarios(), detection.focus[0]) {
				require.Nil(t, program.RunSeed(violation.Seed).Violation)
			}
		})
	}
}
