package migration_test

import (
	"log/slog"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/ops/backup"
)

// A command's client has no document if no node responded when the command started.
func TestBackupHasTheConfigurationThatItsClientLacked(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	testcluster.WaitUntil(t, func() error {
		client, err := adminclient.NewClient(cluster.Topology).DiscoverClient(t.Context())
		if err == nil {
			_, err = adminclient.NewDocumentStore(client)
		}
		return err
	})
	options := backup.Options{Client: adminclient.NewClient(cluster.Topology), Logger: slog.New(slog.DiscardHandler), Concurrency: 1}
	manifest, err := backup.CreateBackup(t.Context(), options, filepath.Join(t.TempDir(), "backup"))
	require.NoError(t, err)
	require.NotEmpty(t, manifest.Configuration)

	require.NoError(t, cluster.Process.Stop())
	_, err = backup.FetchConfiguration(t.Context(), options)
	require.ErrorContains(t, err, "cannot read the settings and users")
}
