package adminclient

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
)

func TestRefusalConfirmsUsersOnlyOnAMachineThatHadAdmittedTheOperator(t *testing.T) {
	confirmation := usersConfirmation{digest: "new", admittingMachines: []string{"m1"}}
	for _, refusal := range []error{ErrAccessDenied, respconn.ErrAuthentication} {
		require.NoError(t, confirmation.checkResponse("m1", "", refusal))
		require.ErrorIs(t, confirmation.checkResponse("m2", "", refusal), errOtherUsers)
	}
	require.ErrorIs(t, confirmation.checkResponse("m1", "old", nil), errOtherUsers)
	require.NoError(t, confirmation.checkResponse("m2", "new", nil))
}

func TestRetiredMachineAuthenticatesOnlyWhileItsGatewayListens(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	cluster, err := topology.GenerateCluster(topology.Plan{ShardCount: 1, ReplicaCount: 3})
	require.NoError(t, err)
	cluster = cluster.AppendMachines(topology.NewLocalMachines(4))
	cluster.GatewayPort = listener.Addr().(*net.TCPAddr).Port - 3
	names := []string{"m1", "m4"}
	requireMachines := func(ctx context.Context, expectedSelected, expectedUnreachable []string) {
		selected, unreachable := NewClient(cluster).SelectAuthenticatingMachines(ctx, names)
		require.Equal(t, expectedSelected, selected)
		require.Equal(t, expectedUnreachable, unreachable)
	}
	requireMachines(t.Context(), names, nil)
	expired, cancel := context.WithDeadline(t.Context(), time.Time{})
	defer cancel()
	requireMachines(expired, names[:1], names[1:]) // A timeout does not prove that the gateway has stopped.
	require.NoError(t, listener.Close())
	requireMachines(t.Context(), names[:1], nil)
}

func TestRemovedNodeDoesNotCountAsStoppedAfterATimeout(t *testing.T) {
	node := startCountingServer(t).node
	client := NewClient(&topology.Cluster{ID: "test"})
	client.document = &configuration.Document{RemovedNodes: []topology.Node{node}}
	ctx, cancel := context.WithTimeout(t.Context(), 0)
	defer cancel()
	require.True(t, client.hasOutdatedRemovedNode(ctx, node.Machine, &usersConfirmation{}))
}
