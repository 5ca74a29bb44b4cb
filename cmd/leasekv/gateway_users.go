package main

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/node/gateway"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
)

// shareUsers makes the gateway follow the users of the cluster.
func (f *gatewayFlags) shareUsers(ctx context.Context, options gateway.Options) {
	switch cache := configuration.GetInheritedCache(); {
	case options.Security == nil:
	case len(f.seeds) == 0 && cache != "":
		cache.ShareUsers(ctx, options.Security, options.Logger)
	default:
		discoverClient := func(ctx context.Context) (*adminclient.Client, error) { return f.discoverAdminClient(ctx, options) }
		(&adminclient.UsersFollower{DiscoverClient: discoverClient, Store: options.Security, Logger: options.Logger}).StartPolling(ctx)
	}
}

func (f *gatewayFlags) discoverAdminClient(ctx context.Context, options gateway.Options) (*adminclient.Client, error) {
	if len(f.seeds) == 0 {
		cluster, err := f.loadCluster()
		if err != nil {
			return nil, err
		}
		return adminclient.NewMachineClient(cluster, f.machineName).DiscoverClient(ctx)
	}
	return adminclient.NewClientFromOwnSeeds(ctx, f.seeds, f.securityDirectory, func(cluster *topology.Cluster) error {
		incarnation := cluster.Incarnation.String()
		if cmp.Or(options.ClusterID, cluster.ID) != cluster.ID || !strings.EqualFold(cmp.Or(options.Incarnation, incarnation), incarnation) {
			return fmt.Errorf("it belongs to cluster %q with incarnation %s", cluster.ID, incarnation)
		}
		return nil
	})
}
