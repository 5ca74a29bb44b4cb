package node

import (
	"errors"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/cluster/faultapi"
	"github.com/bellhaven-pay/leasekv/internal/node/servicelink"
	"github.com/bellhaven-pay/leasekv/internal/node/sharedlog"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/storage"
)

func (n *node) newSharedLogClient() storage.Service {
	if n.options.ServiceDirectory == "" || !servicelink.IsLogEnabled() {
		return nil
	}
	n.logClient = &sharedlog.Client{IdentityFile: n.options.IdentityFile}
	// Another volume may be less durable, and would be missing from a snapshot of the node's.
	if findDevice(n.options.ServiceDirectory) != findDevice(n.options.DataDirectory) {
		n.logger.Info("the node uses only its own log, because the shared log is on another file system", "service_dir", n.options.ServiceDirectory)
		n.logClient.UsesOwnLog = true
		return nil
	}
	n.sharedLog = n.logClient
	return n.sharedLog
}

func (n *node) startSharedLogClient() error {
	if n.logClient == nil {
		return nil
	}
	if err := n.logClient.StartClient(n.loop, n.store, n.options.DataDirectory, n.options.ServiceDirectory); err != nil {
		return err
	}
	n.closeFunctions = append(n.closeFunctions, n.logClient.Close)
	if n.sharedLog != nil {
		n.serviceAcceptors = append(n.serviceAcceptors, n.sharedLog.Reporter.AcceptService)
	}
	n.serviceAcceptors = append(n.serviceAcceptors, n.logClient.AcceptService)
	return nil
}

// findDevice returns the device of path, or of its nearest ancestor that exists. It returns 0 after another error.
func findDevice(path string) uint64 {
	var status unix.Stat_t
	if err, parent := unix.Stat(path, &status), filepath.Dir(path); errors.Is(err, unix.ENOENT) && parent != path {
		return findDevice(parent)
	}
	return status.Dev
}

// needsSharedLog is false once the data directory is complete, and may be moved.
func (n *node) needsSharedLog() bool {
	if !n.replica.IsLoaded() {
		return n.store.NamedGrantAtOpen()
	}
	return n.store.NamesGrant()
}

// releaseSharedLogs follows a stop, and returns an error unless that has left the data directory complete.
func (n *node) releaseSharedLogs() error {
	if n.needsSharedLog() {
		return errors.New("the node has stopped before it had copied its last writes from the shared log: keep service/ until it has run again")
	}
	if n.logClient != nil {
		n.logClient.ReleaseLogs()
	}
	return nil
}

// reportFaults makes the faults of the node act on what the service does for it. It may wait for the service.
func (n *node) reportFaults(settings faultapi.Settings) {
	if n.sharedLog != nil {
		n.sharedLog.Reporter.SetFaults(settings)
	}
}

func (n *node) reportIncarnation(incarnation raft.HistoryID) {
	if n.sharedLog != nil {
		n.sharedLog.Reporter.SetIncarnation(incarnation)
	}
}
