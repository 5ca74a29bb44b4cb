package configuration

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

func TestRestoreNamesAnOccupiedPortOfTheGroupAndContinuesOnceItIsFree(t *testing.T) {
	c := startMachines(t)
	file, err := topology.LoadCluster(c.getPath("operator/cluster.toml"))
	require.NoError(t, err)
	document, err := configuration.NewDocument(file, "")
	require.NoError(t, err)
	node := document.BuildGroup(file).Nodes[0]
	listener, err := net.Listen("tcp", node.GetPeerAddress())
	require.NoError(t, err)
	defer listener.Close()

	restore := testcluster.StartCommand(t, c.addFile([]string{"restore", "--input", "../../cmd/leasekv/testdata/formats/v4/backup"})...)
	testcluster.WaitForOutput(t, restore, "whose node on machine "+node.Machine+" cannot start")
	require.Contains(t, restore.GetOutput(), node.GetPeerAddress()+": address already in use")
	require.NoError(t, listener.Close())
	require.NoError(t, restore.WaitForExit(testcluster.NewContext(t)))
	c.waitForGroupLeader()
}
