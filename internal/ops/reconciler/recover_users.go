package reconciler

import (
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

const usersFileAdvice = "name the users that the cluster shall have with --users FILE"

// readSavedUsers returns the copy of the cluster's users that the last user command on this host has saved, or nil.
func (s survey) readSavedUsers() *security.Users {
	saved, _ := adminapi.GetSecurityDirectory(s.client.GetCluster()).ReadUsers() // The cluster's users suffice.
	if saved.GetRevision() == 0 {
		return nil
	}
	return saved
}

// selectUsers gives r.document the newest copy of the users, which may be the operator's if only lost machines held a change.
// It fails if a gateway has stated a higher revision.
// A gateway may not supply the users themselves, because it has no right to change them.
func (r *GroupRecovery) selectUsers() error {
	users := r.document.ParseUsers()
	if saved := r.survey.readSavedUsers(); saved.GetRevision() > users.GetRevision() {
		users = saved
	}
	for _, response := range r.survey.responses {
		if revision := response.PolledUsersRevision; revision > users.GetRevision() {
			return fmt.Errorf("%w: a gateway has those of revision %d (%s), and this host and the responding machines only those of revision %d: "+
				"run recover with the users.toml of the last leasekv user, or %s",
				ErrUsersUnknown, revision, time.UnixMilli(int64(revision)).UTC().Format(time.RFC3339), users.GetRevision(), usersFileAdvice)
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
	newestRevision := r.document.ParseUsers().GetRevision()
	for _, other := range others {
		newestRevision = max(newestRevision, other.ParseUsers().GetRevision())
	}
	if saved := r.survey.readSavedUsers(); saved.GetRevision() > newestRevision {
		r.document.Users = string(saved.Format())
		return nil
	} else if len(others) == 0 {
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
		return fmt.Errorf("%w: %w: %s", ErrUsersUnknown, err, usersFileAdvice)
	}
	r.document.Users, r.RemovedUsers = string(users.Format()), slices.Compact(slices.Sorted(slices.Values(r.RemovedUsers)))
	return nil
}
