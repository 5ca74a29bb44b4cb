package security_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
	"github.com/bellhaven-pay/leasekv/internal/cluster/security/securitytest"
)

// Each of three restores of ever newer backups ends before or after the cluster has stored its users.
func TestInterruptedRestoresKeepTheOriginalRevisionOfTheStoredUsers(t *testing.T) {
	const restoreCount = 3
	for storedMask := range 1 << restoreCount {
		directory := securitytest.CreateDirectory(t, clusterID)
		copyUsers := func(users *security.Users) *security.Users {
			copied, err := security.ParseUsers(users.Format())
			require.NoError(t, err)
			return copied
		}
		present, err := directory.ReadUsers()
		require.NoError(t, err)
		restored, expectedRevision := present, uint64(0)
		for index := range restoreCount {
			restored = copyUsers(restored)
			require.NoError(t, restored.ApplyEdit(directory.NewUserAddition(fmt.Sprint("user", index), security.RoleReadOnly)))
			restored.AdvanceRevision()
			require.ErrorIs(t, directory.RestoreUsers(restored, present, func() error {
				if storedMask>>index&1 == 1 {
					present, expectedRevision = copyUsers(restored), restored.GetRevision()
					present.AdvanceRevision()
				}
				return context.Canceled
			}), context.Canceled)
			require.Equal(t, expectedRevision, directory.FindOriginalRevision(present), "storedMask %03b, restore %d", storedMask, index)
		}
		require.NoError(t, directory.RestoreUsers(restored, present, func() error { return nil }))
		require.NoFileExists(t, directory.GetUsersFile()+".replaced")
	}
}
