package sim

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestSequencingKeepsPromises(t *testing.T) {
	options := Options{UsesSequencing: true}
	report := Sweep{FirstSeed: 1, SeedCount: 150, WorkerCount: runtime.GOMAXPROCS(0), Options: options}.Run(t.Context())
	report.Merge(Sweep{FirstSeed: FirstAdaptiveSeed, SeedCount: 50, WorkerCount: runtime.GOMAXPROCS(0), Options: options}.Run(t.Context()))
	for _, violation := range report.Violations {
		t.Errorf("%v\nreplay: go run ./cmd/leasekv-sim trace --sequencing %d", violation, violation.Seed)
	}
	for _, path := range []Path{pathSequencedWrite, pathSequencedDeclined, pathSequencedUncertain, pathSequencedInside} {
		assert.Contains(t, report.Paths, path)
		t.Log(path, report.Paths[path])
	}
	require.Equal(t, Run(1, options), Run(1, options))
}
