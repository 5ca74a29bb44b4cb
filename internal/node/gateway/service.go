package gateway

import (
	"context"

	"github.com/bellhaven-pay/leasekv/internal/node/servicelink"
	"github.com/bellhaven-pay/leasekv/internal/node/sharedlog"
)

// startService accepts the machine's nodes until cancelService. They then connect to the successor.
func (g *gateway) startService(ctx context.Context) error {
	ctx, g.cancelService = context.WithCancel(ctx)
	if g.options.ServiceDirectory == "" {
		return nil
	}
	logServer, err := sharedlog.NewServer(g.options.ServiceDirectory, g.options.Logger)
	if err != nil {
		return err
	}
	g.goroutines.Go(func() {
		if err := logServer.Run(ctx); err != nil {
			g.options.Logger.Error("the shared log has stopped", "error", err)
		}
	})
	options := servicelink.Options{Directory: g.options.ServiceDirectory, Acceptors: []servicelink.Acceptor{g.acceptTables}, Logger: g.options.Logger}
	options.Acceptors = append(options.Acceptors, logServer.AcceptNode)
	g.goroutines.Go(func() { servicelink.RunServer(ctx, options) })
	return nil
}
