package configuration

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// These tests assert that a bug of docs/known-issues.md still shows. Remove each with its row.

// journal/bugs/second-restore-keeps-older-users.md. The test writes users.toml as a restore of release 0.4.0 does.
func TestKnownIssueUsersFileOfAnEarlierRestoreOutranksALaterBackup(t *testing.T) {
	c, seeds := startClusterWithUsers(t)
	c.requireSuccess("user", "add", "former", "read-write")
	olderUsers := c.getClient().GetDocument().Users
	c.requireSuccess("user", "remove", "former")
	c.requireSuccess("backup", "--output", c.getPath("newer"))
	require.NoError(t, os.WriteFile(c.getPath("operator/security/users.toml"), []byte(c.formatLaterUsers(olderUsers)), 0o600))
	c.removePath("", firstMachines...)
	c.copyFile("operator/cluster.toml", "first/cluster.toml")
	c.startMachines(firstMachines...)
	require.Contains(t, c.requireSuccess("restore", "--input", c.getPath("newer")), "not restoring the users")
	c.waitForReply("PONG", seeds[0], "former", "PING")
}
