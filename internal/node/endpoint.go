package node

import (
	"github.com/bellhaven-pay/leasekv/internal/cluster/service"
	"github.com/bellhaven-pay/leasekv/internal/node/endpoint"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
)

// shareWithEndpoint returns replica.Options.Sharing, which is nil unless a supervisor runs an endpoint for the node.
func (n *node) shareWithEndpoint() *replica.Sharing {
	machine, isSupervised := service.GetInheritedMachine()
	if !isSupervised || !n.options.Cluster.HasEndpoint(machine.Name) {
		return nil
	}
	options := endpoint.ProviderOptions{
		Loop: n.loop, Socket: machine.FormatSocket(service.Endpoint), ID: n.self.ID, Shard: n.self.Shard, Logger: n.logger,
		Accept: func(stream *eventloop.Conn) eventloop.Handler { return n.server.AcceptForwarded(stream) },
	}
	if n.faults != nil {
		options.RecordDirectory = n.options.DataDirectory
	}
	var err error
	if n.endpoint, err = endpoint.NewProvider(options); err != nil {
		n.logger.Warn("cannot share memory with the endpoint, so clients must connect to this node", "error", err)
		return nil
	}
	n.closeFunctions = append(n.closeFunctions, n.endpoint.Close)
	sharing := n.endpoint.NewSharing()
	if n.faults != nil {
		sharing.GetConversion = n.faults.GetClock().GetConversion
	}
	return sharing
}

func (n *node) updateEndpointStatus() {
	if n.endpoint == nil {
		return
	}
	history := n.replica.GetHistory()
	n.endpoint.SetStatus(endpoint.Status{
		HasJoined: n.members.origin.Load() != nil, Origin: history.Origin, BackupSource: history.BackupSource,
		AreClientsCut: n.loop.AreClientsCut(), RequiresClientLease: n.options.Cluster.RequiresClientLease,
	})
}

func (n *node) countEndpointReads() uint64 {
	if n.endpoint == nil {
		return 0
	}
	return n.endpoint.CountReads()
}
