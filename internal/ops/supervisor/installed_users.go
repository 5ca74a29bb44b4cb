package supervisor

import (
	"context"
	"os"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// markUsersUnconfirmed precedes the start of the nodes. The users.toml of a machine that has lost its data directory, and the document
// of a restored one, can contain users that a command has removed since. A node can catch up before the machine has the current document.
func (s *supervisor) markUsersUnconfirmed(ctx context.Context) error {
	if !s.client.GetCluster().IsSecured() {
		return nil
	}
	cache, document, mayBeRestored := s.Directory.GetDocumentCache(), s.document.Load(), s.mayBeRestored()
	var minimumRevision uint64
	if document != nil && mayBeRestored {
		minimumRevision = s.fetchMinimumUsersRevision(ctx, s.client.GetCluster())
	} else if document == nil && (mayBeRestored || !s.Directory.hasNodeFiles()) {
		if err := cache.CreateUnconfirmedMark(); err != nil {
			return err
		}
		if s.hasOutdatedUsersFile() {
			minimumRevision = configuration.UnknownUsersRevision
			s.Logger.Warn("the machine has no configuration, and its users.toml is older than users that it has had, so only admins are admitted, on the admin and monitor ports: "+
				"install the current users.toml, or run leasekv adopt on the host that has it if every machine has lost the configuration", "file", adminapi.GetSecurityDirectory(s.client.GetCluster()).GetUsersFile())
		}
	}
	s.recordUsersRevision(document)
	if minimumRevision == cache.LoadMinimumUsersRevision() {
		return nil
	}
	return cache.SaveMinimumUsersRevision(minimumRevision)
}

// hasOutdatedUsersFile reports whether the installed users.toml is older than the users that the identity directory records.
func (s *supervisor) hasOutdatedUsersFile() bool {
	path, found := s.findIdentityFile()
	if !found {
		return false
	}
	users, _ := adminapi.GetSecurityDirectory(s.client.GetCluster()).ReadUsers() // After an error the revision is 0.
	return users.GetRevision() < path.LoadUsersRevision()
}

// findReplacementUsersRevision is fetchMinimumUsersRevision for a machine that has started with an outdated users.toml and no document.
// Any document replaces that file, because the users of another init, restore or adopt can have a lower revision than the recorded one.
func (s *supervisor) findReplacementUsersRevision() uint64 {
	if document := s.document.Load(); document != nil || !s.hasOutdatedUsersFile() {
		return document.GetUsersRevision()
	}
	return configuration.UnknownUsersRevision
}

// confirmUsers removes the mark of markUsersUnconfirmed once the cluster is known to have no document.
// Otherwise the mark stays, because a node may have missed the delivery of the document, which overrides it.
func (s *supervisor) confirmUsers(ctx context.Context) {
	client := adminclient.NewMachineClient(s.cluster.Load(), s.machineName) // IsUnadopted closes its connections.
	for cache := s.Directory.GetDocumentCache(); cache.HasUnconfirmedMark(); {
		interval := configuration.UsersPollInterval
		if s.document.Load() != nil { // Another incarnation discards it.
			interval = memberPollInterval
		} else if client.WithCluster(s.cluster.Load()).IsUnadopted(ctx) {
			if err := os.Remove(cache.GetUnconfirmedMark()); err != nil {
				s.Logger.Warn("the nodes admit no user until the machine has the configuration", "cause", err)
			}
			return
		}
		if !clock.SleepUntilDone(ctx, interval) {
			return
		}
	}
}
