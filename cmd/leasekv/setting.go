package main

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/ops/member"
)

func newSettingCommand() *cobra.Command {
	var f operatorFlags
	command := &cobra.Command{
		Use:   "setting",
		Short: "Show and change the settings of a running cluster",
		Long: `Show and change the settings that init or adopt has taken from the cluster file. If one needs new
processes, the machines restart their nodes one after another.
profile=NAME stands for the timing and the read mode of that profile.`,
		Example: "  leasekv setting set --seeds db1:8280 memory_limit_mib=4096 request_id_retention=168h\n  leasekv setting set --seeds db1:8280 profile=fast",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	f.registerOperatorFlags(command)
	command.AddCommand(
		f.newStoreCommand("list", "Show the values that the nodes use", cobra.NoArgs, printSettings),
		f.newStoreCommand("set KEY=VALUE...", "Change settings while the cluster serves", cobra.MinimumNArgs(1), f.changeSettings),
	)
	return command
}

func (f *operatorFlags) changeSettings(ctx context.Context, command *cobra.Command, store *adminclient.DocumentStore, _ *configuration.Document) error {
	settings := topology.Settings{}
	for _, argument := range command.Flags().Args() {
		key, value, found := strings.Cut(argument, "=")
		if !found {
			return fmt.Errorf("argument %q must have the form KEY=VALUE", argument)
		}
		if value = strings.Trim(value, `"`); key != "profile" {
			settings[key] = value
		} else if profile, err := topology.ListProfileSettings(value); err != nil {
			return err
		} else {
			maps.Copy(settings, profile)
		}
	}
	err := member.ChangeSettings(ctx, store, settings, member.Options{Command: formatCommand(command), Parallelism: f.parallelism, OnProgress: newLinePrinter(command)})
	if err != nil {
		return err
	}
	return printSettings(ctx, command, store, store.GetClient().GetDocument())
}

// printSettings prints several rows for a key whose value differs between the machines.
func printSettings(ctx context.Context, command *cobra.Command, store *adminclient.DocumentStore, document *configuration.Document) error {
	nodes := store.GetClient().GetCluster().Nodes
	responses, _ := store.GetClient().CollectDetails(ctx, nodes) // The table describes the nodes that respond.
	for _, name := range store.GetClient().GetCluster().GetMachineNames() {
		correctGatewayPort(ctx, store.GetClient(), name, responses)
	}
	table, shared, binding := newTable(command.OutOrStdout(), "KEY\tVALUE\tSOURCE"), document.ListSettings(true), document.ListBindingSettings()
	for _, key := range slices.Sorted(maps.Keys(store.GetClient().GetCluster().ListSettings())) {
		machines := map[string][]string{}
		for _, node := range nodes {
			if value, found := responses[node].Settings[key]; found && topology.IsChangeableSetting(key) && !slices.Contains(machines[value], node.Machine) {
				machines[value] = append(machines[value], node.Machine)
			}
		}
		for _, value := range slices.Sorted(maps.Keys(machines)) {
			var source string
			_, isShared := shared[key]
			switch expected, isBinding := binding[key]; {
			case !isBinding:
				source = "cluster file"
			case value != expected:
				source = "outdated"
			case isShared:
				source = "setting set"
			default:
				source = "init or adopt"
			}
			if len(machines) > 1 {
				source += " on " + strings.Join(machines[value], ", ")
			}
			if key == "feed_size_mib" && value == "" {
				value = fmt.Sprint(float64(store.GetClient().GetCluster().ComputeFeedCapacity()) / (1 << 20))
			}
			fmt.Fprintf(table, "%s\t%s\t%s\n", key, cmp.Or(value, "-"), source)
		}
	}
	return table.Flush()
}

// correctGatewayPort replaces the gateway_port of the named machine's responses, which repeat the stored one, if its gateway still has another.
func correctGatewayPort(ctx context.Context, client *adminclient.Client, name string, responses map[topology.Node]adminapi.ConfigurationResponse) {
	cluster := client.GetCluster()
	nodes := slices.DeleteFunc(slices.Clone(cluster.GetMachineNodes(name)), func(node topology.Node) bool { return responses[node].Settings == nil })
	if len(nodes) == 0 {
		return
	}
	status, _ := client.GetGatewayStatus(ctx, name) // Without a response, the nodes' value stays.
	if status == nil || status.UpdateError == "" {
		return
	}
	var value string
	_, portText, _ := net.SplitHostPort(status.Address)
	if actual, err := strconv.Atoi(portText); err == nil && status.Report != nil {
		expected, _ := cluster.FindGatewayPort(name)
		value = strconv.Itoa(cluster.GatewayPort + actual - expected)
	}
	for _, node := range nodes {
		responses[node].Settings["gateway_port"] = value
	}
}
