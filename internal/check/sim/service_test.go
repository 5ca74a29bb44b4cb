package sim

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestMachineServiceKeepsPromises(t *testing.T) {
	options := Options{UsesService: true}
	report := Sweep{FirstSeed: 1, SeedCount: 300, WorkerCount: runtime.GOMAXPROCS(0), Options: options}.Run(t.Context())
	report.Merge(Sweep{FirstSeed: FirstAdaptiveSeed, SeedCount: 100, WorkerCount: runtime.GOMAXPROCS(0), Options: options}.Run(t.Context()))
	for _, violation := range report.Violations {
		t.Errorf("%v\nreplay: go run ./cmd/leasekv-sim trace --service %d", violation, violation.Seed)
	}
	paths := []Path{
		pathServiceAck, pathServiceRound, pathServiceRefusal, pathGrantsReopened, pathReaderRound, pathQuorumSharedRead,
		pathSharedBatchSynced, "storage/replaying-entries-of-the-shared-log", "storage/the-machine-service-has-not-synced-a-write-in-time",
	}
	for _, injected := range serviceFaults {
		paths = append(paths, getFaultPath(injected))
	}
	for _, path := range paths {
		assert.Contains(t, report.Paths, path)
	}
	require.Equal(t, Run(1, options), Run(1, options))
}
