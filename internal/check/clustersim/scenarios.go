package clustersim

// scenarios replace the random faults and commands of a run that focuses on their name. Each is the regression test of
// the record in journal/bugs with that name. The load and all checks are those of any run.
var scenarios = map[string]func(*run){
	"restart-waits-for-started-shard": restartWhileShardStarts,
}

// ListScenarios returns the names of the scenarios.
func ListScenarios() []string { return sortKeys(scenarios) }

func findScenario(focus []string) func(*run) {
	for _, name := range focus {
		if scenarios[name] != nil {
			return scenarios[name]
		}
	}
	return nil
}

// beginPlan leaves the plan of a command running.
func (r *run) beginPlan(arguments ...string) {
	r.executeCommand(append(arguments, "--config", clusterFile, "--timeout", "1s")...)
}

func restartWhileShardStarts(r *run) {
	r.beginPlan("shard", "resize", "3")
	r.beginPlan("setting", "set", "request_timeout=1200ms")
}
