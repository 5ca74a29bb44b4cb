package sim

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestIdentityFilesStopForeignAndReplacedDirectories(t *testing.T) {
	t.Parallel()
	for _, options := range serviceModes {
		for seed := range uint64(20 * len(identityScenarios)) {
			c := newCluster(seed, drawSettings(seed), options)
			require.Nil(t, c.catchViolation(func() { c.checkIdentityFiles(identityScenarios[int(seed)%len(identityScenarios)]) }), "%+v", options)
		}
	}
}
