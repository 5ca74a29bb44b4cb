// Package configuration tests the configuration group on real processes: plans, settings, users, adoption and recovery.
package configuration

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/bench"
	"github.com/bellhaven-pay/leasekv/internal/check/bench/benchtest"
	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
	"github.com/bellhaven-pay/leasekv/internal/protocol/credentials"
	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
)

// cluster is one leasekv machine for each name, each with its own copy of the first cluster file and of the security files.
type cluster struct {
	t           *testing.T
	directory   string
	supervisors map[string]*supervisor.Process
}

var firstMachines = []string{"m1", "m2", "m3"}

// startMachines starts empty machines. arguments are those of leasekv config.
func startMachines(t *testing.T, arguments ...string) *cluster {
	t.Parallel()
	const shardCount = 3
	c := &cluster{t: t, directory: t.TempDir(), supervisors: map[string]*supervisor.Process{}}
	content := testcluster.RequireSuccess(t, append([]string{
		"config", "--replicas=3", fmt.Sprint("--shards=", shardCount), "--profile=fixed-1s",
		fmt.Sprint("--base-port=", testcluster.ReservePorts(t, 6*shardCount)), "127.0.0.1", "127.0.0.1", "127.0.0.1",
	}, arguments...)...)
	require.NoError(t, os.Mkdir(c.getPath("first"), 0o700))
	require.NoError(t, os.WriteFile(c.getPath("first/cluster.toml"), []byte(content), 0o600))
	if slices.Contains(arguments, "--tls") {
		testcluster.RequireSuccess(t, "certs", "--config", c.getPath("first/cluster.toml"))
	}
	require.NoError(t, os.CopyFS(c.getPath("operator"), os.DirFS(c.getPath("first"))))
	for _, path := range c.listPaths("operator/security/*") {
		require.NoError(t, os.Chmod(path, 0o600))
	}
	c.startMachines(firstMachines...)
	return c
}

func startCluster(t *testing.T, arguments ...string) *cluster {
	c := startMachines(t, arguments...)
	c.requireSuccess("init")
	return c
}

func (c *cluster) getPath(name string) string { return filepath.Join(c.directory, name) }

func (c *cluster) listPaths(pattern string) []string {
	paths, err := filepath.Glob(c.getPath(pattern))
	require.NoError(c.t, err)
	return paths
}

func (c *cluster) startMachines(names ...string) {
	for _, name := range names {
		c.supervisors[name] = testcluster.StartCommand(c.t, "machine", "--config", c.getPath("first/cluster.toml"), "--name", name, "--data-dir", c.getPath(name), "--join", "--enable-faults")
	}
	for _, name := range names {
		require.NoError(c.t, c.supervisors[name].WaitUntilReady(testcluster.NewContext(c.t)))
	}
}

func (c *cluster) killMachines(names ...string) {
	for _, name := range names {
		c.supervisors[name].Kill()
	}
}

// removePath stops the machines, and deletes path in the data directory of each.
func (c *cluster) removePath(path string, names ...string) {
	for _, name := range names {
		_ = c.supervisors[name].Stop() // It may have been killed.
		require.NoError(c.t, os.RemoveAll(filepath.Join(c.getPath(name), path)))
	}
}

func (c *cluster) addFile(arguments []string) []string {
	return append(arguments, "--config", c.getPath("operator/cluster.toml"))
}

func (c *cluster) requireSuccess(arguments ...string) string {
	c.t.Helper()
	return testcluster.RequireSuccess(c.t, c.addFile(arguments)...)
}

func (c *cluster) requireFailure(arguments ...string) string {
	c.t.Helper()
	return testcluster.RequireFailure(c.t, c.addFile(arguments)...)
}

func (c *cluster) waitForOutput(pattern string, arguments ...string) {
	c.t.Helper()
	testcluster.WaitUntil(c.t, func() error {
		if actual, _ := testcluster.RunCommand(c.t, c.addFile(arguments)...); !regexp.MustCompile(pattern).MatchString(actual) {
			return fmt.Errorf("expected a match of %q, actual %s", pattern, actual)
		}
		return nil
	})
}

func (c *cluster) getClient() *adminclient.Client {
	c.t.Helper()
	file, err := topology.LoadCluster(c.getPath("operator/cluster.toml"))
	require.NoError(c.t, err)
	client, err := adminclient.NewClient(file).DiscoverClient(c.t.Context())
	require.NoError(c.t, err)
	return client
}

func (c *cluster) openStore() *adminclient.DocumentStore {
	c.t.Helper()
	store, err := adminclient.NewDocumentStore(c.getClient())
	require.NoError(c.t, err)
	_, err = store.ReadDocument(c.t.Context())
	require.NoError(c.t, err)
	return store
}

func (c *cluster) getGatewayAddress(name string) string {
	address, _ := c.getClient().GetCluster().FindGatewayAddress(name)
	return address
}

func (c *cluster) waitForGroupLeader() topology.Node {
	leader, err := c.openStore().GetClient().GetGroupClient().WaitForLeader(testcluster.NewContext(c.t), 0)
	require.NoError(c.t, err)
	return leader
}

// killGroupNode sends SIGKILL to the process that has just answered for node.
func killGroupNode(ctx context.Context, group *adminclient.Client, node topology.Node) error {
	status, err := group.GetStatus(ctx, node)
	if err != nil {
		return err
	}
	return syscall.Kill(status.ProcessID, syscall.SIGKILL)
}

// stopGroup keeps every node of the configuration group down until its supervisor restarts, or until the call of the result.
func (c *cluster) stopGroup() (startGroup func()) {
	group := c.getClient().GetGroupClient()
	for _, node := range group.GetCluster().Nodes {
		require.NoError(c.t, supervisor.Directory(c.getPath(node.Machine)).HoldNode(node.ID))
		testcluster.WaitUntil(c.t, func() error { return killGroupNode(c.t.Context(), group, node) })
	}
	return func() {
		for _, node := range group.GetCluster().Nodes {
			require.NoError(c.t, supervisor.Directory(c.getPath(node.Machine)).ReleaseNode(node.ID))
		}
	}
}

// sendCommand returns the text of the reply, or of the error. user is empty without TLS.
func (c *cluster) sendCommand(address, user string, arguments ...string) string {
	connection := respconn.Conn{Address: address}
	if files := security.Directory(c.getPath("operator/security")); user != "" {
		connection.Dial = respconn.NewSecureDialer(respconn.DialTCP, credentials.NewFileSource(files.GetAuthorityFile(), user, files.GetSecretFile(user)))
	}
	defer connection.Close()
	reply, err := connection.Execute(testcluster.NewContext(c.t), arguments...)
	if err != nil {
		return err.Error()
	}
	return string(reply.Bytes)
}

func (c *cluster) waitForReply(expected, address, user string, arguments ...string) {
	c.t.Helper()
	testcluster.WaitUntil(c.t, func() error {
		if actual := c.sendCommand(address, user, arguments...); !strings.Contains(actual, expected) {
			return fmt.Errorf("%s %q: expected %q, actual %q", address, arguments, expected, actual)
		}
		return nil
	})
}

// startLoad returns a function that ends the load, and expects right answers and no failed request.
func (c *cluster) startLoad() (finish func()) {
	options := bench.NewDefaultOptions()
	options.Addresses, options.Driver = []string{c.getClient().GetCluster().Nodes[0].GetClientAddress()}, bench.DriverClient
	options.ReadRate, options.WriteRate, options.KeyCount = 300, 100, 500
	return benchtest.StartLoad(c.t.Context(), c.t, options)
}

func listMachines(nodes []topology.Node) (names []string) {
	for _, node := range nodes {
		names = append(names, node.Machine)
	}
	return slices.Sorted(slices.Values(names))
}

// requireMachines requires that the document gives every shard and the group one voter on each of expected, and lists no other node.
func (c *cluster) requireMachines(expected ...string) {
	c.t.Helper()
	client := c.openStore().GetClient()
	document := client.GetDocument()
	require.Equal(c.t, expected, listMachines(document.Group.Nodes))
	require.Len(c.t, document.ListPossibleNodes(), len(expected)*(len(document.Shards)+1))
	for shard := range document.Shards {
		leader, err := client.WaitForLeader(testcluster.NewContext(c.t), shard)
		require.NoError(c.t, err)
		actual, err := client.FetchLayout(c.t.Context(), leader)
		require.NoError(c.t, err)
		require.Equal(c.t, expected, listMachines(actual.Nodes))
		require.Equal(c.t, document.FindLayout(shard).ListVoters(), actual.ListVoters())
		require.Equal(c.t, len(expected), actual.CountVoters())
	}
}

// requireRestartableGroup restarts the machines, and requires that the group runs with one voter on each and stores a change.
func (c *cluster) requireRestartableGroup(machines ...string) {
	c.t.Helper()
	c.killMachines(machines...)
	c.startMachines(machines...)
	group := c.openStore().GetClient().GetGroupClient() // A machine may have been killed before it had stored the last document.
	require.Equal(c.t, machines, listMachines(group.GetCluster().Nodes))
	_, err := group.WaitForNodes(testcluster.NewContext(c.t), group.GetCluster().Nodes)
	require.NoError(c.t, err)
	c.requireSuccess("setting", "set", "memory_limit_mib=77")
}
