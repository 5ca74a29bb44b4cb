package node

import (
	"fmt"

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
	n.sharedLog = &sharedlog.Client{}
	return n.sharedLog
}

func (n *node) startSharedLogClient() error {
	if n.sharedLog == nil {
		return nil
	}
	if err := n.checkServiceFileSystem(); err != nil {
		return err
	}
	if err := n.sharedLog.StartClient(n.loop, n.store, n.options.DataDirectory); err != nil {
		return err
	}
	n.closeFunctions = append(n.closeFunctions, n.sharedLog.Close)
	n.serviceAcceptors = append(n.serviceAcceptors, n.sharedLog.Reporter.AcceptService, n.sharedLog.AcceptService)
	return nil
}

// checkServiceFileSystem refuses a shared log that is less durable than the data directory.
func (n *node) checkServiceFileSystem() error {
	serviceType, err := getFileSystemType(n.options.ServiceDirectory)
	if err != nil {
		return fmt.Errorf("service directory %s: statfs: %w", n.options.ServiceDirectory, err)
	}
	ownType, err := getFileSystemType(n.options.DataDirectory)
	if fileSystem, isUnsafe := unsafeFileSystems[serviceType]; err == nil && isUnsafe && serviceType != ownType {
		return fmt.Errorf("service directory %s is on %s, where %s", n.options.ServiceDirectory, fileSystem.name, fileSystem.hazard)
	}
	return err
}

// needsSharedLog is false once the data directory is complete, and may be moved.
func (n *node) needsSharedLog() bool { return n.replica.IsLoaded() && n.store.NamesGrant() }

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
