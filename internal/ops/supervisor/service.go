package supervisor

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"

	"github.com/bellhaven-pay/leasekv/internal/node/servicelink"
	"github.com/bellhaven-pay/leasekv/internal/node/sharedlog"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/storage"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

// ServiceVariable, in the environment of a supervisor, turns parts of the machine service off (servicelink.DefaultMode).
const ServiceVariable = servicelink.Variable

// ServiceDirectoryVariable passes the absolute path of the service's directory to a child. Unlike a flag, it is
// ignored by an earlier binary, which a running supervisor starts after a downgrade.
const ServiceDirectoryVariable = "LEASEKV_SERVICE_DIR"

// IsServiceEnabled interprets the last ServiceVariable of the NAME=VALUE pairs in environment.
func IsServiceEnabled(environment []string) bool {
	var mode string
	for _, pair := range environment {
		if value, found := strings.CutPrefix(pair, ServiceVariable+"="); found {
			mode = value
		}
	}
	return cmp.Or(mode, servicelink.DefaultMode) == servicelink.ModeFull
}

// GetServiceDirectory returns the path of the directory of a machine's service.
func (d Directory) GetServiceDirectory(machineName string) string {
	return d.joinPath("service", machineName)
}

// releaseSharedLogs follows the removal of a node.
func (d Directory) releaseSharedLogs(id raft.NodeID) {
	machines, _ := os.ReadDir(d.GetServiceDirectory("")) // It is missing if no service has run.
	for _, machine := range machines {
		sharedlog.ForgetNode(d.GetServiceDirectory(machine.Name()), id)
	}
}

// ErrUncleanStop means that a stop has left a data directory that continues in a shared log.
var ErrUncleanStop = errors.New("the stop was not clean")

// checkDirectoriesAreComplete follows the exit of all nodes. A node that was killed, was down or was still loading may need a shared log.
func (s *supervisor) checkDirectoriesAreComplete() error {
	cluster := s.cluster.Load()
	var ids []raft.NodeID
	var failures []error
	for _, node := range s.selectNodes(cluster) {
		path, needsLog := s.Directory.GetNodeDirectory(node.ID), false
		_, err := os.Stat(path)
		if err == nil {
			needsLog, err = storage.NeedsSharedLog(vfs.OS, path, storage.Identity{ClusterID: cluster.ID, Shard: node.Shard, Node: node.ID})
		}
		// A directory that is missing or damaged recovers from its peers in any case, but one that is unreadable may be intact.
		var errno syscall.Errno
		if needsLog {
			ids = append(ids, node.ID)
		} else if errors.As(err, &errno) && errno != syscall.ENOENT && errno != syscall.ENOTDIR {
			failures = append(failures, fmt.Errorf("%w: the directory of node %d is unreadable, so keep %s with it: %w", ErrUncleanStop, node.ID, s.Directory.GetServiceDirectory(""), err))
		}
	}
	if len(ids) > 0 {
		failures = append(failures, fmt.Errorf("%w: the last writes of the nodes %v are only in %s; keep it with their directories", ErrUncleanStop, ids, s.Directory.GetServiceDirectory("")))
	}
	return errors.Join(failures...)
}

// formatServiceVariable returns the element of the environment that the gateway and the nodes of a machine share.
func (d Directory) formatServiceVariable(machineName string) string {
	if servicelink.GetMode() == servicelink.ModeOff {
		return ServiceDirectoryVariable + "="
	}
	return ServiceDirectoryVariable + "=" + d.GetServiceDirectory(machineName)
}

func checkServiceVariable() error {
	if modes := []string{servicelink.ModeFull, servicelink.ModeReads, servicelink.ModeOff}; !slices.Contains(modes, servicelink.GetMode()) {
		return fmt.Errorf("%s is %q, expected one of %q", ServiceVariable, servicelink.GetMode(), modes)
	}
	return nil
}
