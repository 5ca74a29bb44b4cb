// Package maintenance tests drain, restart and member as an operator runs them: on real processes,
// through the command line, and under a checked load.
package maintenance

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/bench"
	"github.com/bellhaven-pay/leasekv/internal/check/bench/benchtest"
	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
)

func expectRefusal(t *testing.T, expected string, arguments ...string) {
	t.Helper()
	if actual, err := testcluster.RunCommand(t, arguments...); err == nil || !strings.Contains(actual, expected) {
		t.Fatalf("leasekv %q: expected a failure with %q, actual error %v and output:\n%s", arguments, expected, err, actual)
	}
}

func waitUntil(t *testing.T, attempt func(ctx context.Context) error) {
	t.Helper()
	ctx := testcluster.NewContext(t)
	testcluster.WaitUntil(t, func() error { return attempt(ctx) })
}

// startLoad sends SET through the Go client, which cannot retry one whose outcome is unknown.
// The returned function ends the load, and expects right answers and no failed request.
func startLoad(t *testing.T, cluster *topology.Cluster) (finish func()) {
	t.Helper()
	options := bench.NewDefaultOptions()
	options.Addresses, options.Driver = []string{cluster.Nodes[0].GetClientAddress()}, bench.DriverClient
	options.ReadRate, options.WriteRate, options.KeyCount, options.ValueSize = 1000, 500, 2000, 32
	return benchtest.StartLoad(t.Context(), t, options)
}

// countLeaders formats the number of serving leaders of each machine.
func countLeaders(ctx context.Context, client *adminclient.Client) string {
	counts := map[string]int{}
	for _, shard := range client.GetClusterStatus(ctx).Shards {
		if shard.IsServing {
			counts[shard.FindLeaderMember().Machine]++
		}
	}
	return fmt.Sprint(counts)
}

func expectLeaders(t *testing.T, client *adminclient.Client, expected string) {
	t.Helper()
	if actual := countLeaders(t.Context(), client); actual != expected {
		t.Fatalf("expected the leader counts %s, actual %s", expected, actual)
	}
}

func waitForLeaders(t *testing.T, client *adminclient.Client, expected string) {
	t.Helper()
	waitUntil(t, func(ctx context.Context) error {
		if actual := countLeaders(ctx, client); actual != expected {
			return fmt.Errorf("expected the leader counts %s, actual %s", expected, actual)
		}
		return nil
	})
}

func sendCommand(ctx context.Context, node topology.Node, arguments ...string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	connection := respconn.Conn{Address: node.GetClientAddress()}
	defer connection.Close()
	reply, err := connection.Execute(ctx, arguments...)
	return string(reply.Bytes), err
}

func startMachine(t *testing.T, clusterFile, name string, extraArguments ...string) *supervisor.Process {
	t.Helper()
	directory := filepath.Join(filepath.Dir(clusterFile), name)
	process := testcluster.StartCommand(t, append([]string{"machine", "--config", clusterFile, "--name", name, "--data-dir", directory}, extraArguments...)...)
	require.NoError(t, process.WaitUntilReady(testcluster.NewContext(t)))
	return process
}

// startMachines runs and initializes a cluster on three machines, with the default timing.
func startMachines(t *testing.T, shardCount int, usesTLS bool) (clusterFile string, machines map[string]*supervisor.Process) {
	t.Helper()
	clusterFile, machines = startEmptyMachines(t, shardCount, usesTLS)
	testcluster.RequireSuccess(t, "init", "--config", clusterFile)
	return clusterFile, machines
}

func startEmptyMachines(t *testing.T, shardCount int, usesTLS bool) (clusterFile string, machines map[string]*supervisor.Process) {
	t.Helper()
	clusterFile, machines = filepath.Join(t.TempDir(), "first.toml"), map[string]*supervisor.Process{}
	content := testcluster.RequireSuccess(t, "config", "--replicas=3", fmt.Sprint("--shards=", shardCount), fmt.Sprint("--tls=", usesTLS),
		fmt.Sprint("--base-port=", testcluster.ReservePorts(t, 3*shardCount+2)), "127.0.0.1", "127.0.0.1", "127.0.0.1")
	require.NoError(t, os.WriteFile(clusterFile, []byte(content), 0o600))
	if usesTLS {
		testcluster.RequireSuccess(t, "certs", "--config", clusterFile)
	}
	for _, name := range loadCluster(t, clusterFile).GetMachineNames() {
		machines[name] = startMachine(t, clusterFile, name)
	}
	return clusterFile, machines
}

func loadCluster(t *testing.T, clusterFile string) *topology.Cluster {
	t.Helper()
	cluster, err := topology.LoadCluster(clusterFile)
	require.NoError(t, err)
	return cluster
}
