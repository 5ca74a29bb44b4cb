package formats

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/ledger"
	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
	"github.com/bellhaven-pay/leasekv/internal/protocol/credentials"
	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
)

// The logs and the configuration document store the nodes' addresses, so a fixture has fixed ports on a loopback address of its own.
const host, basePort = "127.0.4.1", 25800

// hashTags has a slot that stays in shard 0, and one that moves to shard 1.
var hashTags = []string{"{b}", "{a}"}

// cluster is one secured machine, with all its files in directory.
type cluster struct {
	t         *testing.T
	directory string
	// connections has one element for each user that has sent a command.
	connections map[string]*respconn.Conn
}

// exchange is a command, in which @ stands for each of hashTags, with its reply.
type exchange struct {
	command  string
	expected ledger.Reply
}

// newCluster waits until no other process uses the fixed ports.
func newCluster(t *testing.T) *cluster {
	testcluster.WaitUntil(t, func() error {
		lock, err := net.Listen("tcp", fmt.Sprint(host, ":", basePort-1))
		if err == nil {
			t.Cleanup(func() { _ = lock.Close() })
		}
		return err
	})
	return &cluster{t, t.TempDir(), map[string]*respconn.Conn{}}
}

func runTar(t *testing.T, arguments ...string) {
	output, err := exec.Command("tar", arguments...).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func (c *cluster) getPath(name string) string { return filepath.Join(c.directory, name) }

func (c *cluster) writeClusterFile() {
	file, err := topology.ParseCluster([]byte(testcluster.RequireSuccess(c.t,
		"config", "--tls", "--shards=1", "--replicas=1", "--profile=fixed-1s", fmt.Sprint("--base-port=", basePort), "m1="+host)))
	require.NoError(c.t, err)
	file.ID = "fixture"
	require.NoError(c.t, os.WriteFile(c.getPath("cluster.toml"), file.Format(), 0o600))
}

func (c *cluster) requireSuccess(arguments ...string) string {
	c.t.Helper()
	return testcluster.RequireSuccess(c.t, append(arguments, "--config", c.getPath("cluster.toml"))...)
}

func (c *cluster) startMachine() *supervisor.Process {
	machine := testcluster.StartCommand(c.t, "machine", "--config", c.getPath("cluster.toml"), "--name=m1", "--data-dir", c.getPath("data"), "--identity-dir", c.getPath("identity"))
	require.NoError(c.t, machine.WaitUntilReady(testcluster.NewContext(c.t)))
	return machine
}

// sendCommand uses the gateway.
func (c *cluster) sendCommand(user string, arguments ...string) ledger.Reply {
	c.t.Helper()
	if c.connections[user] == nil {
		file, err := topology.LoadCluster(c.getPath("cluster.toml"))
		require.NoError(c.t, err)
		files := security.Directory(c.getPath("security"))
		connection := &respconn.Conn{
			Address: fmt.Sprint(host, ":", file.GatewayPort),
			Dial:    respconn.NewSecureDialer(respconn.DialTCP, credentials.NewFileSource(files.GetAuthorityFile(), user, files.GetSecretFile(user))),
		}
		c.connections[user] = connection
		c.t.Cleanup(func() { connection.Close() })
	}
	reply, err := c.connections[user].Execute(testcluster.NewContext(c.t), arguments...)
	require.NoError(c.t, err, "%q", arguments)
	return ledger.ConvertReply(reply)
}

func (c *cluster) requireReplies(user string, exchanges ...exchange) {
	c.t.Helper()
	for _, tag := range hashTags {
		for _, sent := range exchanges {
			actual := c.sendCommand(user, strings.Fields(strings.ReplaceAll(sent.command, "@", tag))...)
			require.Equal(c.t, strings.ReplaceAll(string(sent.expected), "@", tag), string(actual), "%s with the hash tag %s", sent.command, tag)
		}
	}
}
