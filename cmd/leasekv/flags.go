package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// clusterFlags locate the cluster file for commands that talk to a running cluster.
type clusterFlags struct {
	clusterFile       string
	dataDirectory     string
	seeds             []string
	securityDirectory string
}

func (f *clusterFlags) registerFlags(flags *pflag.FlagSet) {
	flags.StringVar(&f.clusterFile, "config", "", "cluster `FILE`")
	flags.StringVar(&f.dataDirectory, "data-dir", "", "`DIR` of leasekv local, which contains the cluster file")
	flags.StringSliceVar(&f.seeds, "seeds", nil, "`HOST:PORT` of gateways or nodes, instead of a cluster file")
	flags.StringVar(&f.securityDirectory, "security-dir", "", "with --seeds, `DIR` that has ca.pem and the user's secret")
}

func (f *clusterFlags) getClusterFile() string {
	return cmp.Or(f.clusterFile, supervisor.Directory(f.dataDirectory).GetClusterFile())
}

// loadClusterFile builds the cluster from the configuration document if the command has seeds.
func (f *clusterFlags) loadClusterFile() (*topology.Cluster, error) {
	switch hasFile := f.clusterFile != "" || f.dataDirectory != ""; {
	case hasFile && (len(f.seeds) > 0 || f.securityDirectory != ""):
		return nil, errors.New("--seeds and --security-dir replace --config and --data-dir")
	case hasFile:
		return topology.LoadCluster(f.getClusterFile())
	case len(f.seeds) == 0:
		return nil, errors.New("--seeds HOST:PORT, --config FILE or --data-dir DIR is required")
	}
	client, err := adminclient.NewClientFromSeeds(context.Background(), f.seeds, f.securityDirectory)
	if err != nil {
		return nil, err
	}
	return client.GetCluster(), nil
}

// loadClient asks the nodes for newer members and their document, unless it has the files that leasekv local keeps current.
func (f *clusterFlags) loadClient() (*adminclient.Client, error) {
	cluster, err := f.loadClusterFile()
	if err != nil {
		return nil, err
	}
	client := adminclient.NewClient(cluster)
	if err := client.CheckCredentials(); err != nil {
		return nil, err
	}
	if f.clusterFile == "" && f.dataDirectory != "" {
		document, _ := supervisor.Directory(f.dataDirectory).GetDocumentCache().LoadDocument() // The supervisor replaces a damaged one.
		return client.WithDocument(document)
	}
	// If no node responds, the command itself reports that.
	if client, err = client.DiscoverClient(context.Background()); !errors.Is(err, adminclient.ErrOtherIncarnation) {
		err = nil
	}
	return client, err
}

func (f *clusterFlags) loadCluster() (*topology.Cluster, error) {
	client, err := f.loadClient()
	if err != nil {
		return nil, err
	}
	return client.GetCluster(), nil
}

// registerPlanFlags adds the flags that describe a new cluster. An omitted flag leaves its field
// zero, which means the default for a new cluster and no constraint for an existing one.
func registerPlanFlags(flags *pflag.FlagSet, plan *topology.Plan) {
	flags.IntVar(&plan.ShardCount, "shards", 0, fmt.Sprintf("number of shards (default %d)", topology.DefaultShardCount))
	flags.IntVar(&plan.ReplicaCount, "replicas", 0, fmt.Sprintf("nodes per shard (default %d)", topology.DefaultReplicaCount))
	flags.IntVar(&plan.BasePort, "base-port", 0, fmt.Sprintf("start of a range of %d ports per node (default %d)", topology.PortsPerNode, topology.DefaultBasePort))
	flags.StringVar(&plan.Profile, "profile", "", topology.ProfileUsage)
	flags.StringVar(&plan.ReadMode, "read-mode", "", "lease, quorum (needs no clock bounds) or client-lease (quorum, except for clients that time the lease); the default depends on --profile")
	flags.DurationVar(&plan.RequestIDRetention, "request-id-retention", 0, "how long request IDs are remembered, at least 2m and 4 election timeouts (default 48h)")
	flags.DurationVar(&plan.RebalanceDelay, "rebalance-delay", 0, "how long a preferred leader must be stable before leadership returns to it (default 30s)")
	flags.Int64Var(&plan.FeedSizeMiB, "feed-size-mib", 0, fmt.Sprintf("change records that each shard retains (default %d)", topology.DefaultFeedSizeMiB))
	flags.Int64Var(&plan.MemoryLimitMiB, "memory-limit-mib", 0, fmt.Sprintf("data of a shard from which writes that add data are refused (default and maximum %d)", topology.MaxMemoryLimitMiB))
	flags.BoolVar(&plan.UsesTLS, "tls", false, "require TLS and authentication on every port; health checks need only TLS")
	flags.StringVar(&plan.LeaderMachine, "leader-machine", "", "prefer this machine as the leader of all its shards (default: spread evenly)")
	flags.IntVar(&plan.ZoneCount, "zones", 0, "assign the machines to the zones z1, z2, ... in turn, and place each shard so that it can lose any zone")
	flags.StringVar(&plan.LeaderZone, "leader-zone", "", "prefer leaders in this `ZONE`, which should be that of the applications")
	flags.BoolVar(&plan.AcceptsZoneRisk, "accept-zone-risk", false, "permit shards that the loss of one zone would stop")
}

// parseMachine splits NAME=HOST@ZONE. An argument without "=" has only a name.
func parseMachine(argument string) (topology.Machine, error) {
	address, zone, hasZone := strings.Cut(argument, "@")
	name, host, _ := strings.Cut(address, "=")
	if hasZone && zone == "" {
		return topology.Machine{}, fmt.Errorf("machine %q has no zone after the @", argument)
	}
	return topology.Machine{Name: name, Host: host, Zone: zone}, nil
}

// rejectExplicitZeros returns an error for a number, duration or string flag set to its zero
// value, which the command would otherwise treat as omitted.
func rejectExplicitZeros(command *cobra.Command, _ []string) (err error) {
	command.Flags().Visit(func(flag *pflag.Flag) {
		if value := flag.Value.String(); slices.Contains([]string{"", "0", "0s"}, value) {
			err = fmt.Errorf("--%s %q must not be zero or empty", flag.Name, value)
		}
	})
	return err
}

func markFlagsRequired(command *cobra.Command, names ...string) {
	for _, name := range names {
		if err := command.MarkFlagRequired(name); err != nil {
			panic(err)
		}
	}
}

func applyTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	return context.WithTimeoutCause(ctx, timeout, fmt.Errorf("--timeout %v expired", timeout))
}

func findNode(cluster *topology.Cluster, id uint) (topology.Node, error) {
	node, found := cluster.FindNode(raft.NodeID(id))
	if !found || id > math.MaxUint32 {
		return node, fmt.Errorf("the cluster file has no node with id %d", id)
	}
	return node, nil
}
