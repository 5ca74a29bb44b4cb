package adminclient

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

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
	require.Equal(t, names, NewClient(cluster).SelectAuthenticatingMachines(t.Context(), names))
	require.NoError(t, listener.Close())
	require.Equal(t, names[:1], NewClient(cluster).SelectAuthenticatingMachines(t.Context(), names))
}
