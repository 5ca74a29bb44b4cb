package gateway

import (
	"context"

	"github.com/bellhaven-pay/leasekv/internal/node/servicelink"
)

// startService accepts the machine's nodes until cancelService. They then connect to the successor.
func (g *gateway) startService(ctx context.Context) {
	ctx, g.cancelService = context.WithCancel(ctx)
	if g.options.ServiceDirectory == "" {
		return
	}
	options := servicelink.Options{Directory: g.options.ServiceDirectory, Logger: g.options.Logger}
	g.goroutines.Go(func() { servicelink.RunServer(ctx, options) })
}
