package detour

import (
	"errors"
	"syscall"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
)

// followerDelay is the silence from which a follower gets a detour. Requests rarely need one, and after a cut its
// tunnels and handshakes would compete with those to the leaders.
const followerDelay = 5 * time.Second

var errPathChanged = errors.New("another path to the node has been found")

// Socket is the routing.Socket of a host that takes detours.
type Socket interface {
	// GetRelay returns what Table.GetRelay returned when the socket was dialed.
	GetRelay() string
}

// RouterPaths moves the connections of a host's routers to the present paths of their addresses.
type RouterPaths[P any] struct {
	Table *Table
	// ListGateways returns those to which the host has links.
	ListGateways func() []string
}

// CheckRouter must run every routing.MonitorInterval.
func (p RouterPaths[P]) CheckRouter(router *routing.Router[P]) {
	router.SetDetour(p.Table.GetRelay(router.GetLeader()) != "")
	router.VisitConnections(func(route *routing.Connection[P]) {
		address, gateway := route.GetAddress(), route.GetGatewayAddress()
		relay, isSilent := p.Table.GetRelay(address), route.IsUnresponsive()
		switch isOnPath := route.GetSocket().(Socket).GetRelay() == relay; {
		case !isOnPath && isSilent:
			route.HandleClose(errPathChanged)
		case !isOnPath:
			route.Replace()
		case isSilent:
			if silence := route.GetNodeSilence(); silence >= followerDelay || silence >= routing.SuspicionTimeout && router.MayLead(address) {
				p.searchRelay(router, address)
				p.searchRelay(router, gateway)
			}
		case relay != "":
			if p.Table.CheckAddress(address, nil); p.Table.GetRelay(gateway) == "" {
				p.searchRelay(router, gateway)
			}
		}
	})
}

// CheckFailedDial looks for a detour if a dial of router has failed at once, as without a route.
func (p RouterPaths[P]) CheckFailedDial(router *routing.Router[P], address string, err error) {
	if !errors.Is(err, syscall.ECONNREFUSED) {
		p.searchRelay(router, address)
	}
}

// searchRelay also tries the machines of the shard's members, some of which must reach a leader that has a majority.
func (p RouterPaths[P]) searchRelay(router *routing.Router[P], address string) {
	if address != "" {
		p.Table.CheckAddress(address, func() Candidates { return Candidates{Gateways: p.ListGateways(), Nodes: router.ListMembers()} })
	}
}

// CheckLink must run every routing.MonitorInterval for a link to address that was dialed through relay. It reports whether
// that is still the path.
func (t *Table) CheckLink(address, relay string) (isOnPath bool) {
	if isOnPath = t.GetRelay(address) == relay; isOnPath && relay != "" {
		t.CheckAddress(address, nil)
	}
	return isOnPath
}
