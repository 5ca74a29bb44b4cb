// Package migration_test runs leasekv import and export against real clusters and Redis servers.
package migration_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/client"
	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
)

// largeKeyCount takes several batches.
const largeKeyCount = 200_000

type fixture struct {
	*testcluster.Cluster
	t             *testing.T
	store         *client.Client
	workDirectory string
}

func startFixture(t *testing.T, options testcluster.Options) *fixture {
	options.ShardCount = 2
	cluster := testcluster.Start(t, options)
	store, err := client.Dial(t.Context(), client.Options{AllowAnyIncarnation: true, Addresses: cluster.GetAddresses(), GetCredentials: adminclient.GetCredentialSource(cluster.Topology)})
	require.NoError(t, err)
	t.Cleanup(func() { store.Close() })
	return &fixture{Cluster: cluster, t: t, store: store, workDirectory: t.TempDir()}
}

func (f *fixture) writeFile(name, content string) (path string) {
	path = filepath.Join(f.workDirectory, name)
	require.NoError(f.t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func formatRows(rowCount int) string {
	var rows strings.Builder
	for index := range rowCount {
		fmt.Fprintf(&rows, "card:%d,100\n", index)
	}
	return rows.String()
}

func (f *fixture) buildImport(arguments ...string) []string {
	return append([]string{"import", "--data-dir", string(f.Directory), "--state-dir", f.workDirectory}, arguments...)
}

func (f *fixture) requireImport(expected string, arguments ...string) {
	f.t.Helper()
	require.Contains(f.t, testcluster.RequireSuccess(f.t, f.buildImport(arguments...)...), expected)
}

func (f *fixture) requireImportFailure(expected string, arguments ...string) {
	f.t.Helper()
	require.Contains(f.t, testcluster.RequireFailure(f.t, f.buildImport(arguments...)...), expected)
}

// startImport returns once the import has recorded its first batch.
func (f *fixture) startImport(arguments ...string) *supervisor.Process {
	process := testcluster.StartCommand(f.t, f.buildImport(arguments...)...)
	require.Eventually(f.t, func() bool {
		state, _ := os.ReadFile(f.findStateFile())
		return len(state) > 0 && !strings.Contains(string(state), `"partition":0,"offset":0`)
	}, testcluster.Timeout, time.Millisecond)
	return process
}

// findStateFile returns "" if there is none.
func (f *fixture) findStateFile() string {
	paths, _ := filepath.Glob(filepath.Join(f.workDirectory, "leasekv-import-*.json"))
	return strings.Join(paths, " ")
}

func (f *fixture) executeCommand(arguments ...string) client.Reply {
	f.t.Helper()
	reply, err := f.store.Execute(f.t.Context(), arguments...)
	require.NoError(f.t, err)
	return reply
}

func (f *fixture) requireValue(key, expected string) {
	f.t.Helper()
	if actual := f.executeCommand("GET", key); actual.Kind != client.KindBulk || string(actual.Bytes) != expected {
		f.t.Fatalf("key %.40q: expected %.40q, actual %c%.40q", key, expected, actual.Kind, actual.Bytes)
	}
}

func (f *fixture) countKeys() int {
	count, err := f.store.CountKeys(f.t.Context())
	require.NoError(f.t, err)
	return int(count)
}

// listBinaryValues returns keys and values that CSV, or a spreadsheet, would not preserve.
func listBinaryValues() map[string]string {
	return map[string]string{
		"": "", "\x00\xff\r\n": "\xfe\r\n\"", " a,b ": "=1+1", "1": "007", "10": "4.1E+15", "Total": "zoë",
		strings.Repeat("\x01", 4<<10): strings.Repeat("\x80", 1<<20),
	}
}
