package security_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
	"github.com/bellhaven-pay/leasekv/internal/cluster/security/securitytest"
	"github.com/bellhaven-pay/leasekv/internal/protocol/credentials"
)

// Two rotations start from the same users, at most one of them is stored, and both end before they install a secret.
func TestSecretFileStaysValidAfterInterruptedRotations(t *testing.T) {
	for name, storedIndex := range map[string]int{"none is stored": -1, "the first is stored": 0, "the second is stored": 1} {
		t.Run(name, func(t *testing.T) {
			directory := securitytest.CreateDirectory(t, clusterID)
			readUsers := func() *security.Users {
				users, err := directory.ReadUsers()
				require.NoError(t, err)
				return users
			}
			requireValidSecret := func() {
				t.Helper()
				secret, err := credentials.ReadSecret(directory.GetSecretFile("admin"))
				require.NoError(t, err)
				require.Equal(t, security.RoleAdmin, readUsers().FindRole("admin", security.HashSecret([]byte(secret))))
			}
			for index, users := range []*security.Users{readUsers(), readUsers()} {
				require.NoError(t, users.ApplyEdit(directory.NewSecretRotation("admin")))
				if index == storedIndex {
					require.NoError(t, directory.SaveUsers(users))
				}
				requireValidSecret()
			}
			for _, edit := range []security.UserEdit{security.NewSecretRevocation("admin"), directory.NewSecretRotation("admin"), security.NewSecretRevocation("admin")} {
				require.NoError(t, directory.EditUsers(edit))
				requireValidSecret()
			}
			require.NoError(t, directory.AddUser("payments", security.RoleReadOnly))
			stagedFiles, err := filepath.Glob(directory.GetSecretFile("payments") + ".*")
			require.NoError(t, err)
			require.Empty(t, stagedFiles)
		})
	}
}
