package maintenance

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// startIncrements counts through the named machine's gateway, on one lasting connection and on a new one for
// each request. Neither retries. The returned function expects that every reply was the next number.
func startIncrements(t *testing.T, cluster *topology.Cluster, name string) (finish func()) {
	address, _ := cluster.FindGatewayAddress(name)
	ctx, cancel := context.WithCancel(t.Context())
	var group errgroup.Group
	for _, key := range []string{"lasting", "new"} {
		group.Go(func() error {
			connection := respconn.Conn{Address: address}
			defer connection.Close()
			for expected := int64(1); clock.SleepUntilDone(ctx, 2*time.Millisecond) || expected < 10; expected++ {
				if reply, err := connection.Execute(t.Context(), "INCR", key); err != nil || reply.Integer != expected {
					return fmt.Errorf("%s connection: expected %d, actual %d, %q and %w", key, expected, reply.Integer, reply.Bytes, err)
				}
				if key == "new" {
					connection.Close()
				}
			}
			return nil
		})
	}
	return func() {
		cancel()
		require.NoError(t, group.Wait())
	}
}

// waitForGateway returns the ID of the gateway's process, once that is not previousID and the load balancer's check passes.
func waitForGateway(t *testing.T, cluster *topology.Cluster, name string, previousID int) (processID int) {
	t.Helper()
	processID = waitForNewProcess(t, cluster, name, previousID)
	waitForGatewayCheck(t, cluster, name, http.StatusOK)
	return processID
}

func waitForNewProcess(t *testing.T, cluster *topology.Cluster, name string, previousID int) (processID int) {
	t.Helper()
	waitUntil(t, func(ctx context.Context) error {
		status, err := adminclient.NewClient(cluster).GetGatewayStatus(ctx, name)
		if status == nil || status.Report == nil || status.Report.ProcessID == previousID {
			return fmt.Errorf("expected a new gateway, actual %+v and %w", status, err)
		}
		processID = status.Report.ProcessID
		return nil
	})
	return processID
}

func waitForGatewayCheck(t *testing.T, cluster *topology.Cluster, name string, expected int) {
	t.Helper()
	port, _ := cluster.FindMonitorPort(name)
	waitUntil(t, func(context.Context) error {
		response, err := http.Get(fmt.Sprintf("http://127.0.0.1:%d%s", port, adminapi.GatewayCheckPath))
		if err != nil {
			return err
		}
		if response.Body.Close(); response.StatusCode != expected {
			return fmt.Errorf("expected status %d, actual %d", expected, response.StatusCode)
		}
		return nil
	})
}

func TestGatewayServesThroughRestartsAndAReload(t *testing.T) {
	clusterFile, machines := startMachines(t, 1, false)
	cluster := loadCluster(t, clusterFile)
	processID := waitForGateway(t, cluster, "m2", 0)
	finishIncrements := startIncrements(t, cluster, "m2")

	testcluster.RequireSuccess(t, "restart", "--config", clusterFile, "m2")
	require.Equal(t, processID, waitForGateway(t, cluster, "m2", 0), "a replacement without a cause would close TLS connections")

	testcluster.RequireSuccess(t, "setting", "set", "--config", clusterFile, fmt.Sprint("timing.election_timeout=", cluster.Timing.ElectionTimeout+time.Second))
	processID = waitForGateway(t, cluster, "m2", processID)

	require.NoError(t, syscall.Kill(machines["m2"].GetProcessID(), syscall.SIGUSR2))
	lastID := waitForGateway(t, cluster, "m2", processID)
	require.Eventually(t, func() bool { return syscall.Kill(processID, 0) != nil }, testcluster.Timeout, 10*time.Millisecond)
	finishIncrements()

	require.NoError(t, machines["m2"].Stop())
	require.ErrorIs(t, syscall.Kill(lastID, 0), syscall.ESRCH)
}

func TestSettingTurnsGatewaysOffAndOn(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	for _, step := range []struct{ port, expected int }{{0, http.StatusServiceUnavailable}, {cluster.Topology.GatewayPort, http.StatusOK}} {
		testcluster.RequireSuccess(t, "setting", "set", "--data-dir", string(cluster.Directory), fmt.Sprint("gateway_port=", step.port))
		waitForGatewayCheck(t, cluster.Topology, "m2", step.expected)
	}
	startIncrements(t, cluster.Topology, "m2")()
}

func TestFaultsOfAMachineIncludeItsGateway(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	location := "--data-dir=" + string(cluster.Directory)
	address, _ := cluster.Topology.FindGatewayAddress("m2")
	sendPing := func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, 200*time.Millisecond)
		defer cancel()
		connection := respconn.Conn{Address: address}
		defer connection.Close()
		_, err := connection.Execute(ctx, "PING")
		return err
	}
	for _, fault := range []string{"kill --hold", "pause", "isolate --clients"} {
		testcluster.RequireSuccess(t, append([]string{"fault", location, "--machine=m2"}, strings.Fields(fault)...)...)
		require.Error(t, sendPing(t.Context()), fault)
		waitForGatewayCheck(t, cluster.Topology, "m2", http.StatusServiceUnavailable)
		testcluster.RequireSuccess(t, "fault", "heal", location)
		waitUntil(t, sendPing)
		waitForGatewayCheck(t, cluster.Topology, "m2", http.StatusOK)
	}
	testcluster.RequireSuccess(t, "drain", location, "m2")
	waitForGatewayCheck(t, cluster.Topology, "m2", http.StatusServiceUnavailable)
}

func TestJoinedMachineRunsAGateway(t *testing.T) {
	firstFile, _ := startMachines(t, 1, false)
	operatorFile := filepath.Join(filepath.Dir(firstFile), "operator.toml")
	require.NoError(t, os.WriteFile(operatorFile, loadCluster(t, firstFile).Format(), 0o600))
	startMachine(t, firstFile, "m4", "--join")
	testcluster.RequireSuccess(t, "member", "move", "--config", operatorFile, fmt.Sprint("--base-port=", testcluster.ReservePorts(t, 1)), "--from=m3", "m4=127.0.0.1")
	cluster := loadCluster(t, operatorFile)
	waitForGateway(t, cluster, "m4", 0)
	startIncrements(t, cluster, "m4")()
}

func TestTLSConnectionOutlastsEveryReplacementOfItsGateway(t *testing.T) {
	t.Parallel()
	clusterFile, machines := startMachines(t, 1, true)
	cluster := loadCluster(t, clusterFile)
	address, _ := cluster.FindGatewayAddress("m2")
	processIDs := []int{waitForNewProcess(t, cluster, "m2", 0)}
	connection := respconn.Conn{Address: address, Dial: respconn.NewSecureDialer(respconn.DialTCP, adminclient.GetCredentialSource(cluster))}
	defer connection.Close()
	requireConnection := func(arguments ...string) {
		reply, err := connection.Execute(testcluster.NewContext(t), arguments...)
		require.NoError(t, err)
		require.Contains(t, []string{"OK", "first"}, string(reply.Bytes))
	}
	requireConnection("CLIENT", "SETNAME", "first")

	testcluster.RequireSuccess(t, "setting", "set", "--config", clusterFile, fmt.Sprint("timing.election_timeout=", cluster.Timing.ElectionTimeout+time.Second))
	processIDs = append(processIDs, waitForNewProcess(t, cluster, "m2", processIDs[0]))
	time.Sleep(12 * adminapi.GatewayHeartbeatInterval) // The supervisor kills a process that is silent for 10.
	requireConnection("CLIENT", "GETNAME")
	for range 3 {
		require.NoError(t, syscall.Kill(machines["m2"].GetProcessID(), syscall.SIGUSR2))
		processIDs = append(processIDs, waitForNewProcess(t, cluster, "m2", processIDs[len(processIDs)-1]))
		requireConnection("CLIENT", "GETNAME")
	}

	require.NoError(t, machines["m2"].Stop())
	for _, processID := range processIDs {
		require.ErrorIs(t, syscall.Kill(processID, 0), syscall.ESRCH)
	}
}

func TestReloadStopsAGatewayThatNoneReplaces(t *testing.T) {
	t.Parallel()
	clusterFile, machines := startEmptyMachines(t, 1, false) // After init, the file has no effect.
	cluster := loadCluster(t, clusterFile)
	for _, port := range []int{testcluster.ReservePorts(t, 3), 0} {
		processID := waitForNewProcess(t, cluster, "m1", 0)
		cluster.GatewayPort = port
		require.NoError(t, os.WriteFile(clusterFile, cluster.Format(), 0o600))
		require.NoError(t, syscall.Kill(machines["m1"].GetProcessID(), syscall.SIGUSR2))
		require.Eventually(t, func() bool { return syscall.Kill(processID, 0) != nil }, testcluster.Timeout, 10*time.Millisecond)
	}
}
