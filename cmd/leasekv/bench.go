package main

import (
	"github.com/spf13/cobra"

	"github.com/bellhaven-pay/leasekv/internal/check/bench"
	"github.com/bellhaven-pay/leasekv/internal/check/bench/console"
	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
)

func newBenchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "bench",
		Short: "Measure a cluster under an open-loop load, and check every answer",
		Long: `Measure a leasekv cluster, or any Redis Cluster, under an open-loop load, and check every answer.

The keys start with --key-prefix. They stay in the cluster, and a later run reuses them.
The exit status is 1 if an answer was wrong or a request failed. Ctrl-C ends the load early.`,
		Example: "  leasekv bench --address 127.0.0.1:7000 --read-rate 400000 --write-rate 25000 --cpus 0-7",
		Args:    cobra.NoArgs,
	}
	addresses := command.Flags().StringSlice("address", bench.NewDefaultOptions().Addresses, "client `HOST:PORT` of one or more nodes")
	securityDirectory := command.Flags().String("security-dir", "", "use TLS and AUTH, with ca.pem and the user's secret in `DIR` (see docs/security.md)")
	settings := console.BindFlags(command.Flags())
	command.Flags().StringSliceVar(&settings.Options.Gateways, "gateways", nil, "send the load to these gateways (`HOST:PORT`) in turn, as a plain client")
	command.Flags().IntVar(&settings.Options.PoolCount, "pools", 0, "divide --connections among this many ordinary pools, each to one of --gateways")
	command.Flags().StringVar((*string)(&settings.Options.PoolOrder), "pool-order", string(bench.PoolLIFO), `idle connection that a pool uses next: "lifo" or "fifo"`)
	command.Flags().BoolVar(&settings.Options.FollowsFeed, "feed", false, "also consume the change feed, and report its lag")
	command.Flags().BoolVar(&settings.Options.IsDirect, "direct", false, "send reads to the nodes, as a cluster client, instead of to the leader's gateway, as the Go client")
	command.Flags().BoolVar(&settings.Options.IsGatewayByShard, "gateway-by-shard", false, "send shard N only to the gateway at index N modulo their count")
	command.RunE = func(command *cobra.Command, _ []string) error {
		settings.Options.Addresses = *addresses
		if *securityDirectory != "" {
			settings.Options.GetCredentials = security.Directory(*securityDirectory).GetOperatorSource()
		}
		return settings.RunLoad(command.Context(), command.OutOrStdout(), command.ErrOrStderr())
	}
	return command
}
