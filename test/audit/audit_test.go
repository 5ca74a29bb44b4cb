package main

import (
	"os"
	"testing"
)

// getShortOptions gives P5 a limit of 20 s, because a test may share two cores with many others.
// TestTimeLimitOfResumption checks the promised limit.
func getShortOptions(t *testing.T) options {
	o := defaultOptions
	o.tempDirectory, o.shardCount, o.readRate, o.writeRate, o.duration, o.resumeTimeoutCount = t.TempDir(), 3, 1500, 300, 0, 20
	o.part = shardsPart
	return o
}

func TestShortAuditPasses(t *testing.T) { requireAuditPass(t, getShortOptions(t)) }

func TestShortAuditOfMachinesPasses(t *testing.T) {
	o := getShortOptions(t)
	o.part, o.shardCount, o.scenario = machinesPart, 1, "power-loss,hot-moves"
	requireAuditPass(t, o)
}

func TestShortAuditOfTheFastProfilePasses(t *testing.T) {
	o := getShortOptions(t)
	o.part, o.shardCount, o.scenario = machinesPart, 1, "pause-leaders,services,cut-zone"
	o.profile = "fast"
	requireAuditPass(t, o)
}

func TestTimeLimitOfResumption(t *testing.T) {
	if os.Getenv("LEASEKV_TEST_TIME_LIMITS") != "1" {
		t.Skip("set LEASEKV_TEST_TIME_LIMITS=1 on an otherwise idle host")
	}
	o := getShortOptions(t)
	o.resumeTimeoutCount = defaultOptions.resumeTimeoutCount
	t.Run("fixed-1s", func(t *testing.T) { requireAuditPass(t, o) })
	o.profile, o.part, o.scenario = "fast", machinesPart, "pause-zone,cut-zone"
	t.Run("fast", func(t *testing.T) { requireAuditPass(t, o) })
}

func requireAuditPass(t *testing.T, o options) {
	t.Helper()
	result, err := runAudit(t.Context(), o, t.Logf)
	if err != nil || !result.hasPassed() {
		t.Fatalf("expected a pass, actual error %v and\n%v", err, result)
	}
}

func TestAuditDetectsPlantedDefect(t *testing.T) {
	o := getShortOptions(t)
	o.shardCount, o.defect, o.scenario = 1, "no-deduplication", "cut-leader"
	result, err := runAudit(t.Context(), o, t.Logf)
	if result.verdicts[promiseSingleDebit].violationCount == 0 {
		t.Fatalf("expected a violation of P7, actual error %v and\n%v", err, result)
	}
}
