// Package seeds runs a fixed range of the simulator's seeds. It is a package of its own, because go test
// allows 10 minutes for each, and all tests of the simulator together need more on two cores.
package seeds

import (
	"runtime"
	"testing"

	"github.com/bellhaven-pay/leasekv/internal/check/sim"
)

func TestSeedRangeKeepsPromisesAndReachesEveryPath(t *testing.T) {
	const seedCount = 3000
	sim.TuneCollector()
	report := sim.Sweep{FirstSeed: 1, SeedCount: seedCount, WorkerCount: runtime.GOMAXPROCS(0)}.Run(t.Context())
	for _, violation := range report.Violations {
		t.Errorf("%v\nreplay: go run ./cmd/leasekv-sim trace %d", violation, violation.Seed)
	}
	if unreached := report.ListUnreachedPaths(); len(unreached) > 0 {
		t.Errorf("seeds 1 to %d never reach %v", seedCount, unreached)
	}
	if report.SeedCount != seedCount {
		t.Errorf("ran %d seeds, expected %d", report.SeedCount, seedCount)
	}
}
