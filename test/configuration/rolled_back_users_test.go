package configuration

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// startLogins logs in as user at each of addresses until the call of the result, which returns the addresses that have admitted it.
func (c *cluster) startLogins(user string, addresses []string) (stop func() []string) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var group sync.WaitGroup
	var mutex sync.Mutex
	var admitting []string
	for _, address := range addresses {
		group.Go(func() {
			if clock.PollUntil(ctx, 5*time.Millisecond, 20*time.Millisecond, func() bool { return c.sendCommand(address, user, "PING") == "PONG" }) {
				mutex.Lock()
				defer mutex.Unlock()
				admitting = append(admitting, address)
			}
		})
	}
	stop = func() []string {
		cancel()
		group.Wait()
		return admitting
	}
	c.t.Cleanup(func() { stop() })
	return stop
}

// listPortsThatReadmitAUser rolls back the configuration of m3 past the removal of a user, and leaves its nodes intact, so that
// nothing on it shows the rollback. m3 runs executable with the named defect: first alone, and then with a paused supervisor beside the others.
func listPortsThatReadmitAUser(t *testing.T, executable, defectName string) []string {
	c, _ := startClusterWithUsers(t, "former", "payments")
	client, cache := c.getClient(), supervisor.Directory(c.getPath("m3")).GetDocumentCache()
	nodes, addresses := client.GetCluster().GetMachineNodes("m3"), []string{c.getGatewayAddress("m3")}
	for _, node := range nodes {
		addresses = append(addresses, node.GetClientAddress())
	}
	c.requireSuccess("user", "remove", "former")
	stopLogins := c.startLogins("former", addresses)
	c.stopMachines(firstMachines...)
	c.removePath("configuration", "m3")
	require.NoError(t, cache.SaveDocument(client.GetDocument()))

	command := exec.Command(executable, "machine", "--config", c.getPath("first/cluster.toml"), "--name=m3", "--data-dir", c.getPath("m3"), "--identity-dir=none")
	command.Env = append(command.Environ(), "LEASEKV_DEFECT="+defectName)
	machine, err := supervisor.StartCommand(command)
	require.NoError(t, err)
	defer machine.Kill()
	require.NoError(t, machine.WaitUntilReady(testcluster.NewContext(t)))
	c.waitForFirstReply(addresses[0], "former")
	require.NoError(t, syscall.Kill(machine.GetProcessID(), syscall.SIGSTOP))
	c.startMachines("m1", "m2")
	for _, node := range nodes {
		testcluster.WaitUntil(t, func() error {
			if status, err := client.GetStatus(t.Context(), node); err != nil || status.Replica.Leader == 0 || status.Replica.IsRecovering {
				return fmt.Errorf("expected node %d to have a leader and intact data, error: %w", node.ID, err)
			}
			return nil
		})
	}
	c.waitForFirstReply(addresses[0], "former") // An unconfirmed gateway delays this reply by 2 s, which the logins use.

	require.NoError(t, syscall.Kill(machine.GetProcessID(), syscall.SIGCONT))
	for _, address := range addresses {
		c.waitForReply("PONG", address, "payments", "PING")
		c.waitForReply("WRONGPASS", address, "former", "PING")
	}
	return stopLogins()
}

func TestMachineWithoutEvidenceOfItsRollbackReadmitsNoUser(t *testing.T) {
	require.Empty(t, listPortsThatReadmitAUser(t, testcluster.GetBinary(t), ""))
}

func TestPlantedDefectsReadmitAUser(t *testing.T) {
	t.Parallel()
	executable := filepath.Join(t.TempDir(), "leasekv")
	output, err := exec.Command("go", "build", "-buildvcs=false", "-tags", "defects", "-o", executable, "../../cmd/leasekv").CombinedOutput()
	require.NoError(t, err, "%s", output)
	for _, name := range []string{"users-confirmed-alone", "later-users-ignored"} {
		t.Run(name, func(t *testing.T) { require.NotEmpty(t, listPortsThatReadmitAUser(t, executable, name)) })
	}
}
