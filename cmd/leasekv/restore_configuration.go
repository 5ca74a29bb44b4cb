package main

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/ops/member"
)

// isWhollyRestored reports whether a restore of some shards has finished an interrupted one of all.
func isWhollyRestored(ctx context.Context, client *adminclient.Client) bool {
	return !slices.ContainsFunc(client.GetClusterStatus(ctx).Shards, func(shard adminclient.ShardStatus) bool {
		return !shard.IsServing || shard.FindLeaderMember().Status.Replica.GetHistory().BackupSource == 0
	})
}

// restoreConfiguration starts the group of a restored cluster. If the backup is of the same cluster_id, the cluster also gets
// the settings that a command had changed, and the users, unless the operator's are newer or the operator would lose access.
func restoreConfiguration(ctx context.Context, command *cobra.Command, client *adminclient.Client, encoded []byte) error {
	store, err := adoptNewCluster(ctx, command, client)
	if store == nil || encoded == nil {
		return err
	}
	source, err := configuration.DecodeDocument(encoded)
	if err != nil || source.ClusterID != client.GetCluster().ID {
		return err
	}
	if err := restoreUsers(ctx, command, store.GetClient(), source.Users); err != nil {
		return err
	}
	settings := source.ListSettings(true)
	if maps.Copy(settings, store.GetClient().GetDocument().ListSettings(true)); len(settings) == 0 {
		return nil
	}
	fmt.Fprintln(command.OutOrStdout(), "restoring the settings", strings.Join(slices.Sorted(maps.Keys(settings)), ", "))
	return member.ChangeSettings(ctx, store, settings, member.Options{Command: command.Name(), Parallelism: member.DefaultParallelism, OnProgress: newLinePrinter(command)})
}

func restoreUsers(ctx context.Context, command *cobra.Command, client *adminclient.Client, content string) error {
	if !client.GetCluster().IsSecured() {
		return nil
	}
	operator, err := adminclient.GetCredentialSource(client.GetCluster())()
	present, _ := security.ParseUsers([]byte(client.GetDocument().Users)) // The operator may have no users file.
	restored := security.SelectUsers(present, content)
	if err != nil || restored == present || restored.FindRole(operator.User, security.HashSecret([]byte(operator.Secret))) != security.RoleAdmin {
		return err
	}
	_, err = editClusterUsers(ctx, command, client, func(users *security.Users) error {
		*users = *restored
		return nil
	})
	return err
}
