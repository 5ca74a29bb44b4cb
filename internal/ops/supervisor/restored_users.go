package supervisor

import (
	"context"
	"os"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/identityfile"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/shard/storage"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// findIdentityFile is false if the machine has none.
func (s *supervisor) findIdentityFile() (path identityfile.Path, found bool) {
	path, err := identityfile.GetPath(s.IdentityDirectory, s.client.GetCluster().ID, s.machineName)
	return path, err == nil && s.machineName != "" && s.IdentityDirectory != identityfile.NoDirectory
}

// recordUsersRevision precedes the storing of document, so that a rollback of the data volume past its users is detected.
func (s *supervisor) recordUsersRevision(document *configuration.Document) {
	if path, found := s.findIdentityFile(); found {
		if err := path.RaiseUsersRevision(document.GetUsersRevision()); err != nil {
			s.Logger.Warn("cannot record the revision of the users in the identity directory", "cause", err)
		}
	}
}

// mayBeRestored reports whether the stored document can be older than one that the machine has confirmed.
func (s *supervisor) mayBeRestored() bool {
	knownRevision := s.Directory.GetDocumentCache().LoadMinimumUsersRevision()
	if path, found := s.findIdentityFile(); found {
		// A machine with data but without its identity file, as on a new host, has no record that could reveal a rollback.
		if _, err := os.Stat(string(path)); err != nil && s.document.Load() != nil && s.Directory.hasNodeFiles() {
			return true
		}
		knownRevision = max(knownRevision, path.LoadUsersRevision())
	}
	return knownRevision > s.document.Load().GetUsersRevision() || s.RecoveryID != "" || slices.ContainsFunc(s.nodes, s.hasRestoreMarker)
}

func (s *supervisor) hasRestoreMarker(node topology.Node) bool {
	_, err := os.Stat(storage.GetRestoreMarkerPath(s.Directory.GetNodeDirectory(node.ID)))
	return err == nil
}

// fetchMinimumUsersRevision returns configuration.UnknownUsersRevision while too few machines respond.
// It returns 0 if the machine has discarded its document for an incarnation that has none.
func (s *supervisor) fetchMinimumUsersRevision(ctx context.Context, cluster *topology.Cluster) uint64 {
	client, _ := adminclient.NewMachineClient(cluster, s.machineName).WithDocument(s.document.Load()) // After an error it lacks the document.
	if revision, isConfirmed := client.ConfirmUsersRevision(ctx); isConfirmed {
		return revision
	}
	if s.document.Load() == nil && client.IsUnadopted(ctx) {
		return 0
	}
	return configuration.UnknownUsersRevision
}

// resolveMinimumUsersRevision replaces the unknown minimum of markUsersUnconfirmed.
func (s *supervisor) resolveMinimumUsersRevision(ctx context.Context, hasStartedWithDocument bool) {
	cache, interval, findRevision := s.Directory.GetDocumentCache(), configuration.UsersPollInterval, s.findReplacementUsersRevision
	if hasStartedWithDocument {
		interval, findRevision = documentPollInterval, func() uint64 { return s.fetchMinimumUsersRevision(ctx, s.cluster.Load()) }
	}
	for cache.LoadMinimumUsersRevision() == configuration.UnknownUsersRevision && clock.SleepUntilDone(ctx, interval) {
		if revision := findRevision(); revision != configuration.UnknownUsersRevision {
			if err := cache.SaveMinimumUsersRevision(revision); err != nil {
				s.Logger.Warn("cannot store the confirmed revision of the users, so the machine admits none", "cause", err)
				clock.SleepUntilDone(ctx, progressInterval)
			}
		}
	}
}
