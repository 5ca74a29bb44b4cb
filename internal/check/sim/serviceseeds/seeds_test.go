// Package serviceseeds is package seeds with a machine service beside each node.
package serviceseeds

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/sim"
)

// checkSeeds runs seedCount seeds with the default timing and a third as many with adaptive promises. flag selects options in leasekv-sim.
func checkSeeds(t *testing.T, options sim.Options, flag string, seedCount uint64, expectedPaths []sim.Path) {
	sim.TuneCollector()
	report := sim.Sweep{FirstSeed: 1, SeedCount: seedCount, WorkerCount: runtime.GOMAXPROCS(0), Options: options}.Run(t.Context())
	report.Merge(sim.Sweep{FirstSeed: sim.FirstAdaptiveSeed, SeedCount: seedCount / 3, WorkerCount: runtime.GOMAXPROCS(0), Options: options}.Run(t.Context()))
	for _, violation := range report.Violations {
		t.Errorf("%v\nreplay: go run ./cmd/leasekv-sim trace %s %d", violation, flag, violation.Seed)
	}
	for _, path := range expectedPaths {
		assert.Contains(t, report.Paths, path)
		t.Log(path, report.Paths[path])
	}
	require.Equal(t, sim.Run(1, options), sim.Run(1, options))
}

func TestMachineServiceKeepsPromises(t *testing.T) {
	checkSeeds(t, sim.Options{UsesService: true}, "--service", 300, sim.ListServicePaths())
}

func TestSequencingKeepsPromises(t *testing.T) {
	checkSeeds(t, sim.Options{UsesSequencing: true}, "--sequencing", 600, sim.ListSequencingPaths())
}
