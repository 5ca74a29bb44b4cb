// Package injector applies faults to the nodes of a running cluster: settings through the admin
// API, and pauses and kills through signals. Nodes refuse both without --enable-faults.
package injector

import (
	"context"
	"errors"
	"sync"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/faultapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
)

// Injector injects faults into one cluster. It is safe for concurrent use.
type Injector struct {
	client    *adminclient.Client
	directory supervisor.Directory
	// nodeLocks maps each raft.NodeID to the mutex that serializes changes of its settings.
	nodeLocks sync.Map
}

// New returns an injector. directory is needed only for KillAndHold, and may be empty.
func New(client *adminclient.Client, directory supervisor.Directory) *Injector {
	return &Injector{client: client, directory: directory}
}

// Change modifies the fault settings of one node.
type Change func(settings *faultapi.Settings)

// ApplyChanges reads, changes and writes the settings of each node, so that faults accumulate.
func (i *Injector) ApplyChanges(ctx context.Context, nodes []topology.Node, changes ...Change) error {
	return adminclient.ForEachNode(nodes, func(node topology.Node) error { return i.applyToNode(ctx, node, changes...) })
}

func (i *Injector) applyToNode(ctx context.Context, node topology.Node, changes ...Change) error {
	defer i.lockNode(node).Unlock()
	status, err := i.client.GetFaults(ctx, node)
	if err != nil {
		return err
	}
	for _, change := range changes {
		change(&status.Settings)
	}
	return i.client.SetFaults(ctx, node, status.Settings)
}

func (i *Injector) lockNode(node topology.Node) *sync.Mutex {
	value, _ := i.nodeLocks.LoadOrStore(node.ID, &sync.Mutex{})
	lock := value.(*sync.Mutex)
	lock.Lock()
	return lock
}

// HealNodes ends every fault of the nodes: it releases holds, resumes paused processes and clears the
// settings. It retries until ctx is done, because a node may be restarting.
func (i *Injector) HealNodes(ctx context.Context, nodes []topology.Node) error {
	return adminclient.ForEachNode(nodes, func(node topology.Node) error {
		if i.directory != "" {
			if err := i.directory.ReleaseNode(node.ID); err != nil {
				return err
			}
		}
		if err := i.resumeNode(node); err != nil && !errors.Is(err, adminclient.ErrNoProcess) {
			return err
		}
		return adminclient.RetryUntilSuccess(ctx, func() error {
			defer i.lockNode(node).Unlock()
			err := i.client.SetFaults(ctx, node, faultapi.Settings{})
			if errors.Is(err, adminapi.ErrFaultsDisabled) {
				return adminclient.MarkPermanent(err)
			}
			return err
		})
	})
}
