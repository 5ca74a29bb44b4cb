package configuration

import (
	"fmt"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
)

// No admin port listens on loadBalancerHost.
const loadBalancerHost = "127.0.0.2"

// startLoadBalancer forwards connections to target until the listener is closed.
func startLoadBalancer(t *testing.T, target string) net.Listener {
	listener, err := net.Listen("tcp", fmt.Sprint(loadBalancerHost, ":", testcluster.ReservePorts(t, 1)))
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	copyData := func(destination, source net.Conn) {
		defer destination.Close()
		_, _ = io.Copy(destination, source) // Either side may reset its connection.
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			if server, err := net.Dial("tcp", target); err != nil {
				client.Close()
			} else {
				go copyData(client, server)
				go copyData(server, client)
			}
		}
	}()
	return listener
}

// Nodes without supervisors have no configuration document, which would tell the gateway their admin ports.
func TestApplicationGatewayConfirmsUsersWithoutItsSeed(t *testing.T) {
	t.Parallel()
	c := &cluster{t: t, directory: t.TempDir()}
	content := testcluster.RequireSuccess(t, "config", "--tls", "--replicas=3", "--shards=1", "--profile=fixed-1s",
		fmt.Sprint("--base-port=", testcluster.ReservePorts(t, 9)), "127.0.0.1", "127.0.0.1", "127.0.0.1")
	require.NoError(t, os.Mkdir(c.getPath("operator"), 0o700))
	require.NoError(t, os.WriteFile(c.getPath("operator/cluster.toml"), []byte(content), 0o600))
	c.requireSuccess("certs", "--san", loadBalancerHost)
	c.requireSuccess("certs", "gateway", "application", "--host=127.0.0.1")
	file, err := topology.LoadCluster(c.getPath("operator/cluster.toml"))
	require.NoError(t, err)
	var nodes []*supervisor.Process
	for _, node := range file.Nodes {
		nodes = append(nodes, testcluster.StartCommand(t, c.addFile([]string{"node", fmt.Sprint("--id=", node.ID), "--data-dir", c.getPath(node.Machine)})...))
	}
	c.requireSuccess("init")
	require.Nil(t, c.getClient().GetDocument())

	seed := startLoadBalancer(t, file.Nodes[0].GetClientAddress())
	c.requireRefusal(adminclient.ErrNoGroup.Error(), func() error { // That is the response of an admin port.
		_, err := adminclient.NewClientFromSeeds(t.Context(), []string{seed.Addr().String()}, c.getPath("operator/security"))
		return err
	})
	address := c.startGateway("--allow-any-incarnation", "--seeds", seed.Addr().String(), "--security-dir", c.getPath("operator/security"), "--certificate", c.getPath("operator/security/gateway-application.pem"))
	c.waitForReply("OK", address, "admin", "SET", "card", "100")

	seed.Close()
	nodes[0].Kill()
	time.Sleep(adminclient.UsersConfirmationTimeout + 2*time.Second) // The store checks the timeout once a second.
	assert.Equal(t, "PONG", c.sendCommand(address, "admin", "PING"))
	c.waitForReply("100", address, "admin", "GET", "card")
}
