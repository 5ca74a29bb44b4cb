package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/ops/backup"
	"github.com/bellhaven-pay/leasekv/internal/ops/member"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// readCurrentMembers returns client with the current document, which lists every possible voter. A full
// restore into empty nodes needs none, because it creates another incarnation.
func readCurrentMembers(ctx context.Context, client *adminclient.Client, source *backup.Manifest, isFullRestore bool) (*adminclient.Client, error) {
	if client.GetDocument() == nil {
		if isFullRestore || source.Configuration == nil || source.ClusterID != client.GetCluster().ID {
			return client, nil
		}
		if !slices.ContainsFunc(client.GetClusterStatus(ctx).ListHistories(), func(history raft.History) bool { return history.Origin != source.Origin }) {
			return nil, errors.New("the cluster has a configuration group, but no responding node knows it: use a current address, or omit --shard to create another incarnation")
		}
		return client, nil
	}
	store, err := adminclient.NewDocumentStore(client)
	if err != nil {
		return nil, err
	}
	if store.ConfirmDocument(ctx) != nil && (!isFullRestore || len(store.GetClient().GetClusterStatus(ctx).ListHistories()) > 0) {
		_, err = store.ReadDocument(ctx)
	}
	return store.GetClient(), err
}

// isWhollyRestored reports whether a restore of some shards has finished an interrupted one of all.
func isWhollyRestored(ctx context.Context, client *adminclient.Client) bool {
	return !slices.ContainsFunc(client.GetClusterStatus(ctx).Shards, func(shard adminclient.ShardStatus) bool {
		return !shard.IsServing || shard.FindLeaderMember().Status.Replica.GetHistory().BackupSource == 0
	})
}

// restoreConfiguration starts the group of a restored cluster. If the backup is of the same cluster_id, the cluster also gets
// the settings that a command had changed, and the users, unless the operator's are newer or the operator would lose access.
func restoreConfiguration(ctx context.Context, command *cobra.Command, client *adminclient.Client, encoded []byte) error {
	store, err := adoptNewCluster(ctx, client)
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
	return editClusterUsers(ctx, command, client, func(users *security.Users) error {
		*users = *restored
		return nil
	})
}
