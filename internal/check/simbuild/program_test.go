package simbuild

import (
	"context"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/clustersim"
	"github.com/bellhaven-pay/leasekv/internal/check/sim"
)

const (
	seedCount   = 16
	workerCount = 4
)

var programPath string

func TestMain(m *testing.M) {
	directory, err := os.MkdirTemp("", "leasekv-sim-")
	if err == nil {
		defer os.RemoveAll(directory)
		programPath, err = BuildProgram(context.Background(), directory)
	}
	if err != nil {
		panic(fmt.Sprint("build the cluster simulator: ", err))
	}
	m.Run()
}

func TestSeedsKeepThePromises(t *testing.T) {
	report := sim.Sweep{FirstSeed: 1, SeedCount: seedCount, WorkerCount: workerCount, RunSeed: Program{Path: programPath}.RunSeed}.Run(t.Context())
	for _, violation := range report.Violations {
		t.Errorf("%v\nreplay it with: go run ./cmd/leasekv-sim trace --cluster %d", violation, violation.Seed)
	}
	for _, path := range []sim.Path{
		"command/shard-move", "coverage/export", "coverage/gateway-scan", "fault/kill", "fault/power-loss", "operation/consume/ok", "operation/pay/ok", "pipeline/refused",
	} {
		require.Contains(t, report.Paths, path)
	}
}

func TestSeedReplaysWithATrace(t *testing.T) {
	const seed = 2
	var trace strings.Builder
	expected, actual := Program{Path: programPath}.RunSeed(seed), Program{Path: programPath, Trace: &trace}.RunSeed(seed)
	require.NotZero(t, expected.Fingerprint)
	require.Equal(t, expected, actual)
	require.Contains(t, trace.String(), "election-won")
}

func TestScenariosKeepThePromises(t *testing.T) {
	for _, name := range clustersim.ListScenarios() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			require.Nil(t, Program{Path: programPath, Focus: []string{name}}.RunSeed(1).Violation)
		})
	}
}
