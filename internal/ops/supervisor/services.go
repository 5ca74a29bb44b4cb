package supervisor

import (
	"context"
	"sync"

	"github.com/bellhaven-pay/leasekv/internal/cluster/service"
)

// serviceSet runs the services of each machine that has had a node of this supervisor.
type serviceSet struct {
	stopFunctions map[service.Instance]context.CancelFunc
	group         sync.WaitGroup
}

// startServices starts those that the current members need and that do not run yet.
func (s *supervisor) startServices() {
	cluster := s.cluster.Load()
	for _, node := range s.selectNodes(cluster) {
		for _, kind := range service.SelectKinds(cluster, node.Machine) {
			if instance := (service.Instance{Machine: node.Machine, Kind: kind}); s.services.stopFunctions[instance] == nil {
				ctx, stop := context.WithCancel(context.Background())
				s.services.stopFunctions[instance] = stop
				s.services.group.Go(func() { s.superviseService(ctx, instance) })
			}
		}
	}
}

// stopServices follows the exit of the nodes, which use the services while they hand over.
func (s *serviceSet) stopServices() {
	for _, stop := range s.stopFunctions {
		stop()
	}
	s.group.Wait()
}

// superviseService keeps a service running until ctx is done. Its failure never stops the nodes.
func (s *supervisor) superviseService(ctx context.Context, instance service.Instance) {
	// The error is that of ctx.
	_ = s.superviseChild(ctx, instance.String(), func(bool) (childExit, error) {
		command := s.newChildCommand(instance.Machine, "service", string(instance.Kind))
		exit := s.runChild(ctx, instance.String(), command, func(int) {})
		exit.hasLoaded = true
		return exit, nil
	}, "service exited", "service", instance.Kind, "machine", instance.Machine)
}
