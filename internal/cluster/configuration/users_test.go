package configuration

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

func TestOnlyALowerRevisionOfUsersInOneEpochIsRestricted(t *testing.T) {
	formatUsers := func(revision int, adminNames ...string) string {
		content := fmt.Sprintf("format_version = 1\nuser_count = %d\nrevision = %d\n", len(adminNames), revision)
		for _, name := range adminNames {
			content += fmt.Sprintf("[[user]]\nname = %q\nrole = 'admin'\nsecret_sha256 = [%q]\n", name, strings.Repeat("0", 64))
		}
		users, err := security.ParseUsers([]byte(content))
		require.NoError(t, err)
		return string(users.Format())
	}
	previous, _ := generateDocument(t, topology.Plan{ShardCount: 1, ReplicaCount: 3})
	previous.Users = formatUsers(5, "a", "b")
	for offered, expected := range map[string]string{
		formatUsers(6, "a", "c"): formatUsers(6, "a", "c"),
		formatUsers(4, "a", "c"): formatUsers(5, "a"),
		formatUsers(0, "b", "c"): formatUsers(5, "b"),
		formatUsers(4, "c"):      previous.Users,
		"":                       previous.Users,
	} {
		next := previous.Clone()
		next.Users, next.Revision.Index = offered, 9
		actual := next.KeepWithdrawals(previous)
		require.Equal(t, expected, actual.Users)
		require.Equal(t, next.Revision, actual.Revision)
		require.Same(t, next, next.KeepWithdrawals(nil))
		next.Revision.Epoch++
		require.Same(t, next, next.KeepWithdrawals(previous))
		next.Revision.Epoch, next.Incarnation = previous.Revision.Epoch, previous.Incarnation+1
		require.Same(t, next, next.KeepWithdrawals(previous))
	}
}
