package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/node/server"
	"github.com/bellhaven-pay/leasekv/internal/node/servicelink"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
)

// Each gateway listens on an abstract Unix socket that is named after its address. A successor connects to it, and
// receives the listener and then each connection, between two of its requests (journal/gateway-handover.md).

const (
	// handoverTimeout bounds the wait for a successor's request, and for its last reads.
	handoverTimeout = 5 * time.Second
	// maxDiscoveryDelay is how long a successor leaves the clients where they are while it has no slot map or no confirmed users.
	maxDiscoveryDelay = 3 * time.Second
)

func getHandoverAddress(listenAddress string) *net.UnixAddr {
	return &net.UnixAddr{Net: "unix", Name: adminapi.FormatHandoverName(listenAddress)}
}

func (g *gateway) openListener(ctx context.Context) error {
	address, err := net.ResolveTCPAddr("tcp", g.options.ListenAddress)
	if err != nil {
		return fmt.Errorf("listen on %s: %w", g.options.ListenAddress, err)
	}
	if g.options.ReplacesRunning {
		// A refused dial means that no gateway runs.
		if socket, dialErr := net.DialUnix("unix", nil, getHandoverAddress(address.String())); dialErr == nil {
			context.AfterFunc(ctx, func() { socket.Close() })
			if err = g.replacePredecessor(ctx, handoverChannel{socket}); err != nil {
				socket.Close()
				err = fmt.Errorf("replace the gateway at %s: %w", address, err)
			}
		}
	}
	if g.listener == nil { // The predecessor may have been exiting.
		var listenErr error
		if g.listener, listenErr = g.loop.Listen(address.String(), eventloop.PriorityClient, g.acceptConnection); listenErr != nil {
			return errors.Join(err, listenErr)
		}
	}
	g.listenForSuccessor(ctx)
	return nil
}

// waitForReadiness returns once all of conditions are closed, or after maxDiscoveryDelay.
func waitForReadiness(ctx context.Context, conditions ...<-chan struct{}) {
	ctx, cancel := context.WithTimeout(ctx, maxDiscoveryDelay)
	defer cancel()
	for _, condition := range conditions {
		select {
		case <-condition:
		case <-ctx.Done():
		}
	}
}

func (g *gateway) replacePredecessor(ctx context.Context, predecessor handoverChannel) error {
	if err := servicelink.CheckUser(predecessor.UnixConn); err != nil {
		return err
	}
	if g.options.Supervisor != nil {
		if err := predecessor.checkParent(); err != nil {
			return err
		}
	}
	waitForReadiness(ctx, g.foundCluster, g.confirmedUsers)
	if err := g.getSeedError(); err != nil {
		return err
	}
	fd, err := predecessor.requestListener()
	if err != nil {
		return err
	}
	if g.listener, err = g.loop.AdoptListener(fd, eventloop.PriorityClient, g.acceptConnection); err != nil {
		return err
	}
	g.hasPredecessor.Store(true)
	g.goroutines.Go(func() { g.receiveConnections(ctx, predecessor) })
	return nil
}

func (g *gateway) receiveConnections(ctx context.Context, predecessor handoverChannel) {
	defer g.hasPredecessor.Store(false)
	for connectionCount := 0; ; connectionCount++ {
		fd, state, err := predecessor.receiveSocket()
		if errors.Is(err, io.EOF) || ctx.Err() != nil {
			g.options.Logger.Info("the previous gateway has ended", "adopted_connections", connectionCount)
			return
		} else if err != nil {
			g.options.Logger.Error("cannot receive the connections of the previous gateway", "error", errors.Join(err, predecessor.Close()))
			return
		}
		w := g.assignConnection()
		w.loop.Post(func() {
			if err := w.server.AdoptConnection(w.loop, fd, state); err != nil {
				g.options.Logger.Warn("cannot continue a connection of the previous gateway", "error", err)
			}
		})
	}
}

func (g *gateway) listenForSuccessor(ctx context.Context) {
	listener, err := net.ListenUnix("unix", getHandoverAddress(g.listener.GetAddress()))
	if err != nil {
		g.options.Logger.Warn("no other gateway will be able to replace this one", "error", err)
		g.cancelHandover = func() {}
		return
	}
	g.cancelHandover = func() { listener.Close() }
	context.AfterFunc(ctx, g.cancelHandover)
	g.goroutines.Go(func() {
		for {
			socket, err := listener.AcceptUnix()
			if errors.Is(err, net.ErrClosed) {
				return
			} else if err == nil {
				err = errors.Join(g.serveSuccessor(ctx, handoverChannel{socket}), socket.Close())
			}
			if err != nil {
				g.options.Logger.Warn("the handover to another gateway failed", "error", err)
				clock.SleepUntilDone(ctx, discoveryRetryInterval)
			}
		}
	})
}

// serveSuccessor returns after ctx is done, unless the successor is refused.
func (g *gateway) serveSuccessor(ctx context.Context, successor handoverChannel) error {
	if err := successor.waitForRequest(); err != nil {
		return err
	}
	var listenerFD int
	var err error
	if callErr := g.loop.Call(context.Background(), func() { listenerFD, err = g.listener.DuplicateSocket() }); callErr != nil || err != nil {
		return cmp.Or(callErr, err)
	}
	g.cancelHandover() // The successor binds the same name.
	if err := successor.sendSocket(listenerFD, server.EncodeScripts()); err != nil {
		g.loop.Post(func() { g.listenForSuccessor(ctx) })
		return err
	}
	type message struct {
		fd    int
		state []byte
	}
	// The predecessor's connections can add to this gateway's own.
	messages := make(chan message, 2*g.options.MaxConnections+1)
	g.loop.Post(func() {
		g.options.Logger.Info("handing over to another gateway", "connections", g.sumStatistics(g.workers[0]).connections.ConnectedClients)
		g.postToWorkers(func(w *worker) {
			w.server.HandOverConnections(func(fd int, state []byte) { messages <- message{fd, state} })
		})
		g.beginDrain(ctx, newReplacementSchedule(g.options.RetryTimeout))
	})
	context.AfterFunc(ctx, func() { // The loop has stopped.
		close(messages)
		_ = successor.SetDeadline(time.Now().Add(handoverTimeout)) // It fails only after Close.
	})
	for next := range messages {
		err = cmp.Or(err, successor.sendSocket(next.fd, next.state))
	}
	return err
}
