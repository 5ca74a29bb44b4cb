package stockclients

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/faultapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock/clocktest"
)

func TestCallsEndAtTheirDeadline(t *testing.T) {
	// A call that waits for its attempt takes at least attemptTimeout.
	const callTimeout, attemptTimeout = 300 * time.Millisecond, 2 * time.Second
	libraries := findInstalledLibraries(t)
	cluster := testcluster.Start(t, testcluster.Options{})
	cards := createCards(t, cluster, 1)
	callers := openCallers(t, libraries, cluster, cards)
	// A majority of services with open grants would confirm reads without a lease.
	otherNodes := cluster.Topology.Nodes[1:]
	require.NoError(t, setGatewayFaults(t.Context(), cluster, otherNodes, faultapi.GatewayFaults{IsPaused: true}))
	require.NoError(t, cluster.Faults.PauseNodes(cluster.Topology.Nodes))
	clocktest.WaitUntil(t, testcluster.Timeout, "every node has stopped", func() bool {
		return !slices.ContainsFunc(cluster.Topology.Nodes, func(node topology.Node) bool { return !cluster.Faults.IsPaused(node) })
	})
	time.Sleep(cluster.Topology.Timing.ElectionTimeout) // A gateway answers reads until the lease of the paused leader ends.
	var calls sync.WaitGroup
	for _, c := range callers {
		for expectedError, check := range map[string]func(context.Context, store) error{"": cards[0].checkRead, "outcome unknown": cards[0].checkDebit} {
			calls.Go(func() {
				startTime := time.Now()
				ctx, cancel := context.WithTimeout(t.Context(), callTimeout)
				defer cancel()
				assert.ErrorContains(t, check(ctx, c.store), expectedError, c.name)
				assert.Less(t, time.Since(startTime), attemptTimeout, c.name)
			})
		}
	}
	calls.Wait()
	require.NoError(t, cluster.Faults.ResumeNodes(cluster.Topology.Nodes))
	require.NoError(t, setGatewayFaults(t.Context(), cluster, otherNodes, faultapi.GatewayFaults{}))
}
