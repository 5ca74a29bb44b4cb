package migration_test

import (
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/migrate"
	"github.com/bellhaven-pay/leasekv/internal/migrate/redissource"
)

// These tests assert that a bug of docs/known-issues.md still shows. Remove each with its row.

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

// journal/bugs/import-succeeds-after-source-loses-keys.md
func TestKnownIssueAddedSourceKeyHidesADeletedOne(t *testing.T) {
	f := startFixture(t, testcluster.Options{ReplicaCount: 1})
	server, address := startSourceServer(t)
	require.NoError(t, server.Set(t.Context(), "lost", 100, 0).Err())
	err := f.importWithFault(openServer(t, address), "wrote", func() {
		require.NoError(t, server.FlushAll(t.Context()).Err())
		require.NoError(t, server.Set(t.Context(), "added", 100, 0).Err())
	})
	require.NoError(t, err) // The correct result is an error.
	f.requireImport("1 equal, 0 different, 0 missing", address)
	require.Zero(t, f.executeCommand("EXISTS", "lost").Integer)
}

// journal/bugs/import-succeeds-after-source-loses-keys.md
func TestKnownIssueRepeatedImportAcceptsTheLossOfExpiringKeys(t *testing.T) {
	f := startFixture(t, testcluster.Options{ReplicaCount: 1})
	server, address := startSourceServer(t)
	require.NoError(t, server.Set(t.Context(), "kept", 100, 0).Err())
	require.NoError(t, server.Set(t.Context(), "lost", 100, time.Hour).Err())
	err := f.importWithFault(openServer(t, address), "wrote", func() { require.NoError(t, server.Del(t.Context(), "lost").Err()) })
	require.ErrorContains(t, err, "at least 1 of its 2 keys")
	f.requireImport("1 equal, 0 different, 0 missing", address) // The correct result is a failure.
	require.Zero(t, f.executeCommand("EXISTS", "lost").Integer)
}

// journal/bugs/import-recreates-deleted-keys.md
func TestKnownIssueResumedScanOfAShrunkSourceRecreatesADeletedKey(t *testing.T) {
	// The first run completes one batch of about 18,000 keys.
	const keyCount, readableCount = 30_000, 24_000
	f, ctx := startFixture(t, testcluster.Options{ReplicaCount: 1}), t.Context()
	server, address := startSourceServer(t)
	pipeline := server.Pipeline()
	for index := range keyCount {
		pipeline.Set(ctx, fmt.Sprint("card:", index), 100, time.Hour)
	}
	_, err := pipeline.Exec(ctx)
	require.NoError(t, err)
	firstKeys, _, err := server.Scan(ctx, 0, "", 100).Result()
	require.NoError(t, err)
	deletedKey := firstKeys[0]
	require.ErrorIs(t, f.importWithFault(&failingSource{openServer(t, address), readableCount}, "", nil), io.ErrUnexpectedEOF)
	require.EqualValues(t, 1, f.executeCommand("DEL", deletedKey).Integer)
	var state struct{ Next migrate.Position }
	require.NoError(t, migrate.LoadState(f.findStateFile(), &state))
	cursor := state.Next.Offset
	require.NotZero(t, cursor)

	for index := range keyCount {
		if key := fmt.Sprint("card:", index); key != deletedKey {
			pipeline.PExpire(ctx, key, time.Millisecond)
		}
	}
	_, err = pipeline.Exec(ctx)
	require.NoError(t, err)
	testcluster.WaitUntil(t, func() error {
		keys, _, err := server.Scan(ctx, cursor, "", keyCount).Result()
		if err == nil && (!slices.Contains(keys, deletedKey) || server.DBSize(ctx).Val() != 1) {
			err = fmt.Errorf("the table has not shrunk: SCAN %d returns %d keys", cursor, len(keys))
		}
		return err
	})
	f.requireImport("1 equal", address)
	f.requireValue(deletedKey, "100") // The correct result is a missing key.
}
