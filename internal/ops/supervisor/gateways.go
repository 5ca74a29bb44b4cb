package supervisor

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/faultapi"
)

// GetGatewayLogFile returns the path of the log of the named machine's gateway.
func (d Directory) GetGatewayLogFile(machineName string) string {
	return d.joinPath(logDirectoryName, "gateway-"+machineName+".log")
}

// gatewaySet holds the gateway of each machine that has had a node of this supervisor.
type gatewaySet struct {
	// runners maps each machine's name to its *gatewayRunner.
	runners    sync.Map
	goroutines sync.WaitGroup
	// processes has a key for each *gatewayProcess that has not exited, including the replaced and the inherited ones.
	processes sync.Map
}

func (g *gatewaySet) findRunner(machineName string) (*gatewayRunner, bool) {
	value, _ := g.runners.Load(machineName)
	runner, found := value.(*gatewayRunner)
	return runner, found
}

// requestUpdate lets a gateway follow its machine's nodes, which read the installed binary and the cluster file at each start.
func (g *gatewaySet) requestUpdate(machineName string) {
	if runner, found := g.findRunner(machineName); found {
		runner.requestUpdate()
	}
}

// startGateways starts the runners that the current members need and that do not run yet.
func (s *supervisor) startGateways(ctx context.Context) {
	for _, node := range s.selectNodes(s.cluster.Load()) {
		if _, found := s.gateways.findRunner(node.Machine); !found {
			runner := &gatewayRunner{supervisor: s, machineName: node.Machine, updateRequests: make(chan struct{}, 1), firstUpdate: make(chan error, 1)}
			s.gateways.runners.Store(node.Machine, runner)
			s.gateways.goroutines.Go(func() { runner.superviseGateway(ctx) })
		}
	}
}

// waitForGateways waits for the first start of each gateway. Only RunLocal fails with one, because it prints the address.
// The nodes of a machine must run without theirs.
func (s *supervisor) waitForGateways(ctx context.Context) error {
	for name, runner := range s.gateways.runners.Range {
		select {
		case err := <-runner.(*gatewayRunner).firstUpdate:
			if err != nil && s.machineName == "" {
				return fmt.Errorf("gateway of machine %s: %w; see gateway_port in %s", name, err, s.clusterFile)
			}
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

// stopGateways returns after every gateway has exited, unless cause is ErrReload. The context of the runners must be done.
func (s *supervisor) stopGateways(cause error) {
	s.gateways.goroutines.Wait()
	var exits sync.WaitGroup
	for key := range s.gateways.processes.Range {
		if process := key.(*gatewayProcess); errors.Is(cause, ErrReload) {
			passChild(process.Pid)
		} else {
			stopProcess(process.Process, shutdownTimeout)
			exits.Go(func() { <-process.hasExited })
		}
	}
	exits.Wait()
}

func (s *supervisor) setGatewayFaults(machineName string, faults faultapi.GatewayFaults) error {
	if !s.EnableFaults {
		return adminapi.ErrFaultsDisabled
	}
	err := faults.Validate()
	if runner, found := s.gateways.findRunner(machineName); found && err == nil {
		runner.setFaults(faults)
	}
	return err
}
