package sim

import (
	"bytes"
	"context"
	"encoding/json"
	"runtime"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/stretchr/testify/require"
)

func TestMain(m *testing.M) {
	TuneCollector()
	m.Run()
}

func runSweep(t *testing.T, firstSeed, seedCount uint64) *Report {
	return Sweep{FirstSeed: firstSeed, SeedCount: seedCount, WorkerCount: runtime.GOMAXPROCS(0)}.Run(t.Context())
}

// findViolation returns the violation of the lowest of seedCount seeds that isExpected accepts.
func findViolation(t *testing.T, options Options, firstSeed, seedCount uint64, isExpected func(Check) bool) *Violation {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var lowest *Violation
	Sweep{FirstSeed: firstSeed, SeedCount: seedCount, WorkerCount: runtime.GOMAXPROCS(0), Options: options, OnResult: func(result Result) {
		if violation := result.Violation; violation != nil && isExpected(violation.Check) && (lowest == nil || violation.Seed < lowest.Seed) {
			lowest = violation
			cancel()
		}
	}}.Run(ctx)
	require.NotNil(t, lowest, "no seed up to %d violates the expected check", firstSeed+seedCount-1)
	return lowest
}

func TestSeedReplaysExactly(t *testing.T) {
	fingerprints := map[uint64]bool{}
	for seed := range uint64(40) {
		var expectedTrace, actualTrace bytes.Buffer
		expected := Run(seed, Options{Trace: &expectedTrace})
		Run(seed, Options{Trace: &actualTrace})
		if !bytes.Equal(expectedTrace.Bytes(), actualTrace.Bytes()) {
			t.Fatalf("seed %d has two different traces", seed)
		}
		if difference := cmp.Diff(expected, Run(seed, Options{})); difference != "" {
			t.Fatalf("seed %d has another result without a trace (-expected +actual):\n%s", seed, difference)
		}
		if fingerprints[expected.Fingerprint] {
			t.Fatalf("seed %d has the fingerprint of an earlier seed", seed)
		}
		fingerprints[expected.Fingerprint] = true
	}
}

func TestFreezeBeyondMaxClockPauseIsDetected(t *testing.T) {
	t.Log(findViolation(t, Options{ExceedsClockPause: true}, 1, 500, func(check Check) bool { return check == CheckLeaseOverlap }))
}

func TestMergedReportsEqualOneSweep(t *testing.T) {
	expected, actual := runSweep(t, 1, 30), NewReport()
	for _, part := range []*Report{runSweep(t, 11, 20), runSweep(t, 1, 10)} {
		encoded, err := json.Marshal(part)
		require.NoError(t, err)
		var decoded Report
		require.NoError(t, json.Unmarshal(encoded, &decoded))
		actual.Merge(&decoded)
	}
	if difference := cmp.Diff(expected, actual); difference != "" {
		t.Errorf("merged report (-expected +actual):\n%s", difference)
	}
}

func TestReportNamesViolationsAndUnreachedPaths(t *testing.T) {
	report := NewReport()
	violation := &Violation{Seed: 7, Check: CheckDurability, Detail: "entry lost"}
	report.Merge(summarizeRun(7, Result{Violation: violation, Paths: map[Path]int{pathReadByLease: 3}}))
	var actual strings.Builder
	require.NoError(t, report.WriteText(&actual))
	for _, expected := range []string{"seed 7 violates durability at 0s: entry lost\n", " 1 violations\n"} {
		if !strings.Contains(actual.String(), expected) {
			t.Errorf("the report lacks %q:\n%s", expected, &actual)
		}
	}
	if expected, actual := len(listRequiredPaths())-1, len(report.ListUnreachedPaths()); actual != expected {
		t.Errorf("%d paths are unreached, expected %d", actual, expected)
	}
}
