package gateway

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/node/detour"
	"github.com/bellhaven-pay/leasekv/internal/node/server"
)

// A gateway relays at most one tunnel for tunnelDivisor connections that it could hand over.
const tunnelDivisor = 8

var _ server.TunnelBackend = (*backend)(nil)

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
	p.detours = detour.NewTable(ctx, detour.Options{
		DialDirect: p.cuts.DialAddress, GetCredentials: options.GetCredentials, ListSeeds: options.listRelaySeeds, Logger: options.Logger,
	})
	p.relay = &detour.Relay{DialDirect: p.cuts.DialAddress, LoadCluster: options.LoadCluster, MaxTunnelCount: int64(server.LimitRelayedConnections(DefaultMaxConnections) / tunnelDivisor)}
	p.relayContext, p.stopRelaying = context.WithCancel(ctx)
	return p
}

// listRelaySeeds returns none if they cannot be loaded, because a search then still has the shard's members.
func (o *Options) listRelaySeeds() (seeds []string) {
	if o.LoadCluster == nil {
		seeds, _ = o.ListSeeds()
	} else if cluster, err := o.LoadCluster(); err == nil {
		seeds = cluster.ListSeedAddresses(0)
	}
	return seeds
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

func (b *backend) getRouterPaths() detour.RouterPaths[*request] {
	return detour.RouterPaths[*request]{Table: b.options.paths.detours, ListGateways: func() []string { return slices.Collect(maps.Keys(b.linkRelays)) }}
}

// checkPaths runs every routing.MonitorInterval. It moves each connection and link to the present path of its address.
func (b *backend) checkPaths() {
	paths := b.getRouterPaths()
	b.visitRouters(func(_ int, router *router) { paths.CheckRouter(router) })
	for address, relay := range b.linkRelays {
		if !paths.Table.CheckLink(address, relay) {
			delete(b.linkRelays, address)
			b.links.CloseLinkTo(address)
		}
	}
}

// GetRelay implements detour.Socket.
func (c *nodeConnection) GetRelay() string { return c.relay }

func (c *nodeConnection) checkFailedDial(err error) {
	c.shard.backend.getRouterPaths().CheckFailedDial(c.shard.router, c.route.GetAddress(), err)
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
