package export

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/migrate/csvfile"
)

func TestExportIsRepeatableAfterAKillBetweenItsRenames(t *testing.T) {
	path := filepath.Join(t.TempDir(), "keys.csv")
	options := Options{Concurrency: 1, Source: func(_ context.Context, _ string, _ int, consume func(clusterState) error) error {
		return consume(clusterState{})
	}}
	require.NoError(t, os.WriteFile(GetHoldPath(path), []byte("earlier"), 0o600))
	_, err := WriteFile(t.Context(), options, path)
	require.ErrorContains(t, err, "already exists", "no export has written this file")

	require.NoError(t, os.MkdirAll(path+".partial", 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(path+".partial", "joined.csv"), []byte(csvfile.ExportHeader), 0o600))
	_, err = WriteFile(t.Context(), options, path)
	require.NoError(t, err)
	actual, err := os.ReadFile(GetHoldPath(path))
	require.NoError(t, err)
	require.Equal(t, csvfile.HoldHeader, string(actual))
	require.NoDirExists(t, path+".partial")
}
