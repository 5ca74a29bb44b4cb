package main

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/slotlink"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/node"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/ops/monitor"
	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
)

const confirmShardCountUsage = "accept data of release 0.1.0, which does not record shard_count, although its keys suggest that it was lowered; hash tags chosen by slot can cause that"

func newNodeCommand() *cobra.Command {
	var (
		options                                     node.Options
		clusterFile, membersFile, identityDirectory string
		id                                          uint
	)
	command := &cobra.Command{
		Use:   "node --config FILE --id ID --data-dir DIR",
		Short: "Run one node",
		Long: `Run one node in the foreground, for use under your own process manager, which should restart
it without delay. Its admin port serves /metrics, /livez and /readyz.`,
		Args:    cobra.NoArgs,
		PreRunE: rejectExplicitZeros,
		RunE: func(command *cobra.Command, _ []string) error {
			node.ConfigureRuntime()
			options.AreFilesUnchanged = newFileChangeCheck(clusterFile)
			base, err := topology.LoadCluster(clusterFile)
			cluster := base
			if cache := configuration.GetInheritedCache(); err == nil {
				options.DocumentCache, options.IsDocumentConfirmed = cache, configuration.IsInheritedCacheConfirmed()
				cluster, options.Document, err = supervisor.LoadMachineCluster(base, cache, membersFile)
			}
			if err == nil && cluster.IsSecured() {
				err = options.Document.CheckInstalledUsers(adminapi.GetSecurityDirectory(cluster))
			}
			if err != nil {
				return err
			}
			self, err := findNode(cluster, id)
			if err != nil {
				return err
			}
			options.Cluster, options.ID, options.Logger = cluster.RestoreListenHost(base, self.Machine), self.ID, newLogger(command)
			options.NewMetricsHandler, options.HistoryFile = monitor.NewNodeMetricsHandler, os.Getenv(supervisor.HistoryFileVariable)
			options.NewSlotClient = func(cluster *topology.Cluster, machineName string) slotlink.Client {
				return adminclient.NewMachineClient(cluster, machineName)
			}
			options.NewFeedClient = func(cluster *topology.Cluster, machineName string) node.FeedClient {
				return adminclient.NewMachineClient(cluster, machineName)
			}
			options.ServiceDirectory = os.Getenv(supervisor.ServiceDirectoryVariable)
			return runNodeWithIdentity(command.Context(), options, identityDirectory, self.Machine)
		},
	}
	flags := command.Flags()
	flags.StringVar(&clusterFile, "config", "", "cluster `FILE`")
	flags.StringVar(&membersFile, "members", "", "`FILE` with newer members than the cluster file, as leasekv machine keeps it")
	flags.UintVar(&id, "id", 0, "`ID` of this node in the cluster file")
	flags.StringVar(&options.DataDirectory, "data-dir", "", "`DIR` of this node alone")
	flags.BoolVar(&options.EnableFaults, "enable-faults", false, enableFaultsUsage)
	flags.BoolVar(&options.IsShardCountConfirmed, "confirm-shard-count", false, confirmShardCountUsage)
	registerIdentityFlag(flags, &identityDirectory)
	registerRecoverFlag(flags, &options.RecoveryID)
	flags.BoolVar(&options.AllowsEmptyRecovery, "allow-empty-recovery", false, "set by leasekv machine --recover, which has checked that the volume is mounted")
	flags.Lookup("allow-empty-recovery").Hidden = true
	flags.BoolVar(&options.PlacesByRole, "place-by-role", false, "use the lower five eighths of the CPUs while leading and the rest otherwise, for many nodes on one host")
	flags.BoolVar(&options.LoadsOnAllCPUs, "load-on-all-cpus", false, "with --place-by-role, load the data on all CPUs of the host while the shard has no leader")
	markFlagsRequired(command, "config", "id", "data-dir")
	return command
}
