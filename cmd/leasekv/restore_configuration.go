package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/ops/backup"
	"github.com/bellhaven-pay/leasekv/internal/ops/member"
	"github.com/bellhaven-pay/leasekv/internal/ops/reconciler"
)

// restoredConfiguration is what a restore of all shards takes from the document in a backup of the same cluster_id.
type restoredConfiguration struct {
	command *cobra.Command
	// settings holds those that a command had changed. The cluster's own shared settings take precedence.
	settings topology.Settings
	// omittedSettings would select the ports or the zone of another deployment.
	omittedSettings topology.Settings
	users           string
	isInForce       bool
}

func selectRestoredConfiguration(command *cobra.Command, client *adminclient.Client, encoded []byte) (*restoredConfiguration, error) {
	restored, cluster := &restoredConfiguration{command: command, omittedSettings: topology.Settings{}}, client.GetCluster()
	if encoded == nil {
		return restored, nil
	}
	source, err := configuration.DecodeDocument(encoded)
	if err != nil {
		return nil, fmt.Errorf("the configuration in the backup: %w", err)
	} else if source.ClusterID != cluster.ID {
		return restored, nil
	}
	restored.settings, restored.users = source.ListSettings(true), source.Users
	for key, value := range restored.settings {
		hasZone := slices.ContainsFunc(cluster.Machines, func(machine topology.Machine) bool { return machine.Zone == value })
		if key == "gateway_port" || key == "leader_zone" && value != "" && !hasZone {
			if delete(restored.settings, key); cluster.ListSettings()[key] != value {
				restored.omittedSettings[key] = value
			}
		}
	}
	if present := client.GetDocument(); present != nil {
		for key, value := range present.ListSettings(true) {
			if _, isRestored := restored.settings[key]; isRestored {
				restored.settings[key] = value
			}
		}
	}
	return restored, nil
}

func formatSettings(settings topology.Settings) string {
	var assignments []string
	for _, key := range slices.Sorted(maps.Keys(settings)) {
		assignments = append(assignments, key+"="+settings[key])
	}
	return strings.Join(assignments, " ")
}

// configureCluster implements backup.RestoreOptions.ConfigureCluster. Each step can be repeated.
func (r *restoredConfiguration) configureCluster(ctx context.Context, client *adminclient.Client, layouts []topology.Layout) error {
	store, err := r.startGroup(ctx, client, layouts)
	if err != nil {
		return err
	}
	users, err := r.restoreUsers(ctx, client, store)
	if err != nil {
		return err
	}
	if r.printSettings(); store != nil && len(r.settings) > 0 {
		if err := store.UpdateDocument(ctx, func(document *configuration.Document) error { return document.SetSettings(r.settings) }); err != nil {
			return err
		}
	}
	if store != nil {
		client = store.GetClient()
	} else {
		client = client.WithCluster(client.GetCluster().MergeLayouts(layouts...))
	}
	r.isInForce = true
	return backup.WaitForConfiguration(ctx, client, r.settings, users, newLogger(r.command))
}

// startGroup returns nil for nodes that run without a supervisor.
func (r *restoredConfiguration) startGroup(ctx context.Context, client *adminclient.Client, layouts []topology.Layout) (*adminclient.DocumentStore, error) {
	defer reportGroupFailures(ctx, r.command.ErrOrStderr(), client)()
	store, err := reconciler.AdoptCluster(ctx, client.WithIncarnation(0), reconciler.AdoptionOptions{IsNewCluster: true, Layouts: layouts})
	if errors.Is(err, reconciler.ErrUnsupervised) {
		return nil, nil
	}
	return store, err
}

func (r *restoredConfiguration) printSettings() {
	if len(r.settings) > 0 {
		fmt.Fprintln(r.command.OutOrStdout(), "restoring the settings", formatSettings(r.settings))
	}
	if len(r.omittedSettings) > 0 {
		r.command.PrintErrf("not restoring %s: if this cluster replaces the source, use leasekv setting set\n", formatSettings(r.omittedSettings))
	}
}

// restoreUsers stores the backup's users, unless the cluster's or the operator's are newer, or the operator would lose access.
// It returns those that every process must use, or nil if no command has changed any. store may be nil.
func (r *restoredConfiguration) restoreUsers(ctx context.Context, client *adminclient.Client, store *adminclient.DocumentStore) (*security.Users, error) {
	if !client.GetCluster().IsSecured() {
		return nil, nil
	}
	operator, err := adminclient.GetCredentialSource(client.GetCluster())()
	if err != nil {
		return nil, err
	}
	directory := adminapi.GetSecurityDirectory(client.GetCluster())
	present, _ := directory.ReadUsers() // The operator may have no users file.
	if store != nil {
		present = store.GetClient().GetDocument().ParseUsers()
	}
	restored := security.ParseStoredUsers(r.users)
	switch {
	case restored.GetRevision() == 0:
		restored = present
	case restored.GetRevision() < directory.FindOriginalRevision(present):
		if !restored.HasEqualAccess(present) {
			r.command.PrintErrln("not restoring the users, because those of your users.toml or of the cluster are newer")
		}
		restored = present
	case restored.FindRole(operator.User, security.HashSecret([]byte(operator.Secret))) != security.RoleAdmin:
		r.command.PrintErrf("not restoring the users, because they lack the admin %q with your secret\n", operator.User)
		restored = present
	}
	if restored != present && store != nil {
		if err := directory.RestoreUsers(restored, present, func() error {
			_, _, err := editClusterUsers(ctx, r.command, store.GetClient(), func(users *security.Users) error {
				*users = *restored
				return nil
			})
			return err
		}); err != nil {
			return nil, err
		}
		document, err := store.ReadDocument(ctx)
		if err != nil {
			return nil, err
		}
		return security.ParseUsers([]byte(document.Users))
	}
	if restored.GetRevision() == 0 {
		return nil, nil
	}
	return restored, nil
}

// isWhollyRestored reports whether restores of some shards have together loaded all.
func isWhollyRestored(ctx context.Context, client *adminclient.Client) bool {
	return !slices.ContainsFunc(client.GetClusterStatus(ctx).Shards, func(shard adminclient.ShardStatus) bool {
		return !shard.IsServing || shard.FindLeaderMember().Status.Replica.GetHistory().BackupSource == 0
	})
}

// configureServingCluster is configureCluster for a cluster that was restored shard by shard.
func (r *restoredConfiguration) configureServingCluster(ctx context.Context, client *adminclient.Client) error {
	store, err := adoptNewCluster(ctx, r.command, client)
	if store == nil {
		return err
	}
	if _, err := r.restoreUsers(ctx, client, store); err != nil {
		return err
	}
	if r.printSettings(); len(r.settings) == 0 {
		return nil
	}
	return member.ChangeSettings(ctx, store, r.settings, member.Options{Command: r.command.Name(), Parallelism: member.DefaultParallelism, OnProgress: newLinePrinter(r.command)})
}
