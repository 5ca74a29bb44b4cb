package configuration

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/identityfile"
)

// These tests assert that a bug of docs/known-issues.md still shows. Remove each with its row.

// journal/bugs/restored-volume-readmits-removed-user.md
func TestKnownIssueUnmarkedSnapshotWithoutAnIdentityDirectoryAdmitsARemovedUser(t *testing.T) {
	c, seeds := startClusterWithUsers(t, "former")
	require.NoError(t, c.supervisors["m3"].Stop())
	require.NoError(t, os.CopyFS(c.getPath("snapshot"), os.DirFS(c.getPath("m3"))))
	c.startMachines("m3")
	c.requireSuccess("user", "remove", "former")
	c.killMachines(firstMachines...)
	c.removePath("", "m3")
	require.NoError(t, os.Rename(c.getPath("snapshot"), c.getPath("m3")))
	c.supervisors["m3"] = testcluster.StartCommand(t, "machine", "--config", c.getPath("first/cluster.toml"), "--name=m3", "--data-dir", c.getPath("m3"),
		"--identity-dir="+identityfile.NoDirectory)
	c.waitForReply("PONG", seeds[0], "former", "PING")
}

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
