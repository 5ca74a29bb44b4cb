package gateway

import (
	"context"
	"errors"
	"maps"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/faultapi"
	"github.com/bellhaven-pay/leasekv/internal/node/machinelink"
	"github.com/bellhaven-pay/leasekv/internal/node/servicelink"
	"github.com/bellhaven-pay/leasekv/internal/node/sharedlog"
	"github.com/bellhaven-pay/leasekv/internal/shard/grant"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
)

// serviceParts are set before the event loops run. The pointers are nil without the shared log.
type serviceParts struct {
	service *sharedlog.Server
	// linkDiversion passes the connections of other machines' services to service.
	linkDiversion *eventloop.Diversion
	commits       grant.CommitTable
}

// startService accepts the machine's nodes until cancelService. They then connect to the successor.
func (g *gateway) startService(ctx context.Context) error {
	ctx, g.cancelService = context.WithCancel(ctx)
	if g.options.ServiceDirectory == "" {
		return nil
	}
	options := servicelink.Options{Directory: g.options.ServiceDirectory, Acceptors: []servicelink.Acceptor{g.acceptTables, g.options.localDialer.AcceptNode}, Logger: g.options.Logger}
	if servicelink.IsLogEnabled() {
		if err := g.startSharedLog(ctx); err != nil {
			return err
		}
		options.Acceptors = append(options.Acceptors, g.service.ListAcceptors()...)
	}
	g.goroutines.Go(func() { servicelink.RunServer(ctx, options) })
	return nil
}

func (g *gateway) startSharedLog(ctx context.Context) (err error) {
	linkOptions := machinelink.Options{MachineName: g.options.MachineName, LoadCluster: g.options.LoadCluster, Logger: g.options.Logger}
	if g.service, err = sharedlog.NewServer(sharedlog.Options{Directory: g.options.ServiceDirectory, Commits: &g.commits, CPULoad: &g.cpuLoad, Options: linkOptions}); err != nil {
		return err
	}
	g.linkDiversion = g.service.NewDiversion()
	for _, w := range g.workers {
		w.backend.writes.port = g.service.OpenWritePort(w.loop, w.backend.writes.finishWrite)
	}
	g.updateServiceCertificates()
	g.goroutines.Go(func() {
		if err := g.runService(ctx); err != nil {
			g.options.Logger.Error("the shared log has stopped", "error", err)
		}
	})
	return nil
}

// newAcceptFunction returns that of a new connection, which may be a client's or a link.
func (g *gateway) newAcceptFunction(w *worker) func(*eventloop.Conn) eventloop.Handler {
	return func(socket *eventloop.Conn) eventloop.Handler {
		socket.SetDiversion(g.linkDiversion)
		return w.server.AcceptConnection(socket)
	}
}

func (g *gateway) updateServiceCertificates() {
	if store := g.options.Security; store != nil && g.service != nil {
		g.service.SetCertificates(store.GetState().Certificates)
	}
}

// addServiceReport applies faults to the service, and adds its counters to report.
func (g *gateway) addServiceReport(ctx context.Context, faults faultapi.GatewayFaults, report *adminapi.GatewayReport) error {
	if g.service == nil {
		return nil
	}
	counters, err := g.service.ExchangeReport(ctx, faults)
	if maps.Copy(report.Counters, counters); errors.Is(err, eventloop.ErrStopped) {
		return nil
	}
	return err
}
