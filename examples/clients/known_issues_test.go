package clients

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

// journal/bugs/examples-repeat-outlasts-grace.md.
func TestKnownIssueLastAttemptOutlastsTheGracePeriodOfTheMinimumRetention(t *testing.T) {
	const retention = topology.MinRequestIDRetention
	require.Greater(t, retention+maxExecutionDelay, new(topology.Cluster).ComputeRequestIDLifetime(retention), "the issue is fixed: remove it and this test")
}
