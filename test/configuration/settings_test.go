package configuration

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
	"github.com/bellhaven-pay/leasekv/internal/protocol/credentials"
)

func TestSettingsChangeWithoutAFailedRequest(t *testing.T) {
	c := startCluster(t)
	client := c.getClient()
	node := client.GetCluster().Nodes[0]
	before, err := client.GetStatus(t.Context(), node)
	require.NoError(t, err)
	finishLoad := c.startLoad()

	assert.Regexp(t, `memory_limit_mib +64 +setting set\n`, c.requireSuccess("setting", "set", "memory_limit_mib=64"))
	after, err := client.GetStatus(t.Context(), node)
	require.NoError(t, err)
	assert.Equal(t, before.InstanceID, after.InstanceID)
	assert.Contains(t, c.sendCommand(node.GetClientAddress(), "", "INFO"), fmt.Sprint("maxmemory:", 64<<20))

	assert.Contains(t, c.requireFailure("setting", "set", "request_timeout=3"), "must be a duration with a unit")
	assert.Regexp(t, `request_timeout +3s +setting set\n`, c.requireSuccess("setting", "set", "request_timeout=3s"))
	for _, node := range client.GetCluster().Nodes {
		assert.Contains(t, c.sendCommand(node.GetClientAddress(), "", "CONFIG", "GET", "request_timeout"), "3s")
	}
	finishLoad()
}

func TestUsersAndSettingsReachGatewaysAndAMachineThatWasDown(t *testing.T) {
	c := startCluster(t, "--tls")
	c.requireSuccess("certs", "gateway", "application", "--host=127.0.0.1")
	addresses := []string{
		c.getClient().GetCluster().Nodes[0].GetClientAddress(), c.getGatewayAddress("m2"), fmt.Sprint("127.0.0.1:", testcluster.ReservePorts(t, 1)),
	}
	require.NoError(t, testcluster.StartCommand(t, "gateway", "--allow-any-incarnation", "--seeds", addresses[0], "--listen", addresses[2], "--security-dir", c.getPath("first/security"),
		"--certificate", c.getPath("operator/security/gateway-application.pem")).WaitUntilReady(testcluster.NewContext(t)))
	c.requireSuccess("user", "add", "former", "read-write")
	assert.Equal(t, "PONG", c.sendCommand(addresses[0], "former", "PING"))
	for _, address := range addresses {
		c.waitForReply("PONG", address, "former", "PING")
	}

	c.killMachines("m3")
	seeds := []string{"--seeds", addresses[1], "--security-dir", c.getPath("operator/security")}
	assert.Contains(t, testcluster.RequireSuccess(t, append([]string{"user", "add", "payments", "read-write"}, seeds...)...), "(m3) get them when they return")
	assert.Contains(t, c.requireFailure("user", "remove", "former"), "previous access on the unconfirmed machines (m3)")
	assert.Contains(t, c.requireSuccess("setting", "set", "memory_limit_mib=64"), "(m3) get the settings when they return")
	for _, address := range addresses {
		c.waitForReply("PONG", address, "payments", "PING")
		c.waitForReply("WRONGPASS", address, "former", "PING")
	}
	// This also revokes the secret of the gateway beside the application.
	c.requireSuccess("user", "rotate", "admin")
	assert.Contains(t, c.requireFailure("user", "revoke-previous", "admin"), "the change is stored")

	c.startMachines("m3")
	returned := c.getClient().GetCluster().GetMachineNodes("m3")[0].GetClientAddress()
	assert.Contains(t, c.sendCommand(returned, "payments", "INFO"), fmt.Sprint("maxmemory:", 64<<20))
	assert.Contains(t, c.sendCommand(returned, "former", "PING"), "WRONGPASS")
	assert.Equal(t, "PONG", c.sendCommand(c.getGatewayAddress("m3"), "payments", "PING"))
	c.waitForOutput(`1 +done`, "plan", "list")
}

func TestWipedMachineStartsWithoutTheRemovedUserOfItsFile(t *testing.T) {
	c := startCluster(t, "--tls")
	c.requireSuccess("user", "add", "former", "read-write")
	users, err := security.Directory(c.getPath("operator/security")).ReadUsers()
	require.NoError(t, err)
	require.NoError(t, security.Directory(c.getPath("first/security")).SaveUsers(users))
	c.requireSuccess("user", "remove", "former")
	address := c.getGatewayAddress("m3")
	c.removePath("", "m3")

	testcluster.StartCommand(t, "machine", "--config", c.getPath("first/cluster.toml"), "--name=m3", "--data-dir", c.getPath("m3"))
	testcluster.WaitUntil(t, func() error {
		actual := c.sendCommand(address, "former", "PING")
		require.NotEqual(t, "PONG", actual)
		if !strings.Contains(actual, "WRONGPASS") {
			return errors.New(actual)
		}
		return nil
	})
}

func TestWipedMachineThatStartsAloneGetsTheSettingsLater(t *testing.T) {
	c := startCluster(t)
	c.requireSuccess("setting", "set", "request_timeout=3s")
	c.killMachines(firstMachines...)
	c.removePath("", "m3")
	c.startMachines("m3")
	c.startMachines("m1", "m2")
	c.waitForReply("3s", c.getClient().GetCluster().GetMachineNodes("m3")[0].GetClientAddress(), "", "CONFIG", "GET", "request_timeout")
}

func TestReadOnlyUserGetsNoSecretHashesAndChangesNothing(t *testing.T) {
	c := startCluster(t, "--tls")
	c.requireSuccess("user", "add", "reader", "read-only")
	files := security.Directory(c.getPath("operator/security"))
	reader, err := credentials.NewFileSource(files.GetAuthorityFile(), "reader", files.GetSecretFile("reader"))()
	require.NoError(t, err)
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: reader.TLS, DisableKeepAlives: true}}
	sendRequest := func(method, path string) (int, adminapi.ConfigurationResponse) {
		request, err := http.NewRequestWithContext(t.Context(), method, "https://"+c.waitForGroupLeader().GetAdminAddress()+path, nil)
		require.NoError(t, err)
		request.SetBasicAuth(reader.User, reader.Secret)
		response, err := client.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		var body adminapi.ConfigurationResponse
		require.NoError(t, json.NewDecoder(response.Body).Decode(&body))
		return response.StatusCode, body
	}
	_, body := sendRequest(http.MethodGet, adminapi.ConfigurationPath+"?epoch=0&index=0")
	document, err := configuration.DecodeDocument(body.Document)
	require.NoError(t, err)
	assert.Empty(t, document.Users)
	assert.Contains(t, c.openStore().GetClient().GetDocument().Users, "secret_sha256")
	for _, path := range []string{adminapi.ConfigurationPath, adminapi.OfferPath} {
		actual, _ := sendRequest(http.MethodPost, path)
		assert.Equal(t, http.StatusForbidden, actual, path)
	}
}

func TestSettingsPlanStopsNoProcessWhileAMachineIsNeeded(t *testing.T) {
	c := startCluster(t)
	group := c.openStore().GetClient().GetGroupClient()
	getInstanceID := func() string {
		status, err := group.GetStatus(t.Context(), group.GetCluster().GetMachineNodes("m1")[0])
		require.NoError(t, err)
		return status.InstanceID
	}
	initialID := getInstanceID()
	c.killMachines("m3")
	command := testcluster.StartCommand(t, c.addFile([]string{"setting", "set", "request_id_retention=24h"})...)
	testcluster.WaitForOutput(t, command, "waiting for a quorum without node")
	require.Equal(t, initialID, getInstanceID())
	c.startMachines("m3")
	require.NoError(t, command.WaitForExit(testcluster.NewContext(t)), command.GetOutput())
	assert.NotEqual(t, initialID, getInstanceID())
}

func TestSettingsPlanDefersAMachineThatDoesNotFetchTheDocument(t *testing.T) {
	c := startCluster(t)
	group := c.openStore().GetClient().GetGroupClient()
	node := group.GetCluster().GetMachineNodes("m3")[0] // As the leader, it would have no reconciler.
	require.NoError(t, supervisor.Directory(c.getPath("m3")).HoldNode(node.ID))
	testcluster.WaitUntil(t, func() error { return killGroupNode(t.Context(), group, node) })
	processID := c.supervisors["m3"].GetProcessID()
	require.NoError(t, syscall.Kill(processID, syscall.SIGSTOP))
	resumeSupervisor := func() { assert.NoError(t, syscall.Kill(processID, syscall.SIGCONT)) }
	defer resumeSupervisor()
	c.waitForGroupLeader()
	assert.Contains(t, c.requireSuccess("setting", "set", "memory_limit_mib=64"), "get the settings when they return")
	resumeSupervisor()
	c.waitForOutput(`1 +done`, "plan", "list")
}

func TestEditOfTheClusterFileChangesNoSetting(t *testing.T) {
	c := startCluster(t)
	require.Regexp(t, `feed_size_mib +32 +init or adopt\n`, c.requireSuccess("setting", "list"))
	c.editClusterFiles(`request_id_retention = .*`, `request_id_retention = "5m"`)
	require.Contains(t, c.requireFailure("restart", "--all"), "leasekv setting set request_id_retention=5m0s")
	c.killMachines(firstMachines...)
	c.removePath("", "m3")
	c.startMachines("m3")
	c.startMachines("m1", "m2")
	testcluster.WaitForOutput(t, c.supervisors["m1"], "ignoring an edited setting")
	for _, node := range c.getClient().GetCluster().Nodes {
		c.waitForReply("48h0m0s", node.GetClientAddress(), "", "CONFIG", "GET", "request_id_retention")
	}
}

// The document of release 0.5.0 has the value of init, although the machines run with that of their edited files.
func TestUpgradeAdoptsTheSettingsInEffect(t *testing.T) {
	c, runReleased := startReleasedCluster(t)
	c.editClusterFiles(`request_id_retention = .*`, `request_id_retention = "24h"`)
	runReleased("restart", "--all")
	c.stopMachines(firstMachines...)
	c.startMachines(firstMachines...)
	c.waitForOutput(`request_id_retention +24h0m0s +init or adopt\n`, "setting", "list")
}
