package main

import (
	"errors"
	"io"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/sim"
)

func runCommand(t *testing.T, arguments ...string) (string, error) {
	var output strings.Builder
	root := newRootCommand()
	root.SetArgs(arguments)
	root.SetOut(&output)
	root.SetErr(io.Discard)
	err := root.ExecuteContext(t.Context())
	return output.String(), err
}

func requireOutput(t *testing.T, arguments ...string) string {
	t.Helper()
	output, err := runCommand(t, arguments...)
	if err != nil {
		t.Fatalf("%v: %v", arguments, err)
	}
	return output
}

func TestMergePrintsTheReportOfTheWholeRange(t *testing.T) {
	firstPath, secondPath := filepath.Join(t.TempDir(), "first.json"), filepath.Join(t.TempDir(), "second.json")
	requireOutput(t, "run", "--seeds", "4", "--report", firstPath)
	requireOutput(t, "run", "--first-seed", "5", "--seeds", "6", "--report", secondPath)
	expected, actual := requireOutput(t, "run", "--seeds", "10"), requireOutput(t, "merge", firstPath, secondPath)
	if actual != expected || !strings.Contains(actual, "\n10 seeds, ") {
		t.Errorf("merge prints\n%s\nexpected\n%s", actual, expected)
	}
}

func TestMergeFailsOnAViolation(t *testing.T) {
	path, report := filepath.Join(t.TempDir(), "report.json"), sim.NewReport()
	report.SeedCount, report.ViolationCounts[sim.CheckDurability] = 1, 1
	require.NoError(t, saveReport(path, report))
	if _, actual := runCommand(t, "merge", path); !errors.Is(actual, errViolation) {
		t.Errorf("merge returns %v, expected %v", actual, errViolation)
	}
}

func TestTracePrintsFaultsAndMessages(t *testing.T) {
	actual := requireOutput(t, "trace", "1")
	for _, expected := range []string{" FAULT ", " Append ", " election-won ", " fingerprint "} {
		if !strings.Contains(actual, expected) {
			t.Errorf("the trace lacks %q", expected)
		}
	}
}

func TestBadInputNamesTheCause(t *testing.T) {
	unfinishedPath := filepath.Join(t.TempDir(), "unfinished.json")
	require.NoError(t, saveReport(unfinishedPath, sim.NewReport()))
	for expected, arguments := range map[string][]string{
		"--workers 0":    {"run", "--workers", "0"},
		`SEED "x"`:       {"trace", "x"},
		"no such file":   {"run", "--report", filepath.Join(t.TempDir(), "missing", "report.json")},
		"did not finish": {"merge", unfinishedPath},
	} {
		if _, actual := runCommand(t, arguments...); actual == nil || !strings.Contains(actual.Error(), expected) {
			t.Errorf("%v returns %v, expected an error with %q", arguments, actual, expected)
		}
	}
}
