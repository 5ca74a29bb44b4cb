package monitor

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/faultapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/health"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/node/adminserver"
)

func (h *handler) addMachineRoutes() {
	h.routes.HandleFunc("GET "+adminapi.GatewayCheckPath, h.serveGatewayCheck)
	h.routes.Handle("GET "+adminapi.MachinePath, adminserver.HandleQuery(func(context.Context) (adminapi.MachineStatus, error) {
		return h.GetMachineStatus(), nil
	}))
	h.routes.Handle("POST "+adminapi.GatewayFaultsPath, adminserver.HandleCommand(func(_ context.Context, faults faultapi.GatewayFaults) error {
		return h.SetGatewayFaults(faults)
	}))
}

func (h *handler) serveGatewayCheck(writer http.ResponseWriter, _ *http.Request) {
	if err := h.checkGateway(); err != nil {
		http.Error(writer, "not ready: "+err.Error(), http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(writer, "ready")
}

// checkGateway returns an error if new connections are better off at another gateway. The state of the shards
// does not count, because it is the same everywhere. The texts are constant, because the check needs no login.
func (h *handler) checkGateway() error {
	gateway, nodes := h.machine.getValue().Gateway, h.GetClient().GetCluster().GetMachineNodes(h.Machine.Name)
	switch {
	case gateway == nil:
		return errors.New("the machine has no gateway")
	case gateway.Report == nil || gateway.Faults.IsCut:
		return errors.New("the gateway does not respond")
	case gateway.Report.ShardCount == 0:
		return errors.New("the gateway has no slot map")
	case !slices.ContainsFunc(nodes, func(node topology.Node) bool { return !node.IsDrained }):
		return errors.New("the machine is drained or has no nodes")
	case !slices.ContainsFunc(h.samples.getValue(), func(sample nodeSample) bool { return !health.IsIsolated(sample.status) }):
		return errors.New("the machine receives no message from any other")
	}
	return nil
}
