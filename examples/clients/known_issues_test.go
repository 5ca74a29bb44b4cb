package clients

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/node/gateway"
)

// The last attempt of a call arrives within the lifetime of its connection, and the gateway may then hold it.
func TestKnownIssueLastAttemptOutlastsTheGracePeriod(t *testing.T) {
	latestExecution := maxCallDuration + connectionLifetime + gateway.MaxRetryTimeout
	require.Greater(t, latestExecution, new(topology.Cluster).ComputeRequestIDGrace(), "the issue is fixed: invert this check, and remove the known issue")
}
