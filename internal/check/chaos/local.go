package chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/check/history"
	"github.com/bellhaven-pay/leasekv/internal/check/launcher"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/node/fault"
	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// disabledRebalanceDelay outlasts every run, so that no handover disturbs a scenario that counts elections.
const disabledRebalanceDelay = 24 * time.Hour

// localCluster is the cluster of one scenario.
type localCluster struct {
	*launcher.Cluster
	rootDirectory   string // holds Directory, and the copies that scenarios make
	outputDirectory string
	hasServices     bool
	newNodePorts    *supervisor.PortRange // nil until a scenario adds nodes
	// clockOrigin pairs the raw clock of the serving intervals with Go's monotonic clock.
	clockOrigin clock.Instant
	timeOrigin  time.Time
}

func startLocalCluster(ctx context.Context, options *Options, rebalanceDelay time.Duration, extraArguments ...string) (c *localCluster, err error) {
	c = &localCluster{outputDirectory: options.OutputDirectory, clockOrigin: clock.System{}.Now().Raw, timeOrigin: time.Now()}
	if c.rootDirectory, err = os.MkdirTemp(options.DataDirectory, "leasekv-chaos-"); err != nil {
		return nil, err
	}
	c.hasServices = supervisor.IsServiceEnabled(slices.Concat(os.Environ(), options.Environment))
	arguments := []string{
		"--rebalance-delay", cmp.Or(rebalanceDelay, disabledRebalanceDelay).String(),
		"--request-id-retention", cmp.Or(options.RequestIDRetention, topology.DefaultRequestIDRetention).String(),
	}
	if options.ReadMode != "" {
		arguments = append(arguments, "--read-mode", options.ReadMode)
	}
	var environment []string
	if options.sealsIDs {
		environment = []string{sealingVariable}
	}
	c.Cluster, err = launcher.LaunchCluster(ctx, launcher.Options{
		Executable: options.Executable, Directory: supervisor.Directory(filepath.Join(c.rootDirectory, "cluster")),
		ShardCount: options.ShardCount, ReplicaCount: options.ReplicaCount, Profile: options.Profile, UsesTLS: options.UsesTLS, SeparatesCPUs: true,
		Arguments: append(arguments, extraArguments...), Environment: environment,
	})
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(c.rootDirectory))
	}
	if err := c.applyEnvironment(ctx, options.Environment); err != nil {
		return nil, errors.Join(err, c.removeCluster())
	}
	return c, nil
}

// applyEnvironment restarts the initialized cluster, because a planted defect can prevent initialization.
func (c *localCluster) applyEnvironment(ctx context.Context, environment []string) error {
	if len(environment) == 0 {
		return nil
	}
	c.Environment = append(c.Environment, environment...)
	if err := errors.Join(c.Process.Stop(), c.StartSupervisor()); err != nil {
		return err
	}
	return c.WaitUntilReady(ctx)
}

// removeCluster stops the cluster, copies its logs beside the history, and removes its data.
func (c *localCluster) removeCluster() error {
	if c.newNodePorts != nil {
		defer c.newNodePorts.Release()
	}
	logs := os.DirFS(filepath.Dir(c.Directory.GetLogFile(0)))
	err := c.Close()
	// A run that ends during a fault can leave a killed node, whose directory is not needed any more.
	if strings.Contains(c.Process.GetOutput(), supervisor.ErrUncleanStop.Error()) {
		err = nil
	}
	return errors.Join(err, os.CopyFS(filepath.Join(c.outputDirectory, "logs"), logs), os.RemoveAll(c.rootDirectory))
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
				intervals, err := fault.ReadServingIntervals(s.local.Directory.GetNodeDirectory(node.ID))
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
