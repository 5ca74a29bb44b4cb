package chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/check/history"
	"github.com/bellhaven-pay/leasekv/internal/check/injector"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/node/fault"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
	"github.com/bellhaven-pay/leasekv/internal/sys/affinity"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

const readyTimeout = 2 * time.Minute

// disabledRebalanceDelay outlasts every run, so that no handover disturbs a scenario that counts elections.
const disabledRebalanceDelay = 24 * time.Hour

// localCluster is a leasekv local that runs as a child process.
type localCluster struct {
	options        *Options
	rootDirectory  string // holds directory, and the copies that scenarios make
	directory      supervisor.Directory
	ports          *supervisor.PortRange
	newNodePorts   *supervisor.PortRange // nil until a scenario adds nodes
	process        *supervisor.Process
	topology       *topology.Cluster
	admin          *adminclient.Client
	injector       *injector.Injector
	rebalanceDelay time.Duration
	// clockOrigin pairs the raw clock of the serving intervals with Go's monotonic clock.
	clockOrigin clock.Instant
	timeOrigin  time.Time
	// allowedCPUs are those that this process had before it left the nodes' CPUs.
	allowedCPUs unix.CPUSet
}

func startLocalCluster(ctx context.Context, options *Options, rebalanceDelay time.Duration) (*localCluster, error) {
	c := &localCluster{options: options, rebalanceDelay: cmp.Or(rebalanceDelay, disabledRebalanceDelay), clockOrigin: clock.System{}.Now().Raw, timeOrigin: time.Now()}
	var err error
	if c.allowedCPUs, err = affinity.GetAllowed(); err != nil {
		return nil, err
	}
	if c.ports, err = supervisor.ReservePorts(topology.PortsPerNode * options.ShardCount * options.ReplicaCount); err != nil {
		return nil, err
	}
	if c.rootDirectory, err = os.MkdirTemp(options.DataDirectory, "leasekv-chaos-"); err != nil {
		c.ports.Release()
		return nil, err
	}
	c.directory = supervisor.Directory(filepath.Join(c.rootDirectory, "cluster"))
	if err = c.initializeCluster(ctx); err == nil {
		c.topology, err = topology.LoadCluster(c.directory.GetClusterFile())
	}
	if err != nil {
		return nil, errors.Join(err, c.close())
	}
	c.admin = adminclient.NewClient(c.topology)
	c.injector = injector.New(c.admin, c.directory)
	return c, nil
}

// initializeCluster applies Options.Environment only afterwards, because a planted defect can prevent initialization.
func (c *localCluster) initializeCluster(ctx context.Context) error {
	if err := c.startSupervisor(nil); err != nil {
		return err
	}
	if err := c.waitUntilReady(ctx); err != nil || len(c.options.Environment) == 0 {
		return err
	}
	if err := errors.Join(c.process.Stop(), c.startSupervisor(c.options.Environment)); err != nil {
		return err
	}
	return c.waitUntilReady(ctx)
}

// setCluster follows a change of members.
func (c *localCluster) setCluster(cluster *topology.Cluster) {
	c.admin = c.admin.WithCluster(cluster)
	c.injector = injector.New(c.admin, c.directory)
}

func (c *localCluster) startSupervisor(environment []string) (err error) {
	options := c.options
	command := exec.Command(options.Executable, "local", "--enable-faults", "--tls="+strconv.FormatBool(options.UsesTLS), "--data-dir", string(c.directory),
		"--shards", strconv.Itoa(options.ShardCount), "--replicas", strconv.Itoa(options.ReplicaCount), "--base-port", strconv.Itoa(c.ports.BasePort),
		"--profile", cmp.Or(options.Profile, topology.ProfileDefault), "--read-mode", cmp.Or(options.ReadMode, topology.ReadModeLease),
		"--rebalance-delay", c.rebalanceDelay.String(), "--request-id-retention", cmp.Or(options.RequestIDRetention, topology.DefaultRequestIDRetention).String())
	command.Env = append(os.Environ(), environment...)
	if err := affinity.ConfineProcess(&c.allowedCPUs); err != nil { // the supervisor inherits them
		return err
	}
	c.process, err = supervisor.StartCommand(command)
	return err
}

func (c *localCluster) waitUntilReady(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	if err := c.process.WaitUntilReady(ctx); err != nil {
		return err
	}
	return c.leaveNodeCPUs()
}

// leaveNodeCPUs moves this process to the CPUs that the supervisor has left for clients, if any.
func (c *localCluster) leaveNodeCPUs() error {
	var nodeCPUs unix.CPUSet
	if err := unix.SchedGetaffinity(c.process.GetProcessID(), &nodeCPUs); err != nil {
		return os.NewSyscallError("sched_getaffinity", err)
	}
	clientCPUs := c.allowedCPUs
	for index := range clientCPUs {
		clientCPUs[index] &^= nodeCPUs[index]
	}
	if clientCPUs.Count() == 0 {
		return nil
	}
	return affinity.ConfineProcess(&clientCPUs)
}

// close stops the cluster, copies its logs beside the history, and removes its data.
func (c *localCluster) close() (err error) {
	defer c.ports.Release()
	if c.newNodePorts != nil {
		defer c.newNodePorts.Release()
	}
	if c.process != nil {
		err = c.process.Stop()
	}
	if c.topology != nil {
		logs := os.DirFS(filepath.Dir(c.directory.GetLogFile(0)))
		err = errors.Join(err, os.CopyFS(filepath.Join(c.options.OutputDirectory, "logs"), logs))
	}
	return errors.Join(err, os.RemoveAll(c.rootDirectory), affinity.ConfineProcess(&c.allowedCPUs))
}

// collectServingIntervals must run before each start of the supervisor, which deletes the records.
func (s *session) collectServingIntervals() error {
	convert := func(instant clock.Instant) time.Duration {
		return instant.Sub(s.local.clockOrigin) - s.startTime.Sub(s.local.timeOrigin)
	}
	var failures []error
	s.updateRun(func(run *history.Run) {
		for index := range run.Shards {
			shard := &run.Shards[index]
			for _, node := range shard.Nodes {
				intervals, err := fault.ReadServingIntervals(s.local.directory.GetNodeDirectory(node.ID))
				if err != nil {
					failures = append(failures, fmt.Errorf("serving intervals of node %d: %w", node.ID, err))
				}
				for _, interval := range intervals {
					span := history.Span{Start: convert(interval.Start), End: convert(interval.End)}
					shard.ServingIntervals = append(shard.ServingIntervals, history.ServingInterval{Span: span, Node: node.ID, Term: interval.Term})
				}
			}
		}
	})
	return errors.Join(failures...)
}
