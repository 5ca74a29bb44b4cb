package reconciler

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
)

// ErrUsersUnknown means that a recovery would undo a change of users, or leave no admin.
var ErrUsersUnknown = errors.New("the current users are unknown, so nothing was modified")

const offlineAdvice = "correct this host's users.toml with leasekv user --offline, which makes it the newest"

// readOwnUsers returns nil unless the operator's file derives from the cluster's users.
func (s survey) readOwnUsers() *security.Users {
	own, _ := adminapi.GetSecurityDirectory(s.client.GetCluster()).ReadUsers() // The cluster's users suffice.
	if own.GetRevision() == 0 {
		return nil
	}
	return own
}

// selectUsers gives r.document the newest users that the operator or a machine has. It fails if a gateway has stated a higher revision.
// A gateway may not supply the users themselves, because it has no right to change them.
func (r *GroupRecovery) selectUsers(ctx context.Context) error {
	users, _ := r.survey.client.FetchSharedUsers(ctx) // Without a response, it has those of the document.
	if own := r.survey.readOwnUsers(); own.GetRevision() > users.GetRevision() {
		users = own
	}
	for _, response := range r.survey.responses {
		if revision := response.PolledUsersRevision; revision > users.GetRevision() {
			return fmt.Errorf("%w: a gateway has those of revision %d (%s), and this host and the responding machines only those of revision %d: "+
				"run recover with the users.toml of the last leasekv user, or %s",
				ErrUsersUnknown, revision, time.UnixMilli(int64(revision)).UTC().Format(time.RFC3339), users.GetRevision(), offlineAdvice)
		}
	}
	if users != nil {
		r.document.Users = string(users.Format())
	}
	return nil
}

// mergeUsers gives r.document the access that others grant too. Nothing shows which history has changed a user, and a withdrawal must stay.
func (r *GroupRecovery) mergeUsers(others []*configuration.Document) error {
	others = slices.DeleteFunc(slices.Clone(others), func(other *configuration.Document) bool { return other.Users == r.document.Users })
	newestRevision := security.SelectUsers(nil, r.document.Users).GetRevision()
	for _, other := range others {
		newestRevision = max(newestRevision, security.SelectUsers(nil, other.Users).GetRevision())
	}
	if len(others) == 0 || r.survey.readOwnUsers().GetRevision() > newestRevision { // startEpoch takes that file.
		return nil
	}
	users, err := security.ParseUsers([]byte(r.document.Users))
	for index := 0; index < len(others) && err == nil; index++ {
		var otherUsers *security.Users
		var removedNames []string
		if otherUsers, err = security.ParseUsers([]byte(others[index].Users)); err == nil {
			removedNames, err = users.IntersectUsers(otherUsers)
		}
		r.RemovedUsers = append(r.RemovedUsers, removedNames...)
	}
	if err != nil {
		return fmt.Errorf("%w: %w: %s", ErrUsersUnknown, err, offlineAdvice)
	}
	r.document.Users, r.RemovedUsers = string(users.Format()), slices.Compact(slices.Sorted(slices.Values(r.RemovedUsers)))
	return nil
}
