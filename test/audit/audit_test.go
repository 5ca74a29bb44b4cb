package main

import "testing"

// getShortOptions selects the medium profile, whose limit of P5 leaves 4 s for a test that shares two cores with many others.
func getShortOptions(t *testing.T, suite string) options {
	o := defaultOptions
	o.tempDirectory, o.suite, o.profile, o.shardCount, o.readRate, o.writeRate, o.duration = t.TempDir(), suite, "medium", 2, 1500, 300, 0
	return o
}

func requirePass(t *testing.T, o options) {
	result, err := runAudit(t.Context(), o, t.Logf)
	if err != nil || !result.hasPassed() {
		t.Fatalf("expected a pass, actual error %v and\n%v", err, result)
	}
}

func TestShardSuitePasses(t *testing.T) {
	o := getShortOptions(t, shardSuite)
	o.shardCount = 6
	requirePass(t, o)
}

// These scenarios have no deadline for reads, which a loaded host could miss.
func TestMachineScenariosPass(t *testing.T) {
	o := getShortOptions(t, machineSuite)
	o.scenario = "deposed-endpoint,old-log"
	requirePass(t, o)
}

func TestAuditDetectsPlantedDefects(t *testing.T) {
	for defect, expected := range map[string]promise{"no-deduplication": promiseSingleDebit, "void-does-not-block": promisePayments} {
		t.Run(defect, func(t *testing.T) {
			o := getShortOptions(t, shardSuite)
			o.defect, o.scenario = defect, "handovers"
			if result, err := runAudit(t.Context(), o, t.Logf); result.verdicts[expected].violationCount == 0 {
				t.Fatalf("expected a violation of %q, actual error %v and\n%v", expected, err, result)
			}
		})
	}
}
