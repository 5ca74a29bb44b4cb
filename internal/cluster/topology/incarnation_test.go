package topology

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func TestSaveIncarnationKeepsTheRestOfTheFile(t *testing.T) {
	cluster, err := GenerateCluster(Plan{ShardCount: 1})
	require.NoError(t, err)
	text := append([]byte("# incarnation = \"in a comment\"\n"), cluster.Format()...)
	for prefix, text := range map[string][]byte{"": text, "\uFEFF": bytes.ReplaceAll(text, []byte("\n"), []byte("\r\n"))} {
		path := filepath.Join(t.TempDir(), "cluster.toml")
		require.NoError(t, os.WriteFile(path, append([]byte(prefix), text...), 0o600))
		for _, expected := range []raft.HistoryID{0xab, 0xcd} {
			require.NoError(t, SaveIncarnation(path, expected))
			actual, err := LoadCluster(path)
			require.NoError(t, err)
			require.Equal(t, cluster.WithIncarnation(expected), actual)
			data, err := os.ReadFile(path)
			require.NoError(t, err)
			require.True(t, bytes.HasSuffix(data, text))
		}
	}
	_, err = ParseCluster(append([]byte("incarnation = \"ab\"\n"), text...))
	require.ErrorContains(t, err, "16 hexadecimal digits")
}

func writeMembersFile(t *testing.T, set LayoutSet) (path string) {
	path = filepath.Join(t.TempDir(), "members.json")
	data, err := json.Marshal(set)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, data, 0o600))
	return path
}

func TestMembersFileOfAnEarlierReleaseKeepsItsUnconfirmedLayouts(t *testing.T) {
	base, err := GenerateCluster(Plan{ShardCount: 2})
	require.NoError(t, err)
	learned := base.GetLayout(1).GetNextRevision()
	merged, err := base.MergeLayouts(base.GetLayout(0).GetNextRevision()).MergeMembersFile(writeMembersFile(t, base.WithIncarnation(1).NewLayoutSet([]Layout{learned})))
	require.NoError(t, err)
	require.Equal(t, []Layout{learned}, merged.ListChangedLayouts())

	set := base.WithIncarnation(2).NewLayoutSet(nil)
	set.UnconfirmedLayouts = []Layout{learned}
	actual, err := base.MergeMembersFile(writeMembersFile(t, set))
	require.NoError(t, err)
	require.Equal(t, []Revision{{}, learned.Revision}, actual.Revisions)
	require.Empty(t, actual.ListChangedLayouts())
	require.Equal(t, []Layout{learned}, actual.MergeLayouts(learned).ListChangedLayouts())
}
