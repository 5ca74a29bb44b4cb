package configuration

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

func TestReplaceAfterIsStoredOnlyOnceEveryMachineKnowsIt(t *testing.T) {
	cluster, err := topology.GenerateCluster(topology.Plan{})
	require.NoError(t, err)
	document, err := NewDocument(cluster, "")
	require.NoError(t, err)
	previousRelease := cluster.ListSettings()
	delete(previousRelease, topology.ReplaceAfterKey)
	running := map[string]topology.Settings{"m1": cluster.ListSettings(), "m2": previousRelease}

	require.NoError(t, document.ChangeRunningSettings(topology.Settings{"memory_limit_mib": "100"}, running))
	for _, setting := range document.Settings {
		require.NotEqual(t, topology.ReplaceAfterKey, setting.Key)
	}
	require.NotContains(t, string(cluster.Format()), "\n"+topology.ReplaceAfterKey)
	require.ErrorContains(t, document.ChangeRunningSettings(topology.Settings{topology.ReplaceAfterKey: "off"}, running), "machine m2 runs a release without")

	delete(running, "m2")
	for value, expected := range map[string]time.Duration{"off": topology.ReplaceNever, "30s": 30 * time.Second, "5m": topology.DefaultReplaceAfter} {
		require.NoError(t, document.ChangeRunningSettings(topology.Settings{topology.ReplaceAfterKey: value}, running))
		applied, err := document.ApplyToCluster(cluster)
		require.NoError(t, err)
		parsed, err := topology.ParseCluster(applied.Format())
		require.NoError(t, err)
		require.Equal(t, expected, parsed.GetReplaceAfter())
		cluster = applied
	}
	for _, value := range []string{"29s", "0", "-1ns", "", "never"} {
		require.ErrorContains(t, document.ChangeRunningSettings(topology.Settings{topology.ReplaceAfterKey: value}, running), "must be", value)
	}
}
