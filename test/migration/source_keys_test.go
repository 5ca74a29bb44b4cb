package migration_test

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/migrate"
	"github.com/bellhaven-pay/leasekv/internal/migrate/redissource"
)

func startSourceServer(t *testing.T) (server *redis.Client, address string) {
	port := testcluster.ReservePorts(t, 1)
	return startServer(t, findServerProgram(t), port, ""), "redis://" + formatAddress(port)
}

func openServer(t *testing.T, address string) migrate.Source {
	source, err := redissource.Open(t.Context(), address, redissource.Options{})
	require.NoError(t, err)
	t.Cleanup(func() { source.Close() })
	return source
}

func (f *fixture) listKeyLogs() []string {
	paths, err := filepath.Glob(filepath.Join(f.workDirectory, "leasekv-import-*.keys"))
	require.NoError(f.t, err)
	return paths
}

func TestImportAndItsRepeatsFailUntilALostKeyReturns(t *testing.T) {
	cluster := startFixture(t, testcluster.Options{ReplicaCount: 1})
	for _, ttl := range []time.Duration{0, time.Hour} {
		for _, phaseName := range []string{"wrote", "compared"} {
			for _, variant := range []string{"deleted", "replaced", "replaced,restarted"} {
				t.Run(fmt.Sprint(ttl, ",", phaseName, ",", variant), func(t *testing.T) {
					f, ctx, port, directory := cluster.newSubtest(t), t.Context(), testcluster.ReservePorts(t, 1), t.TempDir()
					server, address := startServer(t, findServerProgram(t), port, "", "--dir", directory), "redis://"+formatAddress(port)
					lostKey, addedKey := t.Name()+":lost", t.Name()+":added"
					require.NoError(t, server.Set(ctx, lostKey, 100, ttl).Err())
					err := f.importWithFault(openServer(t, address), phaseName, func() {
						require.NoError(t, server.Del(ctx, lostKey).Err())
						if variant != "deleted" {
							require.NoError(t, server.Set(ctx, addedKey, 100, ttl).Err())
						}
					})
					require.Regexp(t, "at least 1 of its 1 keys|has lost 1 unexpired keys", err)
					if variant == "replaced,restarted" {
						require.NoError(t, server.Save(ctx).Err())
						stopServer(t, server)
						server = startServer(t, findServerProgram(t), port, "", "--dir", directory)
					}
					for _, flag := range []string{"--dry-run", "--allow-different", "--create-uncertain"} {
						f.requireImportFailure("in an incomplete run of this import", address, flag)
					}

					require.NoError(t, server.Set(ctx, lostKey, 100, ttl).Err())
					f.executeCommand("SET", lostKey, "100")
					f.executeCommand("SET", addedKey, "100")
					f.requireImport("0 missing", address, "--allow-different")
					require.Empty(t, f.listKeyLogs())
					require.NoError(t, server.Del(ctx, lostKey).Err())
					f.requireImport("0 missing", address, "--allow-different")
				})
			}
		}
	}
}

func TestIncompleteImportNeedsItsKeyLog(t *testing.T) {
	f := startFixture(t, testcluster.Options{ReplicaCount: 1})
	server, address := startSourceServer(t)
	require.NoError(t, server.Set(t.Context(), "card", 100, 0).Err())
	require.ErrorIs(t, f.importWithFault(&failingSource{openServer(t, address), 0}, "", nil), io.ErrUnexpectedEOF)
	require.NoError(t, os.Truncate(f.listKeyLogs()[0], 1))
	f.requireImportFailure("the key list of state file", address)
	require.NoError(t, os.Remove(f.findStateFile()))
	f.requireImport("1 equal", address)
}

// repeatingSource has two pages, and repeats the key of the first in the second, like a SCAN of a table that has shrunk.
// Each page fills a batch.
type repeatingSource struct {
	repeatedKey, otherKey string
	// beforeSecondPage runs in each read that starts with the first page.
	beforeSecondPage func() error
}

func (s *repeatingSource) CheckRecords(context.Context, func(int)) (migrate.Inventory, error) {
	keys := new(migrate.KeySet)
	keys.AddKey(s.repeatedKey, time.Time{})
	keys.AddKey(s.otherKey, time.Time{})
	keys.AddKey("expired", time.Now())
	return migrate.Inventory{Identity: "repeating", PersistentCount: 2, Keys: keys}, nil
}

func (s *repeatingSource) ReadRecords(_ context.Context, start migrate.Position, visit migrate.Visitor) error {
	const batchSize = 2 << 20
	padding := migrate.Record{Value: string(make([]byte, batchSize)), Unsupported: "padding"}
	repeated, second, end := migrate.Record{Key: s.repeatedKey, Value: "100"}, migrate.Position{Offset: 1}, migrate.Position{Partition: 1}
	if start == (migrate.Position{}) {
		if err := visit([]migrate.Record{repeated, padding}, second, second); err != nil {
			return err
		}
		if err := s.beforeSecondPage(); err != nil {
			return err
		}
	}
	if start == end {
		return nil
	}
	return visit([]migrate.Record{repeated, {Key: s.otherKey, Value: "100"}, padding}, end, end)
}

func TestKeyThatTheSourceRepeatsIsNotRecreated(t *testing.T) {
	cluster := startFixture(t, testcluster.Options{ReplicaCount: 1})
	for _, variant := range []string{"same-run", "resumed", "resumed,create-uncertain", "killed"} {
		t.Run(variant, func(t *testing.T) {
			f, isDeleted := cluster.newSubtest(t), false
			options := f.buildOptions(0)
			source := &repeatingSource{repeatedKey: variant + ":repeated", otherKey: variant + ":other"}
			source.beforeSecondPage = func() error {
				if isDeleted {
					return nil
				}
				testcluster.WaitForValue(t, "1", func() string { return fmt.Sprint(f.executeCommand("DEL", source.repeatedKey).Integer) })
				if isDeleted = true; variant == "same-run" {
					return nil
				}
				return io.ErrUnexpectedEOF
			}
			result, err := migrate.RunImport(t.Context(), source, options)
			if variant != "same-run" {
				require.ErrorIs(t, err, io.ErrUnexpectedEOF)
				if variant == "killed" { // The state precedes the two entries that acknowledge the first page.
					const acknowledgementSize = 32
					var state map[string]any
					require.NoError(t, migrate.LoadState(f.findStateFile(), &state))
					state["next"], state["pending_count"] = migrate.Position{}, 2
					keyLog := state["key_log"].(map[string]any)
					keyLog["size"] = keyLog["size"].(float64) - acknowledgementSize
					require.NoError(t, migrate.SaveState(f.findStateFile(), state))
				}
				options.CreatesUncertain = variant == "resumed,create-uncertain"
				result, err = migrate.RunImport(t.Context(), source, options)
			}
			require.NoError(t, err)
			require.Zero(t, f.executeCommand("EXISTS", source.repeatedKey).Integer)
			require.Equal(t, variant == "killed", result.UncertainCount > 0)
			f.requireValue(source.otherKey, "100")
		})
	}
}

// A hash without a TTL ends with its last field, which INFO does not count as an expired key.
func TestSkippedHashMayExpireDuringAnImport(t *testing.T) {
	f, ctx := startFixture(t, testcluster.Options{ReplicaCount: 1}), t.Context()
	server, address := startSourceServer(t)
	require.NoError(t, server.Set(ctx, "card", 100, 0).Err())
	require.NoError(t, server.HSet(ctx, "session", "user", 1).Err())
	require.NoError(t, server.HExpire(ctx, "session", time.Hour, "user").Err())
	source, err := redissource.Open(ctx, address, redissource.Options{SkipsUnsupported: true})
	require.NoError(t, err)
	defer source.Close()
	require.ErrorIs(t, f.importWithFault(&failingSource{source, 0}, "", nil), io.ErrUnexpectedEOF)
	require.NoError(t, server.HPExpire(ctx, "session", 100*time.Millisecond, "user").Err())
	testcluster.WaitForValue(t, "1", func() string { return fmt.Sprint(server.DBSize(ctx).Val()) })
	_, err = source.CheckRecords(ctx, func(int) {})
	require.NoError(t, err)
	f.requireImport("1 equal", address, "--skip-unsupported")
	f.requireValue("card", "100")
}

// SCAN and PTTL report a hash whose fields have all expired as a key without a TTL, until the server removes it.
func TestHashWhoseFieldsHaveExpiredIsNotALostKey(t *testing.T) {
	f, ctx, port := startFixture(t, testcluster.Options{ReplicaCount: 1}), t.Context(), testcluster.ReservePorts(t, 1)
	server, address := startServer(t, findServerProgram(t), port, "", "--enable-debug-command", "local"), "redis://"+formatAddress(port)
	require.NoError(t, server.Do(ctx, "DEBUG", "SET-ACTIVE-EXPIRE", 0).Err())
	require.NoError(t, server.Set(ctx, "card", 100, 0).Err())
	require.NoError(t, server.HSet(ctx, "session", "user", 1).Err())
	require.NoError(t, server.HPExpire(ctx, "session", 100*time.Millisecond, "user").Err())
	testcluster.WaitForValue(t, "map[]", func() string { return fmt.Sprint(server.HGetAll(ctx, "session").Val()) })
	require.NoError(t, f.importWithFault(openServer(t, address), "", nil))
	f.requireValue("card", "100")
}
