package gateway_test

import (
	"crypto/tls"
	"fmt"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/protocol/credentials"
)

// The node would close those connections at user revoke-previous, with the writes of all clients in flight.
func TestGatewayClosesTheConnectionsOfItsPreviousSecret(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ReplicaCount: 1, UsesTLS: true})
	files := adminapi.GetSecurityDirectory(cluster.Topology)
	admin, err := credentials.NewFileSource(files.GetAuthorityFile(), "admin", files.GetSecretFile("admin"))()
	require.NoError(t, err)
	dialAdmin := func(address string) (c *connection) {
		testcluster.WaitForValue(t, "OK", func() string {
			c = dialServer(t, address)
			c.Conn = tls.Client(c.Conn, admin.ConfigureTLS(address))
			return c.executeCommand("AUTH admin " + admin.Secret)
		})
		return c
	}
	address := startGateway(t, cluster, "--security-dir", string(files), "--certificate", files.GetMachineFile(cluster.Topology.Machines[0].Name)).address
	monitor, writer := dialAdmin(cluster.GetAddresses()[0]), dialAdmin(address)
	listClientIDs := func() []string {
		return regexp.MustCompile(`id=\d+`).FindAllString(monitor.executeCommand("CLIENT LIST"), -1)
	}
	setKey := func() { testcluster.WaitForValue(t, "OK", func() string { return writer.executeCommand("SET a 1") }) }
	earlierIDs := listClientIDs()
	setKey()
	gatewayIDs := slices.DeleteFunc(listClientIDs(), func(id string) bool { return slices.Contains(earlierIDs, id) })
	require.NotEmpty(t, gatewayIDs)
	testcluster.RequireSuccess(t, "user", "rotate", "admin", "--data-dir", string(cluster.Directory))
	testcluster.WaitUntil(t, func() error {
		if ids := listClientIDs(); slices.ContainsFunc(ids, func(id string) bool { return slices.Contains(gatewayIDs, id) }) {
			return fmt.Errorf("the node has the connections %v, expected none of %v", ids, gatewayIDs)
		}
		return nil
	})
	setKey()
}
