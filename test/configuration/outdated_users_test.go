package configuration

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/identityfile"
	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
	"github.com/bellhaven-pay/leasekv/internal/cluster/security/securitytest"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
)

// waitForFirstReply returns the reply to a PING of user, once address accepts connections.
func (c *cluster) waitForFirstReply(address, user string) (reply string) {
	testcluster.WaitUntil(c.t, func() error { // The new gateway starts once the killed one has exited.
		if reply = c.sendCommand(address, user, "PING"); strings.Contains(reply, "connection re") {
			return errors.New(reply)
		}
		return nil
	})
	return reply
}

func TestRestoredMachineAdmitsNoUserUntilAMajorityHasStatedTheRevision(t *testing.T) {
	for _, evidence := range []string{"mark-restored", "--recover", "identity directory", "missing identity file", "none"} {
		t.Run(evidence, func(t *testing.T) {
			c, seeds := startClusterWithUsers(t, "removed")
			addresses, groupNodes := []string{seeds[0], c.getGatewayAddress("m3")}, c.getClient().GetDocument().Group.Nodes
			require.NoError(t, c.supervisors["m3"].Stop())
			require.NoError(t, os.CopyFS(c.getPath("snapshot"), os.DirFS(c.getPath("m3"))))
			c.startMachines("m3")
			c.requireSuccess("user", "remove", "removed")
			c.killMachines(firstMachines...)
			c.removePath("", "m3")
			require.NoError(t, os.Rename(c.getPath("snapshot"), c.getPath("m3")))

			arguments := []string{"machine", "--config", c.getPath("first/cluster.toml"), "--name=m3", "--data-dir", c.getPath("m3")}
			switch evidence {
			case "mark-restored":
				testcluster.RequireSuccess(t, "mark-restored", "--data-dir", c.getPath("m3"))
				arguments = append(arguments, "--identity-dir="+identityfile.NoDirectory)
			case "--recover":
				arguments = append(arguments, "--identity-dir="+identityfile.NoDirectory, "--recover=first")
			case "none":
				arguments = append(arguments, "--identity-dir="+identityfile.NoDirectory)
			case "missing identity file":
				arguments = append(arguments, "--identity-dir="+c.getPath("new-identity"))
			}
			for range 2 { // The second start finds no marker and no flag.
				c.killMachines("m3")
				c.supervisors["m3"] = testcluster.StartCommand(t, arguments...)
				require.NoError(t, c.supervisors["m3"].WaitUntilReady(testcluster.NewContext(t)))
				for index, code := range []string{"CLUSTERDOWN", "TRYAGAIN"} {
					require.Contains(t, c.waitForFirstReply(addresses[index], "removed"), code+" this server cannot fetch the current users")
				}
				arguments = arguments[:min(len(arguments), 7)]
			}

			for _, node := range groupNodes { // The confirmation needs no configuration group.
				if node.Machine != "m3" {
					require.NoError(t, supervisor.Directory(c.getPath(node.Machine)).HoldNode(node.ID))
				}
			}
			c.startMachines("m1", "m2")
			for _, address := range addresses {
				testcluster.WaitUntil(t, func() error {
					reply := c.sendCommand(address, "removed", "PING")
					if require.NotEqual(t, "PONG", reply); !strings.Contains(reply, "WRONGPASS") {
						return errors.New(reply)
					}
					return nil
				})
			}
			c.waitForReply("OK", addresses[1], "admin", "SET", "card", "1")
		})
	}
}

func TestMachinesThatHaveAllLostTheirIdentityFilesAdmitTheirUsers(t *testing.T) {
	c, seeds := startClusterWithUsers(t, "payments")
	gatewayAddress := c.getGatewayAddress("m1")
	c.requireSuccess("user", "add", "later", "read-only")
	c.killMachines(firstMachines...)
	for _, name := range firstMachines {
		c.supervisors[name] = testcluster.StartCommand(t, "machine", "--config", c.getPath("first/cluster.toml"), "--name", name, "--data-dir", c.getPath(name),
			"--identity-dir="+c.getPath("new-identity"))
	}
	c.waitForReply("OK", gatewayAddress, "payments", "SET", "card", "1")
	c.waitForReply("PONG", seeds[0], "later", "PING")
}

// Only the node directories return, so each machine starts with the document of the restore, and discards it.
func TestMachinesNeedAnAdoptionAfterAReturnToTheNodeDirectoriesFromBeforeARestore(t *testing.T) {
	c, seeds := startClusterWithUsers(t, "payments")
	gatewayAddress, nodes := c.getGatewayAddress("m1"), c.getClient().GetCluster().Nodes
	c.requireSuccess("backup", "--output", c.getPath("backup"))
	swapNodeDirectories := func(savedSuffix, restoredSuffix string) {
		c.stopMachines(firstMachines...)
		for _, node := range nodes {
			path := supervisor.Directory(c.getPath(node.Machine)).GetNodeDirectory(node.ID)
			require.NoError(t, os.Rename(path, path+savedSuffix))
			if restoredSuffix != "" {
				require.NoError(t, os.Rename(path+restoredSuffix, path))
			}
		}
		for _, name := range firstMachines {
			testcluster.RequireSuccess(t, "machine", "reset", "--config", c.getPath("first/cluster.toml"), "--name", name, "--data-dir", c.getPath(name))
		}
		c.startMachines(firstMachines...)
	}
	swapNodeDirectories(".saved", "")
	c.requireSuccess("restore", "--input", c.getPath("backup"))
	c.waitForReply("OK", gatewayAddress, "payments", "SET", "card", "1")

	swapNodeDirectories(".discarded", ".saved")
	c.waitForReply(unconfirmedUsersReply, gatewayAddress, "payments", "PING")
	c.copyFile("first/cluster.toml", "operator/cluster.toml")
	c.requireSuccess("adopt")
	c.waitForReply("OK", gatewayAddress, "payments", "SET", "card", "2")
	c.waitForReply("PONG", seeds[0], "payments", "PING")
}

func TestGatewayOfAMachineThatMayHaveLostItsNodesNeedsAMajority(t *testing.T) {
	c, _ := startClusterWithUsers(t)
	client := c.getClient()
	// The nodes of m1 will have no leader, m2 will be unable to ask its nodes, those of m3 will be stopped, and m4 has none.
	stores := map[string]*security.Store{}
	waitForState := func(name string, isUnconfirmed bool) {
		testcluster.WaitUntil(t, func() error {
			if stores[name].ReloadFiles(slog.New(slog.DiscardHandler)); stores[name].GetState().Status.AreUsersUnconfirmed != isUnconfirmed {
				return fmt.Errorf("machine %s: expected AreUsersUnconfirmed %t", name, isUnconfirmed)
			}
			return nil
		})
	}
	var isCertificateLost atomic.Bool
	for _, name := range []string{"m1", "m2", "m3", "m4"} {
		store := securitytest.OpenStore(t, securitytest.CreateDirectory(t, "blue", "m1"), "blue", "m1")
		stores[name] = store
		store.SetUsers(client.GetDocument().Users)
		store.ConfirmUsersUntil(time.Time{})
		waitForState(name, true)
		loadClient := func() (*adminclient.Client, error) {
			if name == "m2" && isCertificateLost.Load() {
				return adminclient.NewMachineClient(client.GetCluster(), "without-certificate").WithDocument(client.GetDocument())
			}
			return client, nil
		}
		go adminclient.UsersLease{LoadClient: loadClient, MachineName: name, Store: store, Duration: 3 * time.Second}.RenewUntilDone(t.Context())
		waitForState(name, false)
	}
	isCertificateLost.Store(true)
	c.stopGroup()
	c.killMachines("m2", "m3")
	waitForState("m1", true)
	waitForState("m3", true)
	waitForState("m4", true)
	waitForState("m2", false)
	c.startMachines("m2")
	for name := range stores {
		waitForState(name, false)
	}
}

func TestMachinesIgnoreTheirUsersFile(t *testing.T) {
	c := startMachines(t, "--tls")
	c.requireSuccess("user", "add", "former", "read-write")
	content, err := os.ReadFile(c.getPath("operator/security/users.toml"))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(c.getPath("first/security/users.toml"), []byte(c.formatLaterUsers(string(content))), 0o600))
	c.requireSuccess("user", "remove", "former")
	c.requireSuccess("init")
	require.NotContains(t, c.requireSuccess("user", "list"), "former")
	addresses := []string{c.getGatewayAddress("m1"), c.getClient().GetCluster().Nodes[0].GetClientAddress()}
	c.killMachines(firstMachines...)
	c.startMachines(firstMachines...)
	for _, address := range addresses {
		c.waitForReply("PONG", address, "admin", "PING")
		require.Contains(t, c.sendCommand(address, "former", "PING"), "WRONGPASS")
	}
}

func TestNodeWithoutItsSupervisorDropsTheUsersOfItsFile(t *testing.T) {
	c, seeds := startClusterWithUsers(t, "former")
	c.requireSuccess("user", "remove", "former")
	id := c.getClient().GetCluster().GetMachineNodes("m3")[0].ID
	c.stopMachines("m3")
	testcluster.StartCommand(t, "node", "--config", c.getPath("first/cluster.toml"), fmt.Sprint("--id=", id), "--data-dir", supervisor.Directory(c.getPath("m3")).GetNodeDirectory(id))
	c.waitForReply(unconfirmedUsersReply, seeds[0], "former", "PING")
}
