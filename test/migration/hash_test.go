package migration_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

func TestHashesAreImportedAndExportedExactly(t *testing.T) {
	f, port, ctx := startFixture(t, testcluster.Options{}), testcluster.ReservePorts(t, 1), t.Context()
	pipeline := startServer(t, findServerProgram(t), port, "").Pipeline()
	pipeline.HSet(ctx, "binary", listBinaryValues())
	pipeline.HDel(ctx, "binary", strings.Repeat("\x01", kv.MaxKeySize))
	pipeline.HSet(ctx, "profile", "name", "Ann Lee", "tier", 2)
	pipeline.HSet(ctx, "=formula", " a", "")
	pipeline.Expire(ctx, "profile", time.Hour)
	pipeline.HSet(ctx, "existing", "a", 1)
	pipeline.HSet(ctx, "oversized", "a", strings.Repeat("a", kv.MaxHashSize))
	for index := range kv.MaxHashFields {
		pipeline.HSet(ctx, "widest", index, index)
		pipeline.HSet(ctx, "too wide", index, index, "another", 1)
	}
	_, err := pipeline.Exec(ctx)
	require.NoError(t, err)

	address := "redis://" + formatAddress(port)
	f.requireImportFailure(fmt.Sprintf(`key "too wide": the hash has %d fields`, kv.MaxHashFields+1), address)
	f.executeCommand("SET", "existing", "text")
	f.requireImport("4 equal, 1 different, 0 missing, 0 expired, 2 unsupported", address, "--skip-unsupported", "--allow-different")
	f.requireValue("existing", "text")

	path, target := filepath.Join(t.TempDir(), "keys.csv"), startFixture(t, testcluster.Options{})
	testcluster.RequireSuccess(t, "export", "--data-dir", string(f.Directory), "--output", path)
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Contains(t, string(text), "\nprofile,name=Ann+Lee&tier=2,,,,")
	target.requireImport("5 equal, 0 different, 0 missing", path)
	for _, key := range []string{"binary", "profile", "=formula", "widest"} {
		require.Equal(t, f.executeCommand("HGETALL", key), target.executeCommand("HGETALL", key), key)
	}
	require.InEpsilon(t, 3600, target.executeCommand("TTL", "profile").Integer, 0.05)
}
