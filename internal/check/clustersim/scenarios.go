package clustersim

// scenario replaces the random faults and commands of a run that focuses on its name. The load and all checks are those of any run.
type scenario struct {
	script func(*run)
	// adjustSettings may be nil.
	adjustSettings func(*settings)
}

// A name in scenarios that has a record in journal/bugs is the regression test of that.
var scenarios = map[string]scenario{
	"restart-waits-for-started-shard": {script: restartWhileShardStarts},

	"healing-replaces-and-spreads":          newHealingScenario(6, 2, 5, 3, replaceGroupLeaderAndSpread),
	"healing-repairs-starting-shard":        newHealingScenario(3, 1, 3, 0, repairStartingShard),
	"starting-shard-blocks-member-move":     newHealingScenario(3, 1, 3, 0, moveMachineOfStartingShard),
	"healing-loses-its-destination":         newHealingScenario(5, 2, 5, 0, loseDestinationOfRepair),
	"healing-waits-for-cut-off-learner":     newHealingScenario(3, 1, 3, 0, abandonUnreachableDestination),
	"group-change-waits-for-failed-learner": newHealingScenario(5, 2, 3, 0, abandonGroupLearner),
	"healing-waits-for-room":                newHealingScenario(3, 1, 3, 0, waitForRoom),
	"one-low-machine-stops-debits":          newHealingScenario(4, 2, 3, 0, repairLowMemory),
	"low-majority-refuses-growth":           newHealingScenario(3, 1, 3, 0, refuseGrowthOfLowMajority),
	"healing-ignores-reboots":               newHealingScenario(4, 2, 3, 0, leaveRebootsAlone),
	"healing-ignores-drain":                 newHealingScenario(4, 2, 3, 0, leaveDrainAlone),
	"healing-ignores-zone":                  newHealingScenario(5, 2, 3, 4, leaveZoneAlone),
	"healing-ignores-partition":             newHealingScenario(7, 3, 3, 0, leavePartitionAlone),
	"healing-ignores-cut-link":              newHealingScenario(5, 2, 3, 0, leaveCutLinkAlone),
}

// ListScenarios returns the names of the scenarios.
func ListScenarios() []string { return sortKeys(scenarios) }

// findScenario returns the zero value if focus names none.
func findScenario(focus []string) scenario {
	for _, name := range focus {
		if found, isScenario := scenarios[name]; isScenario {
			return found
		}
	}
	return scenario{}
}

// beginPlan leaves the plan of a command running.
func (r *run) beginPlan(arguments ...string) {
	r.executeCommand(append(arguments, "--config", clusterFile, "--timeout", "1s")...)
}

func restartWhileShardStarts(r *run) {
	r.beginPlan("shard", "resize", "3")
	r.beginPlan("setting", "set", "request_timeout=1200ms")
}
