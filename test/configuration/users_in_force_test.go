package configuration

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
	"github.com/bellhaven-pay/leasekv/internal/protocol/credentials"
)

// formatLaterUsers returns content without the users of removedNames, and with a higher revision.
func (c *cluster) formatLaterUsers(content string, removedNames ...string) string {
	users, err := security.ParseUsers([]byte(content))
	require.NoError(c.t, err)
	for _, name := range removedNames {
		require.NoError(c.t, users.ApplyEdit(security.NewUserRemoval(name)))
	}
	users.AdvanceRevision()
	return string(users.Format())
}

// waitForHTTPStatus requests path of an admin or monitor port as user.
func (c *cluster) waitForHTTPStatus(expected, port int, path, user string) {
	c.t.Helper()
	c.waitForHTTPResponse(expected, "", port, path, user)
}

// waitForHTTPResponse is waitForHTTPStatus, and also expects a body that contains expectedText.
func (c *cluster) waitForHTTPResponse(expected int, expectedText string, port int, path, user string) {
	c.t.Helper()
	files := security.Directory(c.getPath("operator/security"))
	login, err := credentials.NewFileSource(files.GetAuthorityFile(), user, files.GetSecretFile(user))()
	require.NoError(c.t, err)
	address := fmt.Sprint("127.0.0.1:", port)
	client := http.Client{Transport: &http.Transport{TLSClientConfig: login.ConfigureTLS(address), DisableKeepAlives: true}}
	testcluster.WaitUntil(c.t, func() error {
		request, err := http.NewRequestWithContext(testcluster.NewContext(c.t), http.MethodGet, "https://"+address+path, nil)
		require.NoError(c.t, err)
		request.SetBasicAuth(login.User, login.Secret)
		response, err := client.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		if response.StatusCode != expected || !strings.Contains(string(body), expectedText) {
			return fmt.Errorf("port %d, user %s: expected status %d and %q, actual %d and %.100q", port, user, expected, expectedText, response.StatusCode, body)
		}
		return err
	})
}

func TestReplacedMachineThatStartsAloneAdmitsNoUser(t *testing.T) {
	c, _ := startClusterWithUsers(t, "former")
	address, memberAddress := c.getGatewayAddress("m3"), c.getGatewayAddress("m1")
	c.requireSuccess("certs", "m4=127.0.0.1")
	c.copyFile("operator/security/machine-m4.pem", "first/security/machine-m4.pem")
	c.killMachines("m3")
	c.startMachines("m4")
	c.requireSuccess("member", "move", "--from=m3", "m4=127.0.0.1")
	c.requireSuccess("user", "remove", "former")
	c.killMachines("m1", "m2", "m4")
	c.startMachines("m3")
	require.Contains(t, c.waitForFirstReply(address, "former"), "TRYAGAIN this server cannot fetch the current users")
	c.startMachines("m1", "m2")
	c.waitForReply("WRONGPASS", address, "former", "PING")
	c.waitForReply("PONG", memberAddress, "admin", "PING")
}

func TestAdminAndMonitorPortsAdmitOnlyTheOperatorCertificateWhileUsersAreUnconfirmed(t *testing.T) {
	for _, state := range []string{"wiped", "restored"} {
		t.Run(state, func(t *testing.T) {
			c, _ := startClusterWithUsers(t, "former", "kept")
			client := c.getClient()
			monitorPort, _ := client.GetCluster().FindMonitorPort("m3")
			paths := map[int]string{monitorPort: "/metrics", client.GetCluster().GetMachineNodes("m3")[0].AdminPort: adminapi.StatusPath}
			require.NoError(t, c.supervisors["m3"].Stop())
			require.NoError(t, os.CopyFS(c.getPath("snapshot"), os.DirFS(c.getPath("m3"))))
			c.startMachines("m3")
			c.requireSuccess("user", "remove", "former")
			c.killMachines(firstMachines...)
			c.removePath("", "m3")
			if state == "restored" {
				require.NoError(t, os.Rename(c.getPath("snapshot"), c.getPath("m3")))
				paths[client.GetGroupClient().GetCluster().GetMachineNodes("m3")[0].AdminPort] = adminapi.StatusPath
			}
			c.startMachines("m3")
			for port, path := range paths {
				c.waitForHTTPStatus(http.StatusServiceUnavailable, port, path, "admin")
				c.waitForHTTPStatus(http.StatusServiceUnavailable, port, path, "former")
			}
			_, err := client.GetMachineStatus(t.Context(), "m3")
			require.NoError(t, err)
			c.startMachines("m1", "m2")
			for port, path := range paths {
				c.waitForHTTPStatus(http.StatusOK, port, path, "kept")
				c.waitForHTTPStatus(http.StatusUnauthorized, port, path, "former")
			}
		})
	}
}

// The test writes the document that m3 would have after an undetected rollback and further changes.
func TestLongerHistoryOfAForkedGroupUndoesNoLaterRemoval(t *testing.T) {
	c, seeds := startClusterWithUsers(t, "former", "other", "kept")
	client := c.getClient()
	addresses, forked := []string{c.getGatewayAddress("m1"), seeds[2], c.getGatewayAddress("m2"), seeds[1]}, client.GetDocument().Clone()
	forked.Users, forked.Revision.Index = c.formatLaterUsers(forked.Users, "other"), forked.Revision.Index+100
	c.requireSuccess("user", "remove", "former")
	c.killMachines("m2", "m3")
	require.NoError(t, supervisor.Directory(c.getPath("m3")).GetDocumentCache().SaveDocument(forked))
	c.startMachines("m3")
	_, err := client.OfferDocument(t.Context(), client.GetCluster().GetMachineNodes("m1"), forked)
	require.NoError(t, err)
	c.startMachines("m2")
	for _, address := range addresses {
		c.waitForReply("WRONGPASS", address, "other", "PING")
		c.waitForReply("PONG", address, "kept", "PING")
		assert.Contains(t, c.sendCommand(address, "former", "PING"), "WRONGPASS", address)
	}
	c.requireSuccess("recover", "--force")
	for _, address := range append(addresses, seeds[0]) {
		c.waitForReply("WRONGPASS", address, "former", "PING")
		c.waitForReply("WRONGPASS", address, "other", "PING")
		c.waitForReply("PONG", address, "kept", "PING")
	}
}

// startClusterWithoutPorts returns a secured cluster with the user former. disabledKeys matches the keys of the ports that it lacks.
func startClusterWithoutPorts(t *testing.T, disabledKeys string) *cluster {
	c := startMachines(t, "--tls")
	c.killMachines(firstMachines...)
	c.editClusterFiles(`(?m)^(`+disabledKeys+`) = \d+`, "$1 = 0")
	c.startMachines(firstMachines...)
	c.requireSuccess("init")
	c.requireSuccess("user", "add", "former", "read-write")
	c.requireSuccess("user", "set-role", "former", "read-only") // It fails unless every machine confirms.
	return c
}

func TestRemovedNodeAdmitsNoUserThatIsRemovedAfterIt(t *testing.T) {
	for _, disabledKeys := range []string{"none", "monitor_port"} {
		t.Run(disabledKeys, func(t *testing.T) {
			c := startClusterWithoutPorts(t, disabledKeys)
			c.requireSuccess("certs", "m4=127.0.0.1")
			c.copyFile("operator/security/machine-m4.pem", "first/security/machine-m4.pem")
			c.startMachines("m4")
			node := c.getClient().GetCluster().GetMachineNodes("m3")[0]
			c.requireSuccess("member", "replace", fmt.Sprint("--node=", node.ID), "m4=127.0.0.1")
			c.requireSuccess("user", "remove", "former")
			require.NotEqual(t, "PONG", c.sendCommand(node.GetClientAddress(), "former", "PING"))
		})
	}
}

func TestUserCommandAcceptsTheUsersOfALaterCommand(t *testing.T) {
	c, _ := startClusterWithUsers(t, "first", "second")
	store, processID := c.openStore(), c.supervisors["m3"].GetProcessID()
	require.NoError(t, syscall.Kill(processID, syscall.SIGSTOP)) // Its gateway never gets the users of the first command.
	defer func() { _ = syscall.Kill(processID, syscall.SIGCONT) }()
	command := testcluster.StartCommand(t, c.addFile([]string{"user", "remove", "first"})...)
	testcluster.WaitUntil(t, func() error {
		if document, err := store.ReadDocument(t.Context()); err != nil || strings.Contains(document.Users, `"first"`) {
			return fmt.Errorf("expected a document without the user first, error: %w", err)
		}
		return nil
	})
	later, err := security.ParseUsers([]byte(c.formatLaterUsers(store.GetClient().GetDocument().Users, "second")))
	require.NoError(t, err)
	require.NoError(t, store.UpdateDocument(t.Context(), func(next *configuration.Document) error {
		next.Users = string(later.Format())
		return nil
	}))
	files := security.Directory(c.getPath("operator/security"))
	require.NoError(t, files.SaveUsers(later))
	require.NoError(t, syscall.Kill(processID, syscall.SIGCONT))
	assert.NoError(t, command.WaitForExit(testcluster.NewContext(t)), command.GetOutput())
	actual, err := files.ReadUsers()
	require.NoError(t, err)
	require.Equal(t, later.GetRevision(), actual.GetRevision())
}

func TestUserCommandFailsIfAMachineWithoutAGatewayCannotStoreTheChange(t *testing.T) {
	for _, disabledKeys := range []string{"gateway_port", "gateway_port|monitor_port"} {
		t.Run(disabledKeys, func(t *testing.T) {
			c := startClusterWithoutPorts(t, disabledKeys)
			// As on a full disk, the supervisor can write no file.
			require.NoError(t, unix.Prlimit(c.supervisors["m3"].GetProcessID(), unix.RLIMIT_FSIZE, &unix.Rlimit{Max: unix.RLIM_INFINITY}, nil))
			require.Contains(t, c.requireFailure("user", "remove", "former"), "unconfirmed machines (m3)")
		})
	}
}

// The stopped supervisor of m3 leaves its removed nodes running.
func TestUserCommandFailsWhileANodeThatAnEarlierPlanRemovedRuns(t *testing.T) {
	c := startClusterWithoutPorts(t, "gateway_port|monitor_port")
	c.requireSuccess("certs", "m4=127.0.0.1")
	c.copyFile("operator/security/machine-m4.pem", "first/security/machine-m4.pem")
	c.startMachines("m4")
	cluster, processID := c.getClient().GetCluster(), c.supervisors["m3"].GetProcessID()
	require.NoError(t, syscall.Kill(processID, syscall.SIGSTOP))
	defer func() { _ = syscall.Kill(processID, syscall.SIGCONT) }()
	c.requireSuccess("member", "move", "--from=m3", "m4=127.0.0.1")
	c.requireSuccess("certs", "m5=127.0.0.1")
	c.copyFile("operator/security/machine-m5.pem", "first/security/machine-m5.pem")
	c.startMachines("m5")
	c.requireSuccess("member", "replace", fmt.Sprint("--node=", cluster.GetMachineNodes("m2")[0].ID), "m5=127.0.0.1")
	require.Contains(t, c.requireFailure("user", "remove", "former"), "unconfirmed machines (m3)")
	require.Equal(t, "PONG", c.sendCommand(cluster.GetMachineNodes("m3")[0].GetClientAddress(), "former", "PING"))
}

func TestRemovalOfTheOperatorFailsOnlyForAMachineThatCannotStoreIt(t *testing.T) {
	c := startClusterWithoutPorts(t, "gateway_port|monitor_port")
	c.requireSuccess("user", "add", "successor", "admin")
	require.NoError(t, unix.Prlimit(c.supervisors["m3"].GetProcessID(), unix.RLIMIT_FSIZE, &unix.Rlimit{Max: unix.RLIM_INFINITY}, nil))
	address := c.getClient().GetCluster().GetMachineNodes("m3")[0].GetClientAddress()
	require.Contains(t, c.requireFailure("user", "remove", "admin"), "unconfirmed machines (m3)")
	c.waitForReply("WRONGPASS", address, "admin", "PING")
}

// The gateway keeps running, because one that starts gets a slot map only until the nodes notice their isolation.
func TestGatewayCheckFailsOnARestoredMachineThatHearsNoOther(t *testing.T) {
	c, _ := startClusterWithUsers(t)
	client, directory := c.getClient(), supervisor.Directory(c.getPath("m3"))
	nodes := client.GetCluster().GetMachineNodes("m3")
	monitorPort, _ := client.GetCluster().FindMonitorPort("m3")
	c.requireSuccess("user", "add", "later", "read-only") // Every machine then has the document.
	c.waitForHTTPStatus(http.StatusOK, monitorPort, adminapi.GatewayCheckPath, "admin")
	for _, node := range nodes {
		require.NoError(t, directory.HoldNode(node.ID))
		testcluster.WaitUntil(t, func() error { return killGroupNode(t.Context(), client, node) })
		testcluster.WaitUntil(t, func() error { // The node releases its directory when it exits.
			_, err := testcluster.RunCommand(t, "mark-restored", "--data-dir", directory.GetNodeDirectory(node.ID))
			return err
		})
	}
	c.killMachines("m1", "m2")
	for _, node := range nodes {
		require.NoError(t, directory.ReleaseNode(node.ID))
	}
	c.waitForHTTPResponse(http.StatusServiceUnavailable, "receives no message", monitorPort, adminapi.GatewayCheckPath, "admin")
	c.startMachines("m1", "m2")
	c.waitForHTTPStatus(http.StatusOK, monitorPort, adminapi.GatewayCheckPath, "admin")
}
