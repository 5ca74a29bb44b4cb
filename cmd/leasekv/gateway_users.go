package main

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/node/gateway"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
)

// shareUsers makes the gateway follow the users of the cluster.
func (f *gatewayFlags) shareUsers(ctx context.Context, options *gateway.Options) {
	switch cache := configuration.GetInheritedCache(); {
	case options.Security == nil:
	case len(f.seeds) == 0 && cache != "":
		cache.ShareUsers(ctx, options.Security, options.Logger)
		go adminclient.UsersLease{LoadClient: f.loadAdminClient, MachineName: f.machineName, Store: options.Security, Duration: adminclient.UsersConfirmationTimeout}.RenewUntilDone(ctx)
	default:
		var table atomic.Pointer[routing.Table]
		options.OnTable = table.Store
		discoverClient := func(ctx context.Context) (*adminclient.Client, error) {
			return f.discoverAdminClient(ctx, options, table.Load())
		}
		(&adminclient.UsersFollower{DiscoverClient: discoverClient, Store: options.Security, Logger: options.Logger}).StartPolling(ctx)
	}
}

// loadAdminClient returns a client with the certificate and the stored document of the gateway's machine.
func (f *gatewayFlags) loadAdminClient() (*adminclient.Client, error) {
	base, err := topology.LoadCluster(f.clusterFile)
	if err != nil {
		return nil, err
	}
	document, err := configuration.GetInheritedCache().LoadDocument()
	if err != nil {
		return nil, err
	}
	return adminclient.NewMachineClient(base, f.machineName).WithDocument(document)
}

// discoverAdminClient prefers a random shard of table, which may be nil, because the gateway serves without its seeds.
func (f *gatewayFlags) discoverAdminClient(ctx context.Context, options *gateway.Options, table *routing.Table) (*adminclient.Client, error) {
	if len(f.seeds) == 0 {
		cluster, err := f.loadCluster()
		if err != nil {
			return nil, err
		}
		return adminclient.NewMachineClient(cluster, f.machineName).DiscoverClient(ctx)
	}
	seeds := f.seeds
	if table != nil {
		seeds = table.Shards[rand.IntN(len(table.Shards))].Addresses
	}
	return adminclient.NewClientFromOwnSeeds(ctx, seeds, f.securityDirectory, func(cluster *topology.Cluster) error {
		incarnation := cluster.Incarnation.String()
		if cmp.Or(options.ClusterID, cluster.ID) != cluster.ID || !strings.EqualFold(cmp.Or(options.Incarnation, incarnation), incarnation) {
			return fmt.Errorf("it belongs to cluster %q with incarnation %s", cluster.ID, incarnation)
		}
		return nil
	})
}
