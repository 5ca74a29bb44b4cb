// Package testcluster runs real leasekv processes for Go tests.
package testcluster

import (
	"cmp"
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/check/injector"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
)

// Timeout bounds each wait. It is long enough for a busy machine.
const Timeout = time.Minute

// Options configures a cluster. The zero value is 1 shard of 3 replicas with the fast profile
// and faults enabled.
type Options struct {
	ShardCount, ReplicaCount int
	Profile                  string
	DisableFaults            bool
	UsesTLS                  bool
	// Arguments are appended to those of leasekv local.
	Arguments []string
	// Directory defaults to a temporary directory.
	Directory string
}

// Cluster is a running leasekv local.
type Cluster struct {
	Topology  *topology.Cluster
	Directory supervisor.Directory
	Admin     *adminclient.Client
	Faults    *injector.Injector
	// Process is the supervisor. Call its Stop or Kill before Reopen.
	Process *supervisor.Process

	t         testing.TB
	arguments []string
}

// Start runs leasekv local on free ports and waits until it is ready. The test's cleanup stops
// it, and logs the nodes' output if the test has failed.
func Start(t testing.TB, options Options) *Cluster {
	t.Helper()
	shardCount, replicaCount := cmp.Or(options.ShardCount, 1), cmp.Or(options.ReplicaCount, 3)
	c := &Cluster{t: t, Directory: supervisor.Directory(cmp.Or(options.Directory, t.TempDir()))}
	c.arguments = append([]string{
		"local", "--data-dir", string(c.Directory), "--profile", cmp.Or(options.Profile, topology.ProfileFast),
		"--shards", strconv.Itoa(shardCount), "--replicas", strconv.Itoa(replicaCount),
		"--base-port", strconv.Itoa(ReservePorts(t, shardCount*replicaCount)),
		"--tls=" + strconv.FormatBool(options.UsesTLS),
		"--enable-faults=" + strconv.FormatBool(!options.DisableFaults),
	}, options.Arguments...)
	t.Cleanup(c.logNodeOutput)
	c.Reopen()
	var err error
	if c.Topology, err = topology.LoadCluster(c.Directory.GetClusterFile()); err != nil {
		t.Fatal(err)
	}
	c.Admin = adminclient.NewClient(c.Topology)
	c.Faults = injector.New(c.Admin, c.Directory)
	return c
}

// Reopen runs leasekv local again on the same directory and waits until it is ready.
func (c *Cluster) Reopen() {
	c.t.Helper()
	c.Process = StartCommand(c.t, c.arguments...)
	if err := c.Process.WaitUntilReady(NewContext(c.t)); err != nil {
		c.t.Fatal(err)
	}
}

// GetAddresses returns the client address of every node.
func (c *Cluster) GetAddresses() []string {
	var addresses []string
	for _, node := range c.Topology.Nodes {
		addresses = append(addresses, node.GetClientAddress())
	}
	return addresses
}

// WaitForLeader returns the node that serves shard.
func (c *Cluster) WaitForLeader(shard int) topology.Node {
	c.t.Helper()
	leader, err := c.Admin.WaitForLeader(NewContext(c.t), shard)
	if err != nil {
		c.t.Fatal(err)
	}
	return leader
}

func (c *Cluster) logNodeOutput() {
	const maxLoggedSize = 4 << 10
	if !c.t.Failed() {
		return
	}
	paths, _ := filepath.Glob(filepath.Join(filepath.Dir(c.Directory.GetLogFile(0)), "*.log"))
	for _, path := range paths {
		if output, err := os.ReadFile(path); err == nil {
			c.t.Logf("end of %s:\n%s", filepath.Base(path), output[max(0, len(output)-maxLoggedSize):])
		}
	}
}

// StartCommand starts leasekv with arguments. The test's cleanup stops it.
func StartCommand(t testing.TB, arguments ...string) *supervisor.Process {
	t.Helper()
	process, err := supervisor.StartCommand(exec.Command(GetBinary(t), arguments...))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = process.Stop() // Tests that depend on the exit status call Stop themselves.
		if t.Failed() {
			t.Logf("output of leasekv %q:\n%s", arguments, process.GetOutput())
		}
	})
	return process
}

// RunCommand runs leasekv with arguments and returns its standard output and standard error.
func RunCommand(t testing.TB, arguments ...string) (output string, err error) {
	t.Helper()
	process := StartCommand(t, arguments...)
	err = process.WaitForExit(NewContext(t))
	return process.GetOutput(), err
}

// ReservePorts returns a base port for nodeCount nodes, reserved until the test ends.
func ReservePorts(t testing.TB, nodeCount int) (basePort int) {
	t.Helper()
	ports, err := supervisor.ReservePorts(topology.PortsPerNode * nodeCount)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(ports.Release)
	return ports.BasePort
}

// NewContext returns a context that ends after Timeout or with the test.
func NewContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	t.Cleanup(cancel)
	return ctx
}
