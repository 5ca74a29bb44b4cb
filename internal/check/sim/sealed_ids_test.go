package sim

import (
	"flag"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

var sealedSeedCount = flag.Uint64("sealed-seeds", 150, "number of seeds of TestSealedIDsViolateNoCheck")

func TestSealedIDsViolateNoCheck(t *testing.T) {
	t.Parallel()
	paths := map[Path]int{}
	Sweep{FirstSeed: 1, SeedCount: *sealedSeedCount, WorkerCount: runtime.GOMAXPROCS(0), Options: Options{SealsIDs: true}, OnResult: func(result Result) {
		if result.Violation != nil {
			t.Error(result.Violation)
		}
		for path, count := range result.Paths {
			paths[path] += count
		}
	}}.Run(t.Context())
	for _, path := range sealedPaths {
		require.Positive(t, paths[path], path)
	}
	for _, injected := range sealedFaults {
		require.Positive(t, paths[getFaultPath(injected)], injected.name)
	}
}
