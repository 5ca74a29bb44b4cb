package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"

	"github.com/spf13/cobra"

	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
	"github.com/bellhaven-pay/leasekv/internal/shard/storage"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

var nodeDirectoryPattern = regexp.MustCompile(`^node-\d+$`)

func newMarkRestoredCommand() *cobra.Command {
	var dataDirectory string
	command := &cobra.Command{
		Use:   "mark-restored",
		Short: "Mark a data directory that was restored from a snapshot or copy",
		Long: "Mark a data directory that was restored from a snapshot or copy, before its nodes start.\n" +
			"At the next start, each of them catches up from its peers before it votes or answers.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			paths, err := listNodeDirectories(dataDirectory)
			for _, path := range paths {
				markErr := storage.MarkRestored(vfs.OS, path)
				if err = errors.Join(err, markErr); markErr == nil {
					fmt.Fprintf(command.OutOrStdout(), "marked %s\n", path)
				}
			}
			return err
		},
	}
	command.Flags().StringVar(&dataDirectory, "data-dir", "", "the data `directory` of a stopped machine, local cluster or node")
	cobra.CheckErr(command.MarkFlagRequired("data-dir"))
	return command
}

// listNodeDirectories returns the directories of the nodes in path, or else path itself.
func listNodeDirectories(path string) (paths []string, err error) {
	entries, err := os.ReadDir(path)
	if err != nil {
		return nil, fmt.Errorf("--data-dir: %w", err)
	}
	for _, entry := range entries {
		if nodeDirectoryPattern.MatchString(entry.Name()) {
			paths = append(paths, filepath.Join(path, entry.Name()))
		}
	}
	groupPaths, err := supervisor.Directory(path).GetDocumentCache().ListNodeDirectories()
	if paths = append(paths, groupPaths...); paths == nil && err == nil {
		return []string{path}, nil
	}
	return paths, err
}
