package clients

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/node/gateway"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
)

// maxExecutionDelay counts from the start of a call. Its last attempt arrives within the lifetime of its connection,
// the gateway may hold it, and a node accepts it for a further routing.WriteTimeout.
const maxExecutionDelay = maxCallDuration + connectionLifetime + gateway.MaxRetryTimeout + routing.WriteTimeout

func TestRequestIDOutlastsTheLastAttemptOfTheLatestRepeat(t *testing.T) {
	for _, retention := range []time.Duration{time.Minute, topology.MinRequestIDRetention, topology.DefaultRequestIDRetention, 24 * time.Hour} {
		require.GreaterOrEqual(t, new(topology.Cluster).ComputeRequestIDLifetime(retention), retention+maxExecutionDelay, "retention %v", retention)
	}
}
