package topology

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDefaultFileSwitchesToFastWithTwoKeys(t *testing.T) {
	cluster, err := GenerateCluster(Plan{})
	require.NoError(t, err)
	parseEdited := func(replacements ...string) (*Cluster, error) {
		return ParseCluster([]byte(strings.NewReplacer(replacements...).Replace(string(cluster.Format()))))
	}
	for _, heartbeatLine := range []string{"", `heartbeat_interval = "50ms"`} {
		switched, err := parseEdited("# min_election", "min_election", `heartbeat_interval = "250ms"`, heartbeatLine)
		require.NoError(t, err)
		require.Equal(t, NewAdaptiveTiming(), switched.Timing)
		require.Equal(t, ReadModeClientLease, switched.GetReadMode())
	}
	for value, expected := range map[string]string{
		`"1s"`: "heartbeat_interval 250ms must be at most", `"11s"`: "at most election_timeout 10s", `"0s"`: "timing.min_election_timeout",
	} {
		_, err := parseEdited(`# min_election_timeout = "1s"`, "min_election_timeout = "+value)
		require.ErrorContains(t, err, expected)
	}
}

func TestProfileFastMatchesTheFilesOfEarlierReleases(t *testing.T) {
	cluster, err := GenerateCluster(Plan{Profile: ProfileFixedSecond})
	require.NoError(t, err)
	require.NoError(t, Plan{Profile: ProfileFast}.CheckMatch(cluster))
	require.Error(t, Plan{Profile: ProfileDefault}.CheckMatch(cluster))
}
