package configuration

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/identityfile"
)

// journal/bugs/backup-omits-lost-configuration.md
func TestKnownIssueBackupSucceedsWithoutEvidenceOfALostConfiguration(t *testing.T) {
	c := startCluster(t)
	client := c.getClient()
	status, err := client.GetStatus(t.Context(), client.GetCluster().Nodes[0])
	require.NoError(t, err)
	c.removePath("configuration", firstMachines...)
	c.removePath("history/group", firstMachines...)
	for _, machine := range firstMachines {
		path, err := identityfile.GetPath(status.Identity.File.GetDirectory(), client.GetCluster().ID, client.GetDocument().FormatGroupIdentityName(machine))
		require.NoError(t, err)
		require.NoError(t, path.RemoveFile())
	}
	c.startMachines(firstMachines...)
	c.requireSuccess("backup", "--output", c.getPath("backup")) // The correct result is that of TestBackupReportsALostConfiguration.
}
