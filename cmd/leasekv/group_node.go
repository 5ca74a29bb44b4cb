package main

import (
	"cmp"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/node"
	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
)

func newGroupNodeCommand() *cobra.Command {
	var (
		options                        node.Options
		clusterFile, identityDirectory string
		id                             uint
	)
	command := &cobra.Command{
		Use:    supervisor.GroupNodeCommand,
		Short:  "Run one node of the configuration group, for a supervisor",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			node.ConfigureRuntime()
			base, err := topology.LoadCluster(clusterFile)
			if err != nil {
				return err
			}
			cache := configuration.GetInheritedCache()
			cluster, document, err := supervisor.LoadMachineCluster(base, cache, "")
			if document == nil || err != nil {
				return cmp.Or(err, fmt.Errorf("$%s names no document", configuration.CacheVariable))
			}
			self, err := findNode(document.BuildGroup(cluster), id)
			if err != nil {
				return err
			}
			options.Cluster, options.Document = document.BuildGroup(cluster.RestoreListenHost(base, self.Machine)), document
			options.DocumentCache, options.IsDocumentConfirmed = cache, configuration.IsInheritedCacheConfirmed()
			options.ID, options.DataDirectory, options.Logger = self.ID, cache.GetNodeDirectory(document, self.ID), newLogger(command)
			return runNodeWithIdentity(command.Context(), options, identityDirectory, document.FormatGroupIdentityName(self.Machine))
		},
	}
	flags := command.Flags()
	flags.StringVar(&clusterFile, "config", "", "cluster `FILE`")
	flags.UintVar(&id, "id", 0, "`ID` of this node in the document")
	flags.BoolVar(&options.AllowsEmptyRecovery, "allow-empty-recovery", false, "that of leasekv node")
	registerIdentityFlag(flags, &identityDirectory)
	registerRecoverFlag(flags, &options.RecoveryID)
	return command
}
