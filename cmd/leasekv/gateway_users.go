package main

import (
	"cmp"
	"context"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/node/gateway"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
)

// shareUsers makes the gateway follow the users of the configuration document.
func (f *gatewayFlags) shareUsers(ctx context.Context, options gateway.Options) {
	switch cache := configuration.GetInheritedCache(); {
	case options.Security == nil:
	case len(f.seeds) > 0:
		adminclient.ShareUsers(ctx, f.seeds, f.securityDirectory, func(cluster *topology.Cluster) bool {
			return cmp.Or(options.ClusterID, cluster.ID) == cluster.ID
		}, options.Security, options.Logger)
	case cache != "":
		cache.ShareUsers(ctx, options.Security, options.Logger)
	}
}
