// Package testcluster runs real leasekv processes for Go tests.
package testcluster

import (
	"cmp"
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/launcher"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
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
	*launcher.Cluster
	t testing.TB
}

// Start runs leasekv local on free ports and waits until it is ready. The test's cleanup stops
// it, and logs the nodes' output if the test has failed.
func Start(t testing.TB, options Options) *Cluster {
	t.Helper()
	directory, executable := supervisor.Directory(cmp.Or(options.Directory, t.TempDir())), GetBinary(t)
	t.Cleanup(func() { logNodeOutput(t, directory) })
	cluster, err := launcher.LaunchCluster(NewContext(t), launcher.Options{
		Executable: executable, Directory: directory, ShardCount: cmp.Or(options.ShardCount, 1), ReplicaCount: cmp.Or(options.ReplicaCount, 3),
		Profile: cmp.Or(options.Profile, topology.ProfileFixedSecond), UsesTLS: options.UsesTLS, DisableFaults: options.DisableFaults, Arguments: options.Arguments,
	})
	require.NoError(t, err)
	t.Cleanup(func() { _ = cluster.Close() }) // Tests that depend on the exit status call Process.Stop.
	stopOnCleanup(t, cluster.Process, "local")
	return &Cluster{cluster, t}
}

// Reopen runs leasekv local again on the same directory and waits until it is ready. Call Stop or
// Kill of Process first.
func (c *Cluster) Reopen() {
	c.t.Helper()
	require.NoError(c.t, c.StartSupervisor())
	stopOnCleanup(c.t, c.Process, "local")
	require.NoError(c.t, c.WaitUntilReady(NewContext(c.t)))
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

func logNodeOutput(t testing.TB, directory supervisor.Directory) {
	const maxLoggedSize = 4 << 10
	if !t.Failed() {
		return
	}
	paths, _ := filepath.Glob(filepath.Join(filepath.Dir(directory.GetLogFile(0)), "*.log"))
	for _, path := range paths {
		if output, err := os.ReadFile(path); err == nil {
			t.Logf("end of %s:\n%s", filepath.Base(path), output[max(0, len(output)-maxLoggedSize):])
		}
	}
}

// StartCommand starts leasekv with arguments. The test's cleanup stops it.
func StartCommand(t testing.TB, arguments ...string) *supervisor.Process {
	t.Helper()
	command := exec.Command(GetBinary(t), arguments...)
	command.Env = append(command.Environ(), FormatStateVariable(t))
	process, err := supervisor.StartCommand(command)
	require.NoError(t, err)
	stopOnCleanup(t, process, arguments...)
	return process
}

func stopOnCleanup(t testing.TB, process *supervisor.Process, arguments ...string) {
	t.Cleanup(func() {
		_ = process.Stop() // Tests that depend on the exit status call Stop themselves.
		if t.Failed() {
			t.Logf("output of leasekv %q:\n%s", arguments, process.GetOutput())
		}
	})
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
