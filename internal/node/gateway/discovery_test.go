package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/node/server"
	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
)

func TestWorkerUsesNoNodeBeforeItHasAdoptedItsIncarnation(t *testing.T) {
	cluster, ctx := testcluster.Start(t, testcluster.Options{ReplicaCount: 1}), testcluster.NewContext(t)
	g := &gateway{options: Options{ListSeeds: func() ([]string, error) { return cluster.GetAddresses(), nil }, RetryTimeout: testcluster.Timeout}}
	g.options.paths = newPaths(ctx, &g.options)
	tracker, _, err := g.discoverCluster(ctx)
	require.NoError(t, err)
	connection := respconn.Conn{Address: cluster.GetAddresses()[0]}
	defer connection.Close()
	identity, err := tracker.ConnectVerified(ctx, &connection, 0)
	require.NoError(t, err)

	w := &worker{backend: &backend{tracker: tracker, incarnation: "0123456789abcdef"}}
	w.server = server.NewServer(w.backend, server.Settings{})
	require.Error(t, w.backend.verifyIdentity(identity, 0))
	w.adoptIncarnation()
	require.NoError(t, w.backend.verifyIdentity(identity, 0))
}

func TestGatewayOfAMachineUsesOnlyTheIncarnationOfThatMachine(t *testing.T) {
	cluster, ctx := testcluster.Start(t, testcluster.Options{ReplicaCount: 1}), testcluster.NewContext(t)
	g := &gateway{options: Options{ListSeeds: func() ([]string, error) { return cluster.GetAddresses(), nil }, RetryTimeout: testcluster.Timeout}}
	g.options.paths = newPaths(ctx, &g.options)
	g.options.LoadCluster = func() (*topology.Cluster, error) { return cluster.Topology.AdoptIncarnation(7), nil }
	_, _, err := g.discoverCluster(ctx)
	require.ErrorIs(t, err, routing.ErrWrongOrigin)
}
