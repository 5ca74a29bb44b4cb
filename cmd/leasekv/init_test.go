package main_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
)

// deployment is 2 shards on the machines a, b and c, operated as on separate hosts.
type deployment struct {
	t                      *testing.T
	directory, clusterFile string
	client                 *adminclient.Client
}

func newDeployment(t *testing.T) *deployment {
	d := &deployment{t: t, directory: t.TempDir()}
	d.clusterFile = filepath.Join(d.directory, "cluster.toml")
	content := testcluster.RequireSuccess(t, "config", "--shards", "2", "--replicas", "3", "--profile", "fixed-1s",
		"--base-port", strconv.Itoa(testcluster.ReservePorts(t, 6)), "a=127.0.0.1", "b=localhost", "c=127.0.0.1")
	require.NoError(t, os.WriteFile(d.clusterFile, []byte(content), 0o600))
	cluster, err := topology.LoadCluster(d.clusterFile)
	require.NoError(t, err)
	d.client = adminclient.NewClient(cluster)
	return d
}

func (d *deployment) startMachine(name string, flags ...string) *supervisor.Process {
	arguments := []string{"machine", "--config", d.clusterFile, "--name", name, "--data-dir", filepath.Join(d.directory, name)}
	process := testcluster.StartCommand(d.t, append(arguments, flags...)...)
	require.NoError(d.t, process.WaitUntilReady(testcluster.NewContext(d.t)))
	return process
}

func TestInitNeedsEveryMemberAndCanBeRerun(t *testing.T) {
	d := newDeployment(t)
	d.startMachine("a")
	d.startMachine("b")
	testcluster.RequireSubstrings(t, testcluster.RequireFailure(t, "init", "--config", d.clusterFile, "--timeout", "1s"), "needs every node", "node 3 (shard 0, machine c)")
	testcluster.RequireSubstrings(t, testcluster.RequireFailure(t, "status", "--config", d.clusterFile), "node 1 is empty", "node 3 is unreachable")

	d.startMachine("c")
	testcluster.RequireSubstrings(t, testcluster.RequireSuccess(t, "init", "--config", d.clusterFile), "initialized 2 shards")
	writeKey(t, d.client, 1, "value")
	testcluster.RequireSubstrings(t, testcluster.RequireSuccess(t, "init", "--config", d.clusterFile), "2 were already initialized")
	requireKey(t, d.client, 1, "value")
}

func TestInitResumesAfterPartialActivation(t *testing.T) {
	d := newDeployment(t)
	machine := d.startMachine("a")
	d.startMachine("b")
	d.startMachine("c")
	statuses, err := d.client.WaitForNodes(testcluster.NewContext(t), d.client.GetCluster().Nodes)
	require.NoError(t, err)
	require.NoError(t, d.client.PrepareShards(t.Context(), statuses))
	clear(statuses[1:]) // Only node 1 is activated.
	_, err = d.client.ActivateShards(t.Context(), statuses)
	require.NoError(t, err)
	machine.Kill()
	d.startMachine("a")

	testcluster.RequireSubstrings(t, testcluster.RequireSuccess(t, "init", "--config", d.clusterFile), "initialized 2 shards")
	writeKey(t, d.client, 1, "value")
}

func TestInitRefusesShardWithNonEmptyMember(t *testing.T) {
	d := newDeployment(t)
	machines := map[string]*supervisor.Process{"a": d.startMachine("a"), "b": d.startMachine("b"), "c": d.startMachine("c")}
	testcluster.RequireSuccess(t, "init", "--config", d.clusterFile)
	writeKey(t, d.client, 1, "value")
	for _, machine := range machines {
		require.NoError(t, machine.Stop())
	}
	require.NoError(t, errors.Join(os.RemoveAll(filepath.Join(d.directory, "b")), os.RemoveAll(filepath.Join(d.directory, "c"))))
	for name := range machines {
		d.startMachine(name)
	}
	testcluster.RequireSubstrings(t, testcluster.RequireFailure(t, "init", "--config", d.clusterFile), "shard 0: init needs every member to be empty, but node 1 is not")
	testcluster.RequireSubstrings(t, testcluster.RequireFailure(t, "status", "--config", d.clusterFile), "too many nodes are empty or recovering")
}

func TestNodeRecoverFlagForcesRecovery(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	writeKey(t, cluster.Admin, 1, "value")
	require.NoError(t, cluster.Process.Stop())
	testcluster.StartCommand(t, "node", "--config", cluster.Directory.GetClusterFile(), "--id", "1",
		"--data-dir", cluster.Directory.GetNodeDirectory(1), "--recover=first")
	if actual := getStatus(t, cluster.Admin, cluster.Topology.Nodes[0]).Replica; !actual.IsRecovering {
		t.Errorf("expected a recovering node, actual %+v", actual)
	}
}

func TestMachineRecoverFlagAppliesToTheFirstStartOfEachNode(t *testing.T) {
	d := newDeployment(t)
	processes := []*supervisor.Process{d.startMachine("a"), d.startMachine("b"), d.startMachine("c")}
	testcluster.RequireSuccess(t, "init", "--config", d.clusterFile)
	for _, process := range processes {
		require.NoError(t, process.Stop())
	}
	d.startMachine("a", "--recover=first")
	nodes := d.client.GetCluster().GetMachineNodes("a")
	for _, node := range nodes {
		testcluster.RequireSubstrings(t, getStatus(t, d.client, node).Replica.RecoveryCause, "--recover")
	}
	d.startMachine("b")
	d.startMachine("c")
	waitUntilHealthy(t, d.client)

	first := getStatus(t, d.client, nodes[0])
	require.NoError(t, syscall.Kill(first.ProcessID, syscall.SIGKILL))
	testcluster.WaitUntil(t, func() error {
		if getStatus(t, d.client, nodes[0]).ProcessID == first.ProcessID {
			return errors.New("the node has not restarted")
		}
		return nil
	})
	if expected, actual := first.Replica.DirectoryID, getStatus(t, d.client, nodes[0]).Replica.DirectoryID; actual != expected {
		t.Errorf("expected directory ID %v, which only a recovery changes, actual %v", expected, actual)
	}
}

func TestInvalidArgumentsNameTheCause(t *testing.T) {
	d := newDeployment(t)
	foreign := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(foreign, "notes.txt"), nil, 0o600))
	location := fmt.Sprintf("--config=%s", d.clusterFile)
	for expected, arguments := range map[string][]string{
		"allow_insecure":           {"config", "--replicas", "1", "db1.example.com"},
		"at least one machine":     {"config"},
		"see leasekv local --help": {"local"},
		"machine count 1":          {"config", "localhost"},
		`--shards "0"`:             {"local", "--data-dir", t.TempDir(), "--shards", "0"},
		`contains "notes.txt"`:     {"local", "--data-dir", foreign},
		"is foreign":               {"machine", location, "--name", "a", "--data-dir", foreign},
		"notes.txt":                {"node", location, "--id", "1", "--data-dir", foreign},
		"the machines are a, b":    {"machine", location, "--name", "z", "--data-dir", t.TempDir()},
		"no node with id 7":        {"node", location, "--id", "7", "--data-dir", t.TempDir()},
		"--config FILE":            {"status"},
		"shard 2 must be between":  {"transfer", location, "--shard", "2"},
		"no node of shard 1":       {"transfer", location, "--shard", "1", "--to-node", "1"},
		"select nodes":             {"fault", "kill", location},
		`unknown command "halt"`:   {"fault", "halt"},
	} {
		testcluster.RequireSubstrings(t, testcluster.RequireFailure(t, arguments...), expected)
	}
	if actual, _ := os.ReadDir(foreign); len(actual) != 1 {
		t.Errorf("expected an unmodified foreign directory, actual %v", actual)
	}
}

func TestNodeOfSeveralHostsRefusesTmpfs(t *testing.T) {
	dataDirectory, err := os.MkdirTemp("/dev/shm", "leasekv-test-")
	if err != nil {
		t.Skipf("needs the tmpfs /dev/shm: %v", err)
	}
	t.Cleanup(func() { os.RemoveAll(dataDirectory) })
	clusterFile := filepath.Join(t.TempDir(), "cluster.toml")
	content := testcluster.RequireSuccess(t, "config", "--shards", "1", "--replicas", "1", "--base-port", strconv.Itoa(testcluster.ReservePorts(t, 1)),
		"--allow-insecure", "--listen-host", "127.0.0.1", "db1.invalid")
	require.NoError(t, os.WriteFile(clusterFile, []byte(content), 0o600))
	// Before Linux 6.6, tmpfs refuses O_DIRECT first. Both errors name the directory.
	testcluster.RequireSubstrings(t, testcluster.RequireFailure(t, "node", "--config", clusterFile, "--id", "1", "--data-dir", dataDirectory), dataDirectory)
}
