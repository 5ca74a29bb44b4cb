package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/bellhaven-pay/leasekv/internal/cluster/identityfile"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/node"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func registerIdentityFlag(flags *pflag.FlagSet, directory *string) {
	flags.StringVar(directory, "identity-dir", os.Getenv(identityfile.DirectoryVariable),
		"`DIR` outside the data volume for the machine's identity file, or none (default $"+identityfile.DirectoryVariable+", or ~/.local/state/leasekv)")
}

// runNodeWithIdentity runs the node with the identity file of machineName. Only the default directory
// may be unusable, because a container without a writable home directory must start after an upgrade.
func runNodeWithIdentity(ctx context.Context, options node.Options, directory, machineName string) error {
	if directory == identityfile.NoDirectory {
		return node.Run(ctx, options)
	}
	var lock *os.File
	path, err := identityfile.GetPath(directory, options.Cluster.ID, machineName)
	if err == nil {
		err = checkOutsideDirectory(path.GetDirectory(), options.DataDirectory)
	}
	if err == nil {
		if lock, err = path.AcquireUse(); err != nil {
			options.UnusableIdentityFile = path
		}
	}
	switch {
	case err == nil:
		defer lock.Close()
		options.IdentityFile = path
	case directory != "":
		return fmt.Errorf("--identity-dir: %w", err)
	default:
		options.Logger.Warn("the machine has no identity file: set --identity-dir", "cause", err)
	}
	return node.Run(ctx, options)
}

// checkOutsideDirectory fails if dataDirectory contains the absolute path, which would then be rolled back with the data.
func checkOutsideDirectory(path, dataDirectory string) error {
	dataDirectory, err := filepath.Abs(dataDirectory)
	if relative, _ := filepath.Rel(dataDirectory, path); filepath.IsLocal(relative) {
		return fmt.Errorf("%s is inside the data directory %s", path, dataDirectory)
	}
	return err
}

// newIncarnationSaver returns an adminclient.Client.SaveIncarnation. A file without an incarnation stays usable if it cannot be written.
func (f *clusterFlags) newIncarnationSaver(command *cobra.Command) func(raft.HistoryID) error {
	return func(incarnation raft.HistoryID) error {
		if len(f.seeds) > 0 {
			return nil
		}
		path := f.getClusterFile()
		stored, err := f.loadClusterFile()
		if err == nil && stored.Incarnation == incarnation {
			return nil
		} else if err == nil {
			err = topology.SaveIncarnation(path, incarnation)
		}
		switch {
		case err == nil:
			fmt.Fprintf(command.OutOrStdout(), "wrote incarnation %v into %s\n", incarnation, path)
		case stored != nil && stored.Incarnation != 0:
			return fmt.Errorf("cannot replace the incarnation in %s: %w; no data was modified: use a writable copy of the file", path, err)
		default:
			command.PrintErrf("cannot write %s (%v): add this as its first line: incarnation = \"%v\"\n", path, err, incarnation)
		}
		return nil
	}
}

// addMissingIncarnation writes the incarnation of a serving cluster into a cluster file that has none.
func (f *clusterFlags) addMissingIncarnation(ctx context.Context, command *cobra.Command, client *adminclient.Client) error {
	if stored, _ := f.loadClusterFile(); stored == nil || stored.Incarnation != 0 {
		return nil
	}
	incarnation, err := client.ConfirmIncarnation(ctx)
	if err != nil {
		command.PrintErrf("%s still has no incarnation: %v\n", f.getClusterFile(), err)
	}
	if incarnation == 0 {
		return nil
	}
	return client.SaveIncarnation(incarnation)
}
