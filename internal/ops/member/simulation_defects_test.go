//go:build defects

package member

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
)

func TestEveryDefectIsDetected(t *testing.T) {
	const maxSeedCount = 20 * simulatedSeedCount
	for name, isPlanted := range defect.ConfigurationSwitches {
		*isPlanted = true
		var err error
		seed := uint64(0)
		for ; seed < maxSeedCount && err == nil; seed++ {
			err = runSimulation(seed, map[string]int{})
		}
		*isPlanted = false
		assert.Error(t, err, name)
		t.Logf("%s, after %d seeds: %v", name, seed, err)
	}
}
