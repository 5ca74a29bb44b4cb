package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// ErrConfigurationLost means that a backup holds the data of the shards, but no configuration document.
var ErrConfigurationLost = errors.New("the backup has all data but no settings and users, because no responding machine has those of a configuration group: " +
	"start any machine that is down, or run leasekv adopt and repeat every setting set, and then take another backup")

// addConfiguration takes the newest copy of the document that it finds, because a backup must not depend on the configuration group.
func (m *Manifest) addConfiguration(ctx context.Context, options Options) error {
	client, err := waitForDocument(ctx, options.Client)
	if err != nil {
		return err
	} else if client.GetDocument() == nil {
		return checkUnsupervised(ctx, client.WithCluster(client.GetCluster().AdoptIncarnation(cmp.Or(m.Origin, client.GetCluster().Incarnation))))
	}
	store, err := adminclient.NewDocumentStore(client)
	if err != nil {
		return err
	}
	if err := store.ConfirmDocument(ctx); err != nil {
		options.Logger.Warn("the backup may lack the last changes of settings and users", "cause", err)
	}
	document := store.GetClient().GetDocument().Clone()
	document.Plans = nil
	m.FormatVersion, m.Configuration = max(m.FormatVersion, configurationFormatVersion), configuration.EncodeDocument(document)
	return nil
}

// checkUnsupervised returns ErrConfigurationLost if a responding node has a supervisor, or has had one with a configuration group.
func checkUnsupervised(ctx context.Context, client *adminclient.Client) error {
	responses, _ := client.CollectDetails(ctx, client.GetCluster().Nodes) // Nodes may be down.
	for _, response := range responses {
		if response.HasCache || response.Layout != nil && response.Layout.GroupEpoch != 0 {
			return ErrConfigurationLost
		}
	}
	return context.Cause(ctx)
}

// waitForDocument returns a client without a document only if the nodes confirm that the cluster has none.
// client also lacks it if no node responded when the command started.
func waitForDocument(ctx context.Context, client *adminclient.Client) (*adminclient.Client, error) {
	if client.GetDocument() != nil {
		return client, nil
	}
	timeout := leaderTimeoutCount*client.GetCluster().Timing.ElectionTimeout + applyTimeout
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("cannot read the settings and users within %v", timeout))
	defer cancel()
	var discovered *adminclient.Client
	err := adminclient.RetryUntilSuccess(ctx, func() (err error) {
		if discovered, err = client.DiscoverClient(ctx); err != nil || discovered.GetDocument() != nil || discovered.IsUnadopted(ctx) {
			return err
		}
		return errors.New("no node has returned the configuration document, and no majority confirms that the cluster has none")
	})
	return discovered, err
}

// FindNewestDocument returns client with the newest document of the responding nodes.
func FindNewestDocument(ctx context.Context, client *adminclient.Client) *adminclient.Client {
	if client.GetDocument() == nil {
		client, _ = client.DiscoverClient(ctx) // The caller's next step reports the nodes that do not respond.
	}
	store, err := adminclient.NewDocumentStore(client)
	if err != nil {
		return client
	}
	_ = store.ConfirmDocument(ctx) // checkMembersAreCurrent decides whether that is needed.
	return store.GetClient()
}

// continuesFullRestore reports whether a restore of all shards has created this incarnation, and has loaded no shard outside of shards.
func (b *Backup) continuesFullRestore(ctx context.Context, client *adminclient.Client, shards []int) bool {
	status := client.GetClusterStatus(ctx)
	for _, shard := range status.Shards {
		if !slices.Contains(shards, shard.Shard) && slices.ContainsFunc(shard.Members, func(member adminclient.MemberStatus) bool {
			return member.Status == nil || !member.Status.Replica.IsLogObsolete || member.Status.Replica.GetHistory().BackupSource == 0
		}) {
			return false
		}
	}
	return !slices.ContainsFunc(status.ListHistories(), func(history raft.History) bool { return history.Origin == b.Manifest.Origin })
}

// checkMembersAreCurrent returns an error unless targets include every node that the configuration group lists for
// shards. A full restore into empty nodes needs no group, because it creates another incarnation.
func (b *Backup) checkMembersAreCurrent(ctx context.Context, client *adminclient.Client, shards []int, targets []restoreTarget, isFullRestore bool) error {
	histories := client.GetClusterStatus(ctx).ListHistories()
	if client.GetDocument() == nil || isFullRestore && len(histories) == 0 {
		isOtherIncarnation := slices.ContainsFunc(histories, func(history raft.History) bool { return history.Origin != b.Manifest.Origin })
		if isFullRestore || isOtherIncarnation || b.Manifest.Configuration == nil || b.Manifest.ClusterID != client.GetCluster().ID {
			return nil
		}
		return errors.New("the cluster has a configuration group, but no responding node knows it: use a current address, or omit --shard to create another incarnation")
	}
	// A restore that was interrupted before its group had started can have changed no members.
	if client.GetDocument().Revision.Index == 0 && b.continuesFullRestore(ctx, client, nil) {
		return nil
	}
	store, err := adminclient.NewDocumentStore(client)
	if err != nil {
		return err
	}
	document, err := store.ReadDocument(ctx)
	for _, shard := range shards {
		if err == nil && document.FindLayout(shard).Revision.Number > targets[shard].layout.Revision.Number {
			err = fmt.Errorf("shard %d has changed meanwhile: run the command again", shard)
		}
	}
	return err
}
