package gateway

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/discovery"
	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

const (
	discoveryRetryInterval = 100 * time.Millisecond
	// discoveryLogInterval also exceeds the time in which the nodes of a starting machine open their ports.
	discoveryLogInterval = 5 * time.Second
)

var errSeedIsNoNode = errors.New("the seeds must be client addresses of nodes, not of gateways")

// trackCluster finds the cluster, and keeps the workers' slot map current until ctx is done. It does not run on a loop.
// It fails only if the seeds of a gateway without a machine are no nodes.
func (g *gateway) trackCluster(ctx context.Context) error {
	for logTime := time.Now(); ctx.Err() == nil; clock.SleepUntilDone(ctx, discoveryRetryInterval) {
		tracker, table, err := g.discoverCluster(ctx)
		if err == nil {
			g.postToWorkers(func(w *worker) { w.backend.tracker = tracker })
			g.AdoptTable(table)
			close(g.foundCluster)
			tracker.TrackCluster(ctx, table, g)
		} else if errors.Is(err, errSeedIsNoNode) && g.options.MachineName == "" {
			return err
		} else if time.Since(logTime) >= discoveryLogInterval {
			logTime = time.Now()
			g.options.Logger.Warn("cannot fetch the slot map", "error", err)
		}
	}
	return nil
}

func (g *gateway) discoverCluster(ctx context.Context) (*discovery.Tracker, *routing.Table, error) {
	seeds, err := g.options.ListSeeds()
	if err != nil {
		return nil, nil, err
	}
	incarnation := g.options.Incarnation
	if g.options.LoadCluster != nil { // The supervisor records each init and restore of the machine.
		cluster, err := g.options.LoadCluster()
		if err != nil {
			return nil, nil, err
		} else if cluster.Incarnation != 0 {
			incarnation = cluster.Incarnation.String()
		}
	}
	tracker, table, err := discovery.DiscoverCluster(ctx, discovery.Options{
		Addresses: seeds, ClusterID: g.options.ClusterID, Incarnation: incarnation, RetryTimeout: g.options.RetryTimeout,
		DialConnection: respconn.NewSecureDialer(g.options.paths.detours.DialAddress, g.options.GetCredentials),
	})
	if err == nil && !tracker.HasClusterID() {
		err = fmt.Errorf("%w: INFO of %s has no cluster_id", errSeedIsNoNode, strings.Join(seeds, ","))
	} else if err == nil && tracker.GetIncarnation() == "" {
		err = errors.New("the nodes have not joined a cluster yet")
	}
	return tracker, table, err
}

// adoptIncarnation closes the connections that have pinned another incarnation than that of the tracker.
func (w *worker) adoptIncarnation() {
	w.backend.incarnation = w.backend.tracker.GetIncarnation()
	w.server.SetIncarnation(w.backend.incarnation)
}

// verifyIdentity accepts no node of a restored cluster before adoptIncarnation, because the tracker follows it on another goroutine.
func (b *backend) verifyIdentity(node routing.Identity, shard int) error {
	err := b.tracker.VerifyIdentity(node, shard)
	if err == nil && b.tracker.GetIncarnation() != b.incarnation {
		return errors.New("the gateway has yet to close the connections of the previous incarnation")
	}
	return err
}

// AdoptTable implements discovery.Observer.
func (g *gateway) AdoptTable(table *routing.Table) {
	if g.options.OnTable != nil {
		g.options.OnTable(table)
	}
	g.postToWorkers(func(w *worker) {
		w.adoptIncarnation()
		w.backend.adoptTable(table)
	})
}

// GetLeader implements discovery.Observer.
func (g *gateway) GetLeader(shardIndex int) (address string) {
	if g.loop.Call(context.Background(), func() { address = g.workers[0].backend.shards[shardIndex].main.router.GetLeader() }) != nil {
		return ""
	}
	return address
}

// CloseConnections implements discovery.Observer.
func (g *gateway) CloseConnections(cause error) {
	g.postToWorkers(func(w *worker) {
		w.adoptIncarnation()
		w.backend.visitRouters(func(_ int, router *router) { router.CloseConnections(cause) })
	})
}
