package supervisor

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"time"

	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/storage"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

// Directory is the path of a supervisor's data directory:
//
//	cluster.toml    the cluster file (RunLocal only)
//	configuration/  the newest configuration document, and the directories of the group's nodes
//	members.json    the changed layouts of a cluster from 0.5.0 or earlier, until it is adopted
//	security/       certificates, users and secrets (RunLocal with TLS)
//	init-pending    exists until every shard is prepared (RunLocal only)
//	node-<id>/      the data directory of each node
//	history/        node-<id> names the history in which that node last had a leader
//	service/        <machine>/ holds the shared logs of that machine's service
//	logs/           node-<id>.log and its predecessor node-<id>.log.1
//	hold/           node-<id> postpones the restart of that node (only with faults enabled)
type Directory string

const (
	clusterFileName      = "cluster.toml"
	initPendingName      = "init-pending"
	logDirectoryName     = "logs"
	holdDirectoryName    = "hold"
	historyDirectoryName = "history"
	directoryMode        = 0o700
	fileMode             = 0o600
)

func (d Directory) joinPath(names ...string) string {
	return filepath.Join(append([]string{string(d)}, names...)...)
}

func formatNodeName(id raft.NodeID) string { return fmt.Sprintf("node-%d", id) }

// GetClusterFile returns the path of the cluster file.
func (d Directory) GetClusterFile() string { return d.joinPath(clusterFileName) }

// GetNodeDirectory returns the path of a node's data directory.
func (d Directory) GetNodeDirectory(id raft.NodeID) string { return d.joinPath(formatNodeName(id)) }

// GetLogFile returns the path of a node's log.
func (d Directory) GetLogFile(id raft.NodeID) string {
	return d.joinPath(logDirectoryName, formatNodeName(id)+".log")
}

// GetHistoryFile returns the path of a node's HistoryFileVariable.
func (d Directory) GetHistoryFile(id raft.NodeID) string {
	return d.joinPath(historyDirectoryName, formatNodeName(id))
}

func (d Directory) getHoldFile(id raft.NodeID) string {
	return d.joinPath(holdDirectoryName, formatNodeName(id))
}

// HoldNode prevents the restart of a node until ReleaseNode, or until the supervisor restarts.
// It fails unless the supervisor runs with faults enabled.
func (d Directory) HoldNode(id raft.NodeID) error {
	err := os.WriteFile(d.getHoldFile(id), nil, fileMode)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s is not the --data-dir of a supervisor with --enable-faults", d)
	}
	return err
}

// ReleaseNode ends the effect of HoldNode, if any.
func (d Directory) ReleaseNode(id raft.NodeID) error { return os.RemoveAll(d.getHoldFile(id)) }

// IsHeld reports whether HoldNode is in effect.
func (d Directory) IsHeld(id raft.NodeID) bool {
	_, err := os.Lstat(d.getHoldFile(id))
	return err == nil
}

// acquireLock creates the directory if necessary and locks it until the file is closed.
// Nodes inherit the file, so the lock of a killed supervisor lasts until its last node has
// exited. The wait covers that time, which was up to 4 s for 320 nodes with 100 million keys.
func (d Directory) acquireLock(ctx context.Context) (*os.File, error) {
	const lockTimeout = 10 * time.Second
	if err := vfs.CreateDirectory(string(d)); err != nil {
		return nil, fmt.Errorf("data directory: %w", err)
	}
	file, err := os.Open(string(d))
	if err != nil {
		return nil, fmt.Errorf("data directory: %w", err)
	}
	ctx, cancel := context.WithTimeout(ctx, lockTimeout)
	defer cancel()
	err = adminclient.RetryUntilSuccess(ctx, func() error { return unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB) })
	if err == nil {
		return file, nil
	}
	file.Close()
	if errors.Is(err, unix.EWOULDBLOCK) {
		return nil, fmt.Errorf("data directory %s is locked by another process", d)
	}
	return nil, fmt.Errorf("lock data directory %s: %w", d, err)
}

var (
	// uninitializedEntryPattern matches what RunLocal can have written before the cluster file.
	uninitializedEntryPattern = regexp.MustCompile(`^(init-pending|(init-pending|cluster\.toml)\.\d+\.tmp)$`)
	machineEntryPattern       = regexp.MustCompile(`^(configuration|logs|hold|history|security|service|members\.json|node-\d+|.*\.toml)$`)
)

// checkEntries returns an error if the name of an entry does not match allowed, unless a new volume may have it.
func (d Directory) checkEntries(allowed *regexp.Regexp) error {
	entries, err := os.ReadDir(string(d))
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if !allowed.MatchString(entry.Name()) && !storage.IsVolumeEntry(entry.Name(), func() bool { return vfs.IsEmptyFile(entry.Info()) }) {
			return fmt.Errorf("data directory %s is foreign: it contains %q", d, entry.Name())
		}
	}
	return nil
}

// createSubdirectories also discards the holds of an earlier run.
func (d Directory) createSubdirectories(enableFaults bool) error {
	if err := os.RemoveAll(d.joinPath(holdDirectoryName)); err != nil {
		return err
	}
	if enableFaults {
		if err := os.Mkdir(d.joinPath(holdDirectoryName), directoryMode); err != nil {
			return err
		}
	}
	return errors.Join(os.MkdirAll(d.joinPath(logDirectoryName), directoryMode), os.MkdirAll(d.joinPath(historyDirectoryName), directoryMode))
}
