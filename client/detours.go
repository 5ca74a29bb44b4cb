package client

import (
	"context"
	"log/slog"
	"maps"
	"net"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/node/detour"
	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
)

// startDetours lets the client reach a leader through the gateway of another machine while the direct path is down.
func (c *Client) startDetours() {
	table := detour.NewTable(c.ctx, detour.Options{
		DialDirect: c.dialDirect, GetCredentials: c.options.GetCredentials, Logger: slog.New(slog.DiscardHandler),
		ListSeeds: func() []string { return c.options.Addresses },
	})
	c.paths = detour.RouterPaths[*request]{Table: table, ListGateways: c.links.listAddresses}
}

// newDialer returns the function that opens a connection for requests through relay, or directly if that is "".
func (c *Client) newDialer(relay string, onFailure func(error)) respconn.DialFunc {
	return c.options.wrapDialer(func(ctx context.Context, address string) (net.Conn, error) {
		socket, err := c.paths.Table.DialThrough(ctx, relay, address)
		if err != nil && ctx.Err() == nil {
			onFailure(err)
		}
		return socket, err
	})
}

// GetRelay implements detour.Socket.
func (c *connection) GetRelay() string { return c.relay }

func (s *linkSet) listAddresses() []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Keys(s.links))
}

// checkPaths closes the links whose path has changed.
func (s *linkSet) checkPaths(table *detour.Table) {
	s.mutex.Lock()
	links := maps.Clone(s.links) // The table calls listAddresses under its own mutex.
	s.mutex.Unlock()
	for address, link := range links {
		if !table.CheckLink(address, link.relay) {
			link.cancel()
		}
	}
}
