package configuration

import (
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

const unconfirmedUsersReply = "cannot fetch the current users"

// The machines keep the users.toml of their installation, which has the removed user and the revoked secret, and no other record.
func TestMachinesThatHaveAllLostTheConfigurationAdmitNoUser(t *testing.T) {
	for name, applyRemedy := range map[string]func(c *cluster){
		"adopt": func(c *cluster) { c.requireSuccess("adopt") },
		"restore": func(c *cluster) {
			c.removePath(".", firstMachines...)
			c.startMachines(firstMachines...)
			c.requireSuccess("restore", "--input", c.getPath("backup"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, seeds := startClusterWithUsers(t, "former", "payments")
			gatewayAddress, first := c.getGatewayAddress("m1"), c.getClient().GetCluster()
			c.copyFile("operator/security/admin.secret", "revoked.secret")
			for _, change := range []string{"remove former", "rotate admin", "revoke-previous admin"} {
				c.requireSuccess(strings.Fields("user " + change)...)
			}
			c.requireSuccess("backup", "--output", c.getPath("backup"))
			c.removePath("configuration", firstMachines...)
			c.resetMachines(firstMachines...)
			c.startMachines(firstMachines...)
			addresses := append([]string{gatewayAddress, c.startGateway("--config", c.getPath("first/cluster.toml"), "--machine=m1")}, seeds...)
			require.NoError(t, c.getClient().WaitUntilServing(testcluster.NewContext(t)))
			for _, address := range addresses {
				require.Contains(t, c.waitForFirstReply(address, "former"), unconfirmedUsersReply)
			}
			c.copyFile("operator/security/admin.secret", "current.secret")
			c.copyFile("revoked.secret", "operator/security/admin.secret")
			monitorPort, _ := first.FindMonitorPort("m1")
			c.waitForHTTPResponse(http.StatusServiceUnavailable, "admits no user", first.Nodes[0].AdminPort, adminapi.StatusPath, "admin")
			c.waitForHTTPResponse(http.StatusServiceUnavailable, "admits no user", monitorPort, "/metrics", "admin")
			c.copyFile("current.secret", "operator/security/admin.secret")
			require.Contains(t, c.requireFailure("status"), "admits no user")

			applyRemedy(c)
			c.waitForReply("OK", gatewayAddress, "payments", "SET", "card", "1")
			for _, address := range addresses {
				c.waitForReply("PONG", address, "payments", "PING")
				require.Contains(t, c.sendCommand(address, "former", "PING"), "WRONGPASS")
			}
		})
	}
}

func TestOnlyAValidCertificateInitializesACluster(t *testing.T) {
	c := startMachines(t, "--tls")
	files := security.Directory(c.getPath("operator/security"))
	file, err := topology.LoadCluster(c.getPath("operator/cluster.toml"))
	require.NoError(t, err)
	require.NoError(t, files.IssueOperatorCertificate(file.ID, -time.Hour))
	require.NoError(t, os.Rename(files.GetSignerFile(), c.getPath("authority.pem")))
	for _, name := range firstMachines {
		require.NoError(t, os.Remove(files.GetMachineFile(name)))
	}
	require.Contains(t, c.requireFailure("init", "--timeout=2s"), "leasekv certs operator")
	require.Contains(t, c.waitForFirstReply(file.Nodes[0].GetClientAddress(), "admin"), unconfirmedUsersReply)

	c.copyFile("authority.pem", "operator/security/authority.pem")
	c.requireSuccess("certs", "operator")
	require.NoError(t, os.Remove(files.GetSignerFile()))
	require.NoError(t, os.Remove(c.getPath("first/security/users.toml")))
	c.requireSuccess("init")
	for _, node := range file.Nodes {
		require.Equal(t, "PONG", c.sendCommand(node.GetClientAddress(), "admin", "PING"))
	}
	auditLog, err := os.ReadFile(c.getPath("m1/logs/audit-commands.log"))
	require.NoError(t, err)
	require.Contains(t, string(auditLog), "user="+security.OperatorName)

	require.NoError(t, os.Remove(files.GetOperatorFile()))
	c.requireSuccess("user", "add", "payments", "read-write")
	c.requireRestartableGroup(firstMachines...)
}

func TestMachineCertificateInitializesAClusterAndReplacesALostSecret(t *testing.T) {
	c := startMachines(t, "--tls")
	require.NoError(t, os.Remove(c.getPath("operator/security/authority.pem")))
	c.requireSuccess("init")
	address := c.getGatewayAddress("m1")
	c.waitForReply("PONG", address, "admin", "PING")
	require.NoError(t, os.WriteFile(c.getPath("operator/security/admin.secret"), []byte("guess"), 0o600))
	require.Contains(t, c.requireFailure("user", "rotate", "admin"), "access denied")
	c.requireSuccess("user", "rotate", "admin", "--offline")
	require.Equal(t, "PONG", c.sendCommand(address, "admin", "PING"))
}

func TestAdoptStoresTheUsersAfterTLSIsTurnedOn(t *testing.T) {
	c := startCluster(t)
	address := c.getGatewayAddress("m1")
	c.waitForReply("OK", address, "", "SET", "card", "100")
	c.stopMachines(firstMachines...)
	c.editClusterFiles(`(?m)^security_directory = .*`, fmt.Sprintf("security_directory = %q", c.getPath("operator/security")))
	c.requireSuccess("certs")
	c.startMachines(firstMachines...)
	require.Contains(t, c.waitForFirstReply(address, "admin"), unconfirmedUsersReply)
	c.requireSuccess("adopt")
	c.waitForReply("100", address, "admin", "GET", "card")
}

// resetMachines stops the machines, and removes their identity files.
func (c *cluster) resetMachines(names ...string) {
	c.stopMachines(names...)
	for _, name := range names {
		testcluster.RequireSuccess(c.t, "machine", "reset", "--config", c.getPath("first/cluster.toml"), "--name", name, "--data-dir", c.getPath(name))
	}
}
