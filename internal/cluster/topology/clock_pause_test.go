package topology

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOmittedMaxClockPauseLeavesALease(t *testing.T) {
	text := string(generateCluster(t, Plan{ShardCount: 1, ReplicaCount: 3}).Format())
	require.Contains(t, text, `max_clock_pause = "7s"`)
	for electionTimeout, expected := range map[string]time.Duration{"10s": 7 * time.Second, "5s": 3 * time.Second} {
		replacer := strings.NewReplacer(`max_clock_pause = "7s"`, "", `election_timeout = "10s"`, `election_timeout = "`+electionTimeout+`"`)
		cluster, err := ParseCluster([]byte(replacer.Replace(text)))
		require.NoError(t, err)
		require.Equal(t, expected, cluster.Timing.MaxClockPause)
	}
}
