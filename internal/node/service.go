package node

import (
	"context"
	"sync"

	"github.com/bellhaven-pay/leasekv/internal/node/localconn"
	"github.com/bellhaven-pay/leasekv/internal/node/servicelink"
	"github.com/bellhaven-pay/leasekv/internal/sys/shm"
)

// connectToService follows openStorage, so that the owner ends before the directory is unlocked.
func (n *node) connectToService() error {
	if n.options.ServiceDirectory == "" {
		return nil
	}
	owner, err := shm.StartOwner()
	if err != nil {
		return err
	}
	if n.faults != nil {
		n.reportFaults(n.faults.GetStatus().Settings)
	}
	listener := localconn.Listener{Address: n.self.GetClientAddress(), Loop: n.loop, Accept: n.server.AcceptConnection}
	n.serviceAcceptors = append(n.serviceAcceptors, listener.AcceptService)
	options := servicelink.Options{Directory: n.options.ServiceDirectory, Acceptors: n.serviceAcceptors, Logger: n.logger}
	ctx, cancel := context.WithCancel(context.Background())
	var client sync.WaitGroup
	client.Go(func() { servicelink.RunClient(ctx, options, n.self.ID, owner) })
	n.closeFunctions = append(n.closeFunctions, func() error {
		cancel()
		client.Wait()
		owner.Close()
		return nil
	})
	return nil
}
