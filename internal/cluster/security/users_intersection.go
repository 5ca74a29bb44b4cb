package security

import (
	"fmt"
	"slices"
)

// IntersectUsers removes from u every user and secret that other lacks, or gives other permissions, and makes u newer than both.
// Neither history then loses a withdrawal of access. It returns the names of the users of either that the result lacks.
func (u *Users) IntersectUsers(other *Users) (removedNames []string, err error) {
	u.revision = max(u.revision, other.revision)
	u.AdvanceRevision()
	return u.RestrictUsers(other)
}

// RestrictUsers is IntersectUsers without a change of the revision.
func (u *Users) RestrictUsers(other *Users) (removedNames []string, err error) {
	for _, user := range u.ListUsers() {
		twin := other.byName[user.Name]
		user.SecretHashes = slices.DeleteFunc(user.SecretHashes, func(hash SecretHash) bool { return !slices.Contains(twin.SecretHashes, hash) })
		u.byName[user.Name] = user
		if len(user.SecretHashes) == 0 || user.Role != twin.Role || !slices.Equal(user.Rules.ListRules(), twin.Rules.ListRules()) {
			delete(u.byName, user.Name)
			removedNames = append(removedNames, user.Name)
		}
	}
	for _, user := range other.ListUsers() {
		if _, isKept := u.byName[user.Name]; !isKept && !slices.Contains(removedNames, user.Name) {
			removedNames = append(removedNames, user.Name)
		}
	}
	if err := u.validateUsers(); err != nil {
		return nil, fmt.Errorf("of the users that both histories have, %w", err)
	}
	return removedNames, nil
}
