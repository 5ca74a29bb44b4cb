package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/spf13/cobra"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/identityfile"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/node"
	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
)

func newMachineResetCommand() *cobra.Command {
	var clusterFile, name, identityDirectory, dataDirectory string
	command := &cobra.Command{
		Use:   "reset --config FILE --name NAME",
		Short: "Make a stopped machine forget its incarnation",
		Long: `Delete the identity file of this stopped machine, and its other records of the cluster's
incarnation. No data is deleted. Run it on the machine, as the user of the nodes.

The machine then accepts another init, or the directories on which it starts next. Until it has
a new identity file, nothing on it exposes outdated directories, so check that they are current.`,
		Example: "  leasekv machine reset --config /etc/leasekv/cluster.toml --name db1 --identity-dir /var/lib/leasekv-identity",
		Args:    cobra.NoArgs,
		PreRunE: rejectExplicitZeros,
		RunE: func(command *cobra.Command, _ []string) error {
			cluster, err := topology.LoadCluster(clusterFile)
			if err != nil {
				return err
			}
			deleted, err := resetMachine(cluster, name, identityDirectory, supervisor.Directory(dataDirectory))
			if err == nil {
				fmt.Fprintf(command.OutOrStdout(), "machine %s has no incarnation any more: deleted %s\n", name, deleted)
			}
			return err
		},
	}
	command.Flags().StringVar(&clusterFile, "config", "", "cluster `FILE`")
	command.Flags().StringVar(&name, "name", "", "`NAME` of this machine")
	command.Flags().StringVar(&dataDirectory, "data-dir", "", "`DIR` of leasekv machine, whose history files are deleted too")
	registerIdentityFlag(command.Flags(), &identityDirectory)
	markFlagsRequired(command, "config", "name")
	return command
}

// resetMachine returns a description of the files that it has deleted.
func resetMachine(cluster *topology.Cluster, name, identityDirectory string, dataDirectory supervisor.Directory) (deleted string, err error) {
	var document *configuration.Document
	if dataDirectory != "" {
		if cluster, document, err = supervisor.LoadMachineCluster(cluster, dataDirectory.GetDocumentCache(), dataDirectory.GetMembersFile()); err != nil {
			return "", err
		}
	}
	if deleted = "the history files"; identityDirectory != identityfile.NoDirectory {
		path, err := identityfile.GetPath(identityDirectory, cluster.ID, name)
		if err != nil {
			return "", err
		}
		if _, err := os.Stat(string(path)); errors.Is(err, fs.ErrNotExist) {
			return "", fmt.Errorf("%s does not exist: the machine is already reset, or has another --name, --identity-dir or user", path)
		}
		if err := path.RemoveFile(); err != nil {
			return "", err
		}
		deleted = string(path)
	}
	for _, member := range cluster.GetMachineNodes(name) {
		// A node cannot have written a record without this path either.
		if path, pathErr := node.GetBootHistoryPath(cluster.ID, member); pathErr == nil {
			err = errors.Join(err, os.RemoveAll(path))
		}
		if dataDirectory != "" {
			err = errors.Join(err, os.RemoveAll(dataDirectory.GetHistoryFile(member.ID)))
		}
	}
	if document != nil {
		err = errors.Join(err, resetGroupNodes(document, cluster, name, identityDirectory))
	}
	return deleted, err
}

// resetGroupNodes deletes the named machine's records of the group of document. Those of other groups do not affect it.
func resetGroupNodes(document *configuration.Document, cluster *topology.Cluster, name, identityDirectory string) (err error) {
	group := document.BuildGroup(cluster)
	for _, member := range group.GetMachineNodes(name) {
		if path, pathErr := node.GetBootHistoryPath(node.FormatGroupScope(group), member); pathErr == nil {
			err = errors.Join(err, os.RemoveAll(path))
		}
	}
	if identityDirectory == identityfile.NoDirectory {
		return err
	}
	path, pathErr := identityfile.GetPath(identityDirectory, cluster.ID, document.FormatGroupIdentityName(name))
	if _, statErr := os.Stat(string(path)); statErr == nil {
		pathErr = path.RemoveFile()
	}
	return errors.Join(err, pathErr)
}
