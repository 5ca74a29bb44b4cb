package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/ops/reconciler"
)

// recoverGroup replaces a configuration group that has no leader or a fork, and returns the store of the group that serves afterwards.
func (r recoverCommand) recoverGroup(ctx context.Context, store *adminclient.DocumentStore) (*adminclient.DocumentStore, error) {
	output := r.output
	recovery, err := reconciler.PlanGroupRecovery(ctx, store, r.users)
	if err != nil || !recovery.IsNeeded {
		return store, err
	}
	printGroupRecovery(output, recovery)
	if len(recovery.SilentMachines) > 0 && !r.options.RemovesUnreachable {
		return store, fmt.Errorf("configuration group: machines that do not respond (%s) may hold a newer revision: start them, or add --remove-unreachable if they are permanently down",
			strings.Join(recovery.SilentMachines, ", "))
	}
	if err := checkServingAddresses(ctx, store.GetClient()); err != nil {
		return store, err
	}
	if !r.isForced {
		return store, errors.New("recovery is needed for the configuration group; nothing was modified: add --force to proceed")
	}
	stopReports := reportGroupFailures(ctx, output, store.GetClient())
	recovered, err := recovery.StartEpoch(ctx)
	stopReports()
	if err != nil {
		return store, err
	}
	fmt.Fprintln(output, describeGroup(recovered.GetClient().GetDocument()))
	return recovered, nil
}

var errOutdatedAddresses = errors.New("restart the running machines with a copy of the newest cluster file that has the current addresses, and use it for this command; nothing was modified")

// checkServingAddresses returns an error if a node of a shard with a majority of logs has other addresses than client, and would take
// those of client from a copy of its cluster file. A new group commits the leader's addresses in a revision that overrides that file.
func checkServingAddresses(ctx context.Context, client *adminclient.Client) error {
	cluster, shards := client.GetCluster(), client.GetClusterStatus(ctx).Shards
	return adminclient.ForEachNode(cluster.Nodes, func(node topology.Node) error {
		expected := cluster.GetLayout(node.Shard)
		if !hasMajorityOfLogs(shards[node.Shard]) {
			return nil
		}
		actual, _ := client.FetchLayout(ctx, node) // A node that does not respond reads its file at its next start.
		if err := expected.CheckAddresses(actual); err != nil && actual.Revision.Number == expected.Revision.Number {
			return fmt.Errorf("the addresses of shard %d on machine %s differ from those of this command: %w", node.Shard, node.Machine, errOutdatedAddresses)
		}
		return nil
	})
}

func hasMajorityOfLogs(shard adminclient.ShardStatus) bool {
	logCount := 0
	for _, member := range shard.Members {
		if member.Status != nil && member.Status.Replica.LastIndex > 0 {
			logCount++
		}
	}
	return logCount > len(shard.Members)/2
}

func printGroupRecovery(output io.Writer, recovery reconciler.GroupRecovery) {
	revision := recovery.GetDocument().Revision
	if !recovery.IsForked {
		fmt.Fprintf(output, "The configuration group cannot elect a leader.\nA new group continues from revision %v, the newest that a responding machine holds.\n"+
			"Its plans end, and any later change is undone, except for one of users that a command on this host has saved.\n\n", revision)
		return
	}
	fmt.Fprintf(output, "The machines hold a configuration that is not in the log of the configuration group, because a volume was rolled back.\n"+
		"A new group continues from revision %v of that log. Its plans end, and the settings of the other history are undone.\n", revision)
	if len(recovery.RemovedUsers) > 0 {
		fmt.Fprintf(output, "The users about which the histories disagree are removed (%s): add again those that need access.\n", strings.Join(recovery.RemovedUsers, ", "))
	}
	fmt.Fprintln(output)
}
