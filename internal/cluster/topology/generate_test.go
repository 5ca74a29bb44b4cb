package topology

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDefaultProfileMatchesThatOfTheFirstRelease(t *testing.T) {
	plan := Plan{Profile: ProfileDefault}
	cluster, err := GenerateCluster(plan)
	require.NoError(t, err)
	cluster.Timing.MaxClockPause = 3 * time.Second
	require.NoError(t, plan.CheckMatch(cluster))
	cluster.Timing.MaxClockPause = time.Second
	require.Error(t, plan.CheckMatch(cluster))
}
