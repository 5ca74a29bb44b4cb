package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"runtime"
	"slices"

	"github.com/spf13/cobra"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/node"
	"github.com/bellhaven-pay/leasekv/internal/node/gateway"
	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
	"github.com/bellhaven-pay/leasekv/internal/protocol/discovery"
	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
	"github.com/bellhaven-pay/leasekv/internal/sys/affinity"
)

const (
	defaultGatewayAddress    = "127.0.0.1:6379"
	maxGatewayConnections    = 1_000_000
	maxGatewayThreads        = 64
	maxDefaultGatewayThreads = 16
)

// gatewayFlags select the cluster of a gateway, either by a machine or by seeds.
type gatewayFlags struct {
	clusterFile, membersFile, machineName string
	seeds                                 []string
	securityDirectory, certificateFile    string
	seedRotation                          int
	allowsAnyIncarnation                  bool
}

func newGatewayCommand() *cobra.Command {
	var (
		options      gateway.Options
		source       gatewayFlags
		supervisorFD uint
	)
	command := &cobra.Command{
		Use:   "gateway (--seeds HOST:PORT,... --incarnation HEX | --config FILE --machine NAME)",
		Short: "Serve the cluster at one address, to any Redis client",
		Long: `Run a gateway, which makes the cluster look like one Redis server. Each machine already runs one on
gateway_port. With --seeds, run another beside an application.

To restart or upgrade it, start a second one with --replace. That one takes over the port and the connections.`,
		Example: `  leasekv gateway --seeds db1:7000,db2:7000,db3:7000 --incarnation 5d1c0b7e92a4f638    # then connect with redis-cli`,
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if options.ThreadCount < 1 && command.Flags().Changed("threads") || options.ThreadCount > maxGatewayThreads {
				return fmt.Errorf("--threads %d must be between 1 and %d", options.ThreadCount, maxGatewayThreads)
			}
			configure := source.configureFromSeeds
			if source.clusterFile != "" {
				configure = source.configureFromMachine
			}
			if err := configure(&options); err != nil {
				return err
			}
			options.ThreadCount = cmp.Or(options.ThreadCount, min(max(runtime.NumCPU()/4, 1), 4))
			loopCount := options.ThreadCount
			if source.clusterFile != "" {
				options.ServiceDirectory = os.Getenv(supervisor.ServiceDirectoryVariable)
			}
			if options.ServiceDirectory != "" {
				loopCount++
			}
			node.ConfigureRuntimeForLoops(loopCount)
			if options.MaxConnections < 1 || options.MaxConnections > maxGatewayConnections {
				return fmt.Errorf("--max-connections %d must be between 1 and %d", options.MaxConnections, maxGatewayConnections)
			}
			if source.clusterFile == "" && options.Incarnation == "" && !source.allowsAnyIncarnation {
				return source.describeMissingIncarnation(command.Context(), &options)
			}
			options.ListenAddress, options.Logger = cmp.Or(options.ListenAddress, defaultGatewayAddress), newLogger(command)
			options.OnReady = func(address string) { fmt.Fprintln(command.OutOrStdout(), "ready: the gateway listens on", address) }
			if supervisorFD != 0 {
				options.Supervisor = os.NewFile(uintptr(supervisorFD), "supervisor")
			}
			source.shareUsers(command.Context(), &options)
			return gateway.Run(command.Context(), options)
		},
	}
	flags := command.Flags()
	flags.StringSliceVar(&source.seeds, "seeds", nil, "client `ADDRESSES` of some nodes")
	flags.StringVar(&options.ClusterID, "cluster-id", "", "with --seeds, use only the nodes that have this cluster_id")
	flags.StringVar(&options.Incarnation, "incarnation", "", "with --seeds, use only the nodes that have this incarnation of the cluster file")
	flags.BoolVar(&source.allowsAnyIncarnation, "allow-any-incarnation", false, "instead of --incarnation, take the cluster that answers, which in an outage can be another one")
	flags.StringVar(&source.securityDirectory, "security-dir", "", "with --seeds, `DIR` that has ca.pem, users.toml and the secret of $"+security.UserVariable)
	flags.StringVar(&source.certificateFile, "certificate", "", "with --security-dir, `FILE` with the certificate and key that clients verify")
	flags.StringVar(&source.clusterFile, "config", "", "cluster `FILE`")
	flags.StringVar(&source.membersFile, "members", "", "`FILE` with newer members than the cluster file, as leasekv machine keeps it")
	flags.StringVar(&source.machineName, "machine", "", "`NAME` of this machine in the cluster file")
	flags.StringVar(&options.ListenAddress, "listen", "", "`HOST:PORT` for clients (default: the machine's gateway_port, or "+defaultGatewayAddress+")")
	flags.StringVar(&options.AnnouncedHost, "announce-host", "", "`HOST` in the slot map that cluster clients get (default: the machine's, or the address that they reached)")
	flags.BoolVar(&options.ReplacesRunning, "replace", false, "take over from the gateway that listens on the same address, if there is one")
	flags.DurationVar(&options.RetryTimeout, "retry-timeout", 0, "how long to hold a request for a leader (default: 20s, or two election timeouts of --config if that is more)")
	flags.IntVar(&options.ThreadCount, "threads", 0, "`COUNT` of event loops (default: three for five of the machine's CPUs, at most 16; with --seeds a quarter, at most 4)")
	flags.IntVar(&options.MaxConnections, "max-connections", gateway.DefaultMaxConnections, "`COUNT` of client connections, if RLIMIT_NOFILE permits")
	flags.UintVar(&supervisorFD, "supervisor-fd", 0, "socket on which a supervisor requests reports")
	flags.Lookup("supervisor-fd").Hidden = true
	command.MarkFlagsOneRequired("seeds", "config")
	command.MarkFlagsRequiredTogether("config", "machine")
	command.MarkFlagsRequiredTogether("security-dir", "certificate")
	command.MarkFlagsMutuallyExclusive("seeds", "members")
	for _, name := range []string{"seeds", "cluster-id", "incarnation", "allow-any-incarnation", "security-dir"} {
		command.MarkFlagsMutuallyExclusive("config", name)
	}
	return command
}

func (f *gatewayFlags) configureFromSeeds(options *gateway.Options) (err error) {
	if len(f.seeds) == 0 {
		return errors.New("--seeds is empty")
	}
	for _, seed := range f.seeds {
		if _, _, err := net.SplitHostPort(seed); err != nil {
			return fmt.Errorf("--seeds: %w", err)
		}
	}
	options.ListSeeds = func() ([]string, error) { return f.seeds, nil }
	if f.securityDirectory == "" {
		return nil
	}
	directory := security.Directory(f.securityDirectory)
	options.GetCredentials = directory.GetOperatorSource()
	if _, err = options.GetCredentials(); err == nil {
		options.Security, err = security.OpenGatewayStore(directory, f.certificateFile)
	}
	return err
}

func (f *gatewayFlags) describeMissingIncarnation(ctx context.Context, options *gateway.Options) error {
	remedy := discovery.SuggestIncarnation(ctx, discovery.Options{
		Addresses: f.seeds, ClusterID: options.ClusterID, DialConnection: respconn.NewSecureDialer(respconn.DialTCP, options.GetCredentials),
	}, "--incarnation %s")
	return fmt.Errorf("--seeds needs --incarnation, because an address can lead to another cluster: %s", remedy)
}

func (f *gatewayFlags) loadCluster() (*topology.Cluster, error) {
	cluster, err := topology.LoadCluster(f.clusterFile)
	if err != nil {
		return nil, err
	}
	merged, _, err := supervisor.LoadMachineCluster(cluster, configuration.GetInheritedCache(), f.membersFile)
	if err != nil {
		return nil, err
	}
	return merged.RestoreListenHost(cluster, f.machineName), nil
}

func (f *gatewayFlags) configureFromMachine(options *gateway.Options) error {
	cluster, err := f.loadCluster()
	if err != nil {
		return err
	}
	machine, found := cluster.FindMachine(f.machineName)
	if !found {
		return fmt.Errorf("--machine %q is not one of %v", f.machineName, cluster.GetMachineNames())
	}
	if address, found := cluster.FindGatewayListenAddress(machine.Name); found {
		options.ListenAddress = cmp.Or(options.ListenAddress, address)
	}
	options.ClusterID, options.AnnouncedHost = cluster.ID, cmp.Or(options.AnnouncedHost, machine.Host)
	options.RetryTimeout = cmp.Or(options.RetryTimeout, min(max(2*cluster.Timing.ElectionTimeout, routing.DefaultRetryTimeout), gateway.MaxRetryTimeout))
	options.MachineName, options.ListSeeds, options.LoadCluster = machine.Name, f.listMachineSeeds, f.loadCluster
	if err = selectCPUs(options, cluster, machine); err != nil {
		return err
	}
	if cluster.IsSecured() {
		options.Security, err = adminapi.OpenSecurityStore(cluster, topology.Node{Machine: machine.Name, Host: machine.Host})
		options.GetCredentials = options.Security.GetGatewayCredentials
	}
	return err
}

// selectCPUs gives the gateway three loops for five CPUs of its machine's part of the host. It pins loops only if the machine shares its CPUs
// with other machines and many nodes.
func selectCPUs(options *gateway.Options, cluster *topology.Cluster, machine topology.Machine) error {
	var names []string
	nodeCount := 0
	for _, other := range cluster.Machines {
		if other.Host == machine.Host {
			names, nodeCount = append(names, other.Name), nodeCount+len(cluster.GetMachineNodes(other.Name))
		}
	}
	cpus, err := affinity.GetAllowed()
	if err != nil {
		return err
	}
	options.ThreadCount = cmp.Or(options.ThreadCount, min((3*cpus.Count()-1)/(5*len(names))+1, maxDefaultGatewayThreads))
	if len(names) > 1 && affinity.NeedsPlacement(cpus, nodeCount) {
		options.CPUShare = affinity.Share{CPUs: cpus, GatewayIndex: slices.Index(names, machine.Name), GatewayCount: len(names)}
	}
	return nil
}

// listMachineSeeds returns one node of each machine, and others in the next call.
func (f *gatewayFlags) listMachineSeeds() (seeds []string, err error) {
	cluster, err := f.loadCluster()
	if err != nil {
		return nil, err
	}
	f.seedRotation++
	return cluster.ListSeedAddresses(f.seedRotation - 1), nil
}
