package gateway

import (
	"context"
	"errors"
	"maps"
	"slices"
	"syscall"

	"github.com/bellhaven-pay/leasekv/internal/node/detour"
	"github.com/bellhaven-pay/leasekv/internal/node/server"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
)

// A gateway relays at most one tunnel for tunnelDivisor connections that it could hand over.
const tunnelDivisor = 8

var (
	_ server.TunnelBackend = (*backend)(nil)

	errPathChanged = errors.New("another path to the node has been found")
)

// paths is common to the workers. It opens their connections, and relays those of other gateways.
type paths struct {
	cuts    *detour.Cuts
	detours *detour.Table
	relay   *detour.Relay
	// relayContext ends when the gateway begins to drain.
	relayContext context.Context
	stopRelaying context.CancelFunc
}

func newPaths(ctx context.Context, options *Options) *paths {
	p := &paths{cuts: new(detour.Cuts)}
	p.detours = detour.NewTable(ctx, detour.Options{DialDirect: p.cuts.DialAddress, GetCredentials: options.GetCredentials, Logger: options.Logger})
	p.relay = &detour.Relay{DialDirect: p.cuts.DialAddress, LoadCluster: options.LoadCluster, MaxTunnelCount: int64(server.LimitRelayedConnections(DefaultMaxConnections) / tunnelDivisor)}
	p.relayContext, p.stopRelaying = context.WithCancel(ctx)
	return p
}

// CheckTunnels implements server.TunnelBackend.
func (b *backend) CheckTunnels() error {
	if b.options.LoadCluster == nil {
		return errors.New("CLIENT TUNNEL needs the gateway of one of the cluster's machines")
	}
	return nil
}

// ServeTunnels implements server.TunnelBackend.
func (b *backend) ServeTunnels(fd int, earlierReplies []byte) {
	p := b.options.paths
	go p.relay.ServeSession(p.relayContext, fd, earlierReplies)
}

// checkPaths runs every routing.MonitorInterval. It moves each connection and link to the present path of its address.
func (b *backend) checkPaths() {
	detours := b.options.paths.detours
	b.visitRouters(func(_ int, router *router) {
		router.VisitConnections(func(route *routing.Connection[*request]) {
			relay, isSilent := detours.GetRelay(route.GetAddress()), route.IsUnresponsive()
			switch isOnPath := route.GetSocket().(*nodeConnection).relay == relay; {
			case !isOnPath && isSilent:
				route.HandleClose(errPathChanged)
			case !isOnPath:
				route.Replace()
			case isSilent:
				detours.CheckAddress(route.GetAddress(), func() detour.Candidates { return b.listCandidates(router) })
				b.checkLinkPath(route, router)
			case relay != "":
				if detours.CheckAddress(route.GetAddress(), nil); detours.GetRelay(route.GetGatewayAddress()) == "" {
					b.checkLinkPath(route, router)
				}
			}
		})
	})
	for address, relay := range b.linkRelays {
		if detours.GetRelay(address) != relay {
			delete(b.linkRelays, address)
			b.links.CloseLinkTo(address)
		} else if relay != "" {
			detours.CheckAddress(address, nil)
		}
	}
}

// listCandidates includes the shard's members, some of which must reach a leader that has a majority.
func (b *backend) listCandidates(router *router) detour.Candidates {
	return detour.Candidates{Gateways: slices.Collect(maps.Keys(b.linkRelays)), Nodes: router.ListMembers()}
}

// checkLinkPath looks for a detour to the gateway of the machine of route.
func (b *backend) checkLinkPath(route *routing.Connection[*request], router *router) {
	if address := route.GetGatewayAddress(); address != "" {
		b.options.paths.detours.CheckAddress(address, func() detour.Candidates { return b.listCandidates(router) })
	}
}

// checkFailedDial looks for a detour if the dial of c has failed at once, as without a route.
func (c *nodeConnection) checkFailedDial(err error) {
	if !errors.Is(err, syscall.ECONNREFUSED) {
		b := c.shard.backend
		b.options.paths.detours.CheckAddress(c.route.GetAddress(), func() detour.Candidates { return b.listCandidates(c.shard.router) })
	}
}

// preparePath opens a tunnel if relay is not empty, and otherwise waits for the end of an injected cut. It may block.
func (p *paths) preparePath(address, relay string) (fd int, isTunnel bool, err error) {
	if isTunnel = relay != ""; isTunnel {
		fd, err = p.detours.OpenSocket(relay, address)
	} else {
		ctx, cancel := context.WithTimeout(context.Background(), dialTimeout)
		defer cancel()
		err = p.cuts.WaitForPath(ctx, address)
	}
	if err != nil {
		return -1, false, connectError{err}
	}
	return fd, isTunnel, nil
}
