// Package launcher runs leasekv local as a child process, on free loopback ports.
package launcher

import (
	"cmp"
	"context"
	"errors"
	"os"
	"os/exec"
	"strconv"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/check/injector"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
)

const readyTimeout = 2 * time.Minute

// Options configures a cluster.
type Options struct {
	// Executable is the path of the leasekv binary.
	Executable string
	// Directory holds the cluster's data and logs. The caller removes it.
	Directory                supervisor.Directory
	ShardCount, ReplicaCount int
	// BasePort 0 reserves free ports.
	BasePort int
	// Profile names the timing. Empty selects the default.
	Profile       string
	UsesTLS       bool
	DisableFaults bool
	// Arguments are appended to those of leasekv local.
	Arguments []string
	// Environment holds NAME=VALUE pairs for the supervisor and the nodes.
	Environment []string
	// SeparatesCPUs keeps this whole process off the nodes' CPUs until Close, so that a load that it
	// generates measures the cluster and not the scheduler. It suits a process with one cluster at a time.
	SeparatesCPUs bool
	// ClientCPUCount is the number of CPUs that SeparatesCPUs keeps. With 0, the supervisor chooses.
	ClientCPUCount int
}

// Cluster is a leasekv local and the clients that control it.
type Cluster struct {
	// Options apply to the next StartSupervisor.
	Options
	// Topology is the cluster as it was launched. Admin follows SetMembers.
	Topology *topology.Cluster
	Admin    *adminclient.Client
	Faults   *injector.Injector
	// Process is the supervisor.
	Process *supervisor.Process

	ports     *supervisor.PortRange // nil with Options.BasePort
	partition *cpuPartition         // nil without SeparatesCPUs
}

// LaunchCluster returns once every shard holds a lease. The caller must close the Cluster.
func LaunchCluster(ctx context.Context, options Options) (c *Cluster, err error) {
	c = &Cluster{Options: options}
	if options.SeparatesCPUs {
		if c.partition, err = newCPUPartition(options.ClientCPUCount); err != nil {
			return nil, err
		}
	}
	if c.BasePort == 0 {
		if c.ports, err = supervisor.ReservePorts(topology.PortsPerNode * options.ShardCount * options.ReplicaCount); err != nil {
			return nil, err
		}
		c.BasePort = c.ports.BasePort
	}
	if err = c.StartSupervisor(); err == nil {
		err = c.WaitUntilReady(ctx)
	}
	if err == nil {
		c.Topology, err = topology.LoadCluster(c.Directory.GetClusterFile())
	}
	if err != nil {
		_ = c.Close() // It would repeat the supervisor's exit status, which err has.
		return nil, err
	}
	c.setAdminClient(adminclient.NewClient(c.Topology))
	return c, nil
}

// SetMembers makes Admin and Faults follow a change of members.
func (c *Cluster) SetMembers(cluster *topology.Cluster) {
	c.setAdminClient(c.Admin.WithCluster(cluster))
}

func (c *Cluster) setAdminClient(client *adminclient.Client) {
	c.Admin, c.Faults = client, injector.New(client, c.Directory)
}

// StartSupervisor replaces Process, which must have exited, by one on the same directory and ports.
func (c *Cluster) StartSupervisor() error {
	command := exec.Command(c.Executable, "local", "--data-dir", string(c.Directory), "--base-port", strconv.Itoa(c.BasePort),
		"--shards", strconv.Itoa(c.ShardCount), "--replicas", strconv.Itoa(c.ReplicaCount), "--profile", cmp.Or(c.Profile, topology.ProfileDefault),
		"--tls="+strconv.FormatBool(c.UsesTLS), "--enable-faults="+strconv.FormatBool(!c.DisableFaults))
	command.Args = append(command.Args, c.Arguments...)
	command.Env = append(os.Environ(), c.Environment...)
	if c.partition != nil {
		if err := c.partition.enterSupervisorCPUs(); err != nil {
			return err
		}
	}
	process, err := supervisor.StartCommand(command)
	if err == nil {
		c.Process = process
	}
	return err
}

// WaitUntilReady waits until every shard has held a lease since StartSupervisor.
func (c *Cluster) WaitUntilReady(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	if err := c.Process.WaitUntilReady(ctx); err != nil || c.partition == nil {
		return err
	}
	return c.partition.leaveSupervisorCPUs(c.Process.GetProcessID())
}

// GetAddresses returns the client address of every node of Topology.
func (c *Cluster) GetAddresses() []string {
	var addresses []string
	for _, node := range c.Topology.Nodes {
		addresses = append(addresses, node.GetClientAddress())
	}
	return addresses
}

// Close stops the supervisor and its nodes, and releases the ports.
func (c *Cluster) Close() (err error) {
	if c.ports != nil {
		defer c.ports.Release()
	}
	if c.Process != nil {
		err = c.Process.Stop()
	}
	if c.partition != nil {
		err = errors.Join(err, c.partition.restoreAffinity())
	}
	return err
}
