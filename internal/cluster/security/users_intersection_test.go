package security

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestIntersectionKeepsOnlyTheAccessThatBothGrant(t *testing.T) {
	newUsers := func(edits ...UserEdit) *Users {
		users := &Users{byName: map[string]User{"admin": {Name: "admin", Role: RoleAdmin, SecretHashes: []SecretHash{{1}}}}}
		for _, name := range []string{"removed", "demoted", "restricted", "revoked"} {
			users.byName[name] = User{Name: name, Role: RoleReadWrite, SecretHashes: []SecretHash{{2}, {3}}}
		}
		for _, edit := range edits {
			require.NoError(t, users.ApplyEdit(edit))
		}
		users.AdvanceRevision()
		return users
	}
	rules, err := ParseRules([]string{"@read"})
	require.NoError(t, err)
	for index := range 2 {
		pair := []*Users{newUsers(), newUsers(NewUserRemoval("removed"), NewRoleChange("demoted", RoleReadOnly), NewRulesChange("restricted", rules), NewSecretRevocation("revoked"))}
		users, other := pair[index], pair[1-index]
		removedNames, err := users.IntersectUsers(other)
		require.NoError(t, err)
		require.ElementsMatch(t, []string{"removed", "demoted", "restricted"}, removedNames)
		require.Len(t, users.ListUsers(), 2)
		require.Equal(t, []SecretHash{{2}}, users.byName["revoked"].SecretHashes)
		require.Greater(t, users.GetRevision(), other.GetRevision())
	}
	_, err = newUsers(NewRoleChange("demoted", RoleAdmin), NewUserRemoval("admin")).IntersectUsers(newUsers())
	require.ErrorContains(t, err, "at least one user must have the role admin")
}
