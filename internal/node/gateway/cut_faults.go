package gateway

import (
	"net"
	"net/netip"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/cluster/faultapi"
)

// applyCuts stops new connections to faults.CutMachines, and returns their resolved addresses for eventloop.Loop.CutRemotes.
// It may block.
func (g *gateway) applyCuts(faults faultapi.GatewayFaults) (remotes []netip.AddrPort) {
	addresses := map[string]bool{}
	defer g.options.paths.cuts.SetCuts(addresses, faults.IsCut)
	if len(faults.CutMachines) == 0 {
		return nil
	}
	cluster, err := g.options.LoadCluster()
	if err != nil {
		g.options.Logger.Warn("cannot cut the connections to other machines", "error", err)
		return nil
	}
	for _, node := range cluster.Nodes {
		if slices.Contains(faults.CutMachines, node.Machine) {
			gatewayAddress, _ := cluster.FindGatewayAddress(node.Machine)
			addresses[node.GetClientAddress()], addresses[gatewayAddress] = true, true
		}
	}
	for address := range addresses {
		if resolved, err := net.ResolveTCPAddr("tcp", address); err == nil { // Otherwise it has no connection.
			remotes = append(remotes, netip.AddrPortFrom(resolved.AddrPort().Addr().Unmap(), resolved.AddrPort().Port()))
		}
	}
	return remotes
}
