package configuration

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
	"github.com/bellhaven-pay/leasekv/internal/protocol/credentials"
	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
)

// startApplicationGateway starts a gateway with the security files of the installation. It returns the address.
func (c *cluster) startApplicationGateway(seeds []string) string {
	return c.startGateway("--allow-any-incarnation", "--seeds", strings.Join(seeds, ","), "--security-dir", c.getPath("application"), "--certificate", c.getPath("operator/security/gateway-application.pem"))
}

func (c *cluster) startGateway(arguments ...string) (address string) {
	address = fmt.Sprint("127.0.0.1:", testcluster.ReservePorts(c.t, 1))
	require.NoError(c.t, testcluster.StartCommand(c.t, append([]string{"gateway", "--listen", address}, arguments...)...).WaitUntilReady(testcluster.NewContext(c.t)))
	return address
}

// copyFile keeps the permissions of a private file.
func (c *cluster) copyFile(source, destination string) {
	content, err := os.ReadFile(c.getPath(source))
	require.NoError(c.t, err)
	require.NoError(c.t, os.WriteFile(c.getPath("incomplete"), content, 0o600))
	require.NoError(c.t, os.Rename(c.getPath("incomplete"), c.getPath(destination)))
}

// startClusterWithUsers installs users.toml with read-write users before init, so that every host's file keeps them.
// It returns the client addresses of a node of m3, m2 and m1.
func startClusterWithUsers(t *testing.T, names ...string) (c *cluster, seeds []string) {
	c = startMachines(t, "--tls")
	for _, name := range names {
		c.requireSuccess("user", "add", name, "read-write")
	}
	c.requireSuccess("certs", "gateway", "application", "--host=127.0.0.1")
	c.copyFile("operator/security/users.toml", "first/security/users.toml")
	require.NoError(t, os.Mkdir(c.getPath("application"), 0o700))
	for _, name := range []string{"ca.pem", "users.toml", "admin.secret"} {
		c.copyFile("operator/security/"+name, "application/"+name)
	}
	c.requireSuccess("init")
	for _, name := range []string{"m3", "m2", "m1"} {
		seeds = append(seeds, c.getClient().GetCluster().GetMachineNodes(name)[0].GetClientAddress())
	}
	return c, seeds
}

func TestEveryChangeOfAUserReachesEveryProcess(t *testing.T) {
	c, seeds := startClusterWithUsers(t, "removed", "demoted", "restricted", "rotated", "offline")
	addresses := []string{
		seeds[2], c.getGatewayAddress("m2"), c.startApplicationGateway(seeds), c.startGateway("--config", c.getPath("first/cluster.toml"), "--machine=m1"),
	}
	c.copyFile("operator/security/rotated.secret", "previous.secret")
	for _, address := range addresses {
		c.waitForReply("PONG", address, "offline", "PING")
	}
	c.killMachines("m3")
	c.requireSuccess("user", "rotate", "rotated")
	c.copyFile("previous.secret", "operator/security/rotated.secret")
	for _, change := range []string{"remove removed", "set-role demoted read-only", "set-rules restricted --allow=@read", "revoke-previous rotated"} {
		assert.Contains(t, c.requireFailure(strings.Fields("user "+change)...), "m3): make sure")
	}

	// The operator's host is lost, and its replacement starts from the file of the installation.
	c.copyFile("application/users.toml", "operator/security/users.toml")
	assert.Contains(t, c.requireSuccess("user", "list"), "read-only")
	require.NoError(t, os.Remove(c.getPath("operator/security/admin.secret")))
	assert.Contains(t, c.requireFailure("user", "remove", "offline"), "add --offline")
	assert.Contains(t, c.requireFailure("user", "remove", "offline", "--offline"), "m3): make sure")
	requireChanges := func() {
		for _, address := range addresses {
			c.waitForReply("WRONGPASS", address, "offline", "PING")
			for user, expected := range map[string]string{"removed": "WRONGPASS", "demoted": "NOPERM", "restricted": "NOPERM", "rotated": "WRONGPASS"} {
				assert.Contains(t, c.sendCommand(address, user, "SET", "card", "0"), expected, "user %s on %s", user, address)
			}
		}
	}
	requireChanges()

	// A command on a host without the offline edit keeps it.
	c.copyFile("application/admin.secret", "operator/security/admin.secret")
	c.copyFile("application/users.toml", "operator/security/users.toml")
	c.requireSuccess("user", "add", "later", "read-only")
	for _, address := range addresses {
		c.waitForReply("PONG", address, "later", "PING")
	}
	requireChanges()
}

func TestOutdatedMachineReadmitsNoRemovedUser(t *testing.T) {
	c, seeds := startClusterWithUsers(t, "former")
	running := c.startApplicationGateway(seeds)
	c.killMachines("m3")
	c.requireFailure("user", "remove", "former")
	c.waitForReply("WRONGPASS", running, "former", "PING")
	c.killMachines("m1", "m2")
	c.copyFile("operator/security/users.toml", "newest.toml")
	c.copyFile("application/users.toml", "operator/security/users.toml")
	assert.Contains(t, c.requireFailure("user", "remove", "former"), "keeps its previous access")
	c.copyFile("newest.toml", "operator/security/users.toml")
	c.startMachines("m3")
	assert.Contains(t, c.waitForFirstReply(seeds[0], "former"), unconfirmedUsersReply)

	restarted := c.startApplicationGateway(seeds)
	assert.Contains(t, c.sendCommand(restarted, "former", "PING"), "TRYAGAIN this server cannot fetch the current users")
	c.requireSuccess("recover", "--force", "--remove-unreachable")
	for _, address := range []string{seeds[0], c.getGatewayAddress("m3"), running, restarted} {
		c.waitForReply("WRONGPASS", address, "former", "PING")
	}
}

func TestUserCommandAsksGatewaysWithoutMonitorPort(t *testing.T) {
	c := startMachines(t, "--tls")
	c.killMachines(firstMachines...)
	c.editClusterFiles(`(?m)^monitor_port = \d+`, "monitor_port = 0")
	c.startMachines(firstMachines...)
	c.requireSuccess("init")
	for index, name := range firstMachines {
		user, address := fmt.Sprint("former", index), c.getGatewayAddress(name)
		c.requireSuccess("user", "add", user, "read-write")
		c.waitForReply("PONG", address, user, "PING")
		if output, err := testcluster.RunCommand(t, c.addFile([]string{"user", "remove", user})...); err == nil {
			assert.Contains(t, c.sendCommand(address, user, "PING"), "WRONGPASS")
		} else {
			assert.Contains(t, output, "unconfirmed machines")
		}
	}
}

func TestApplicationGatewayServesTheFeed(t *testing.T) {
	c, seeds := startClusterWithUsers(t)
	c.waitForOutput("stored the users", "user", "add", "sidecar", "gateway")
	c.requireSuccess("user", "add", "ledger", "feed")
	c.requireSuccess("user", "add", "payments", "read-write")
	address := fmt.Sprint("127.0.0.1:", testcluster.ReservePorts(t, 1))
	command := exec.Command(testcluster.GetBinary(t), "gateway", "--listen", address, "--allow-any-incarnation", "--seeds", seeds[0],
		"--security-dir", c.getPath("operator/security"), "--certificate", c.getPath("operator/security/gateway-application.pem"))
	command.Env = append(command.Environ(), security.UserVariable+"=sidecar")
	gateway, err := supervisor.StartCommand(command)
	require.NoError(t, err)
	defer gateway.Kill()
	c.waitForReply("OK", address, "payments", "SET", "card", "100")
	key := fmt.Sprintf("feed:%v:0:{b}", c.getClient().GetCluster().Incarnation)
	assert.Empty(t, c.sendCommand(address, "ledger", "XREAD", "STREAMS", key, "0"), "an array has no text")
	assert.Contains(t, c.sendCommand(address, "payments", "XREAD", "STREAMS", key, "0"), "NOPERM")
	assert.Contains(t, c.sendCommand(seeds[0], "sidecar", "CONFIG", "GET", "request_timeout"), "NOPERM")
}

func TestOperatorCanRevokeItsOwnSecret(t *testing.T) {
	c, seeds := startClusterWithUsers(t)
	c.copyFile("operator/security/admin.secret", "previous.secret")
	c.requireSuccess("user", "rotate", "admin")
	addresses := append(seeds, c.getGatewayAddress("m1"))
	c.waitForReply("PONG", addresses[3], "admin", "PING")
	c.copyFile("previous.secret", "operator/security/admin.secret")
	c.requireSuccess("user", "revoke-previous", "admin")
	for _, address := range addresses {
		assert.Contains(t, c.sendCommand(address, "admin", "PING"), "WRONGPASS")
	}
}

func TestHeldWriteExecutesOnlyIfItsUserKeepsItsAccess(t *testing.T) {
	changes := []struct{ user, command, expected string }{
		{user: "unchanged"},
		{"former", "remove former", "WRONGPASS"},
		{"rotated", "revoke-previous rotated", "WRONGPASS"},
		{"demoted", "set-role demoted read-only", "NOPERM"},
		{"restricted", "set-rules restricted --allow=@read", "NOPERM"},
		{"reset", "remove reset", "WRONGPASS"},
		{"switched", "remove switched", "WRONGPASS"},
	}
	c, _ := startClusterWithUsers(t, "unchanged", "former", "rotated", "demoted", "restricted", "reset", "switched")
	client, address := c.getClient(), c.getGatewayAddress("m1")
	files, sockets := security.Directory(c.getPath("operator/security")), map[string]net.Conn{}
	for _, change := range changes {
		c.waitForReply("OK", address, change.user, "SET", "{b}"+change.user, "100")
		source := credentials.NewFileSource(files.GetAuthorityFile(), change.user, files.GetSecretFile(change.user))
		socket, err := respconn.NewSecureDialer(respconn.DialTCP, source)(t.Context(), address)
		require.NoError(t, err)
		defer socket.Close()
		sockets[change.user] = socket
	}
	c.copyFile("operator/security/rotated.secret", "previous.secret")
	c.requireSuccess("user", "rotate", "rotated")
	c.copyFile("previous.secret", "operator/security/rotated.secret")
	nodes := client.GetCluster().GetShardNodes(0)
	for _, node := range nodes {
		require.NoError(t, supervisor.Directory(c.getPath(node.Machine)).HoldNode(node.ID))
		testcluster.WaitUntil(t, func() error { return killGroupNode(t.Context(), client, node) })
	}
	for _, node := range nodes { // A write on a connection that has yet to fail would end uncertain instead of being held.
		testcluster.WaitForOutput(t, c.supervisors[node.Machine], `"node exited"`)
	}
	secret, err := os.ReadFile(files.GetSecretFile("unchanged"))
	require.NoError(t, err)
	loginChanges := map[string]string{"reset": "RESET\r\n", "switched": "AUTH unchanged " + strings.TrimSpace(string(secret)) + "\r\n"}
	for user, socket := range sockets {
		_, err := io.WriteString(socket, "SET {b}"+user+" 0\r\n"+loginChanges[user])
		require.NoError(t, err)
	}
	for _, change := range changes[1:] {
		c.requireFailure(strings.Fields("user " + change.command)...)
		c.waitForReply(change.expected, address, change.user, "SET", "a", "0")
	}
	for _, node := range nodes {
		require.NoError(t, supervisor.Directory(c.getPath(node.Machine)).ReleaseNode(node.ID))
	}
	for index, change := range changes {
		reply, _ := bufio.NewReader(sockets[change.user]).ReadString('\n') // The gateway may reset the connection.
		if index == 0 {
			assert.NotEmpty(t, reply)
			assert.NotContains(t, reply, "access has changed") // On a busy host, the write may time out.
		} else if assert.NotContains(t, reply, "OK", change.user) {
			c.waitForReply("100", address, "admin", "GET", "{b}"+change.user)
		}
	}
}
