package migration_test

import (
	"context"
	"fmt"
	"io"
	"strconv"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/migrate"
	"github.com/bellhaven-pay/leasekv/internal/migrate/csvfile"
	"github.com/bellhaven-pay/leasekv/internal/migrate/redissource"
)

// importWithFault calls injectFault just before the phase of that name.
func (f *fixture) importWithFault(source migrate.Source, phaseName string, injectFault func()) error {
	options := f.buildOptions(0)
	options.BeginPhase = func(name string, _ int64) func(int) {
		if name == phaseName {
			injectFault()
		}
		return func(int) {}
	}
	_, err := migrate.RunImport(f.t.Context(), source, options)
	return err
}

func TestImportFailsIfItsSourceLosesKeys(t *testing.T) {
	program, cluster := findServerProgram(t), startFixture(t, testcluster.Options{})
	flushServer := func(t *testing.T, server *redis.Client, _ int) {
		require.NoError(t, server.FlushAll(t.Context()).Err())
	}
	for _, fault := range []struct {
		name, expected string
		ttl            time.Duration
		injectFault    func(t *testing.T, server *redis.Client, port int)
	}{
		{"restart", "it has restarted", 0, func(t *testing.T, server *redis.Client, port int) {
			stopServer(t, server)
			startServer(t, program, port, "")
		}},
		{"failover", "its role has changed", 0, func(t *testing.T, server *redis.Client, port int) {
			require.NoError(t, server.Do(t.Context(), "REPLICAOF", "127.0.0.1", strconv.Itoa(port+1)).Err())
		}},
		{"flush", "at least 1 of its 1 keys", 0, flushServer},
		{"flush of expiring keys", "at least 1 of its 1 keys", time.Hour, flushServer},
	} {
		for _, phaseName := range []string{"checked", "wrote", "compared"} {
			t.Run(fmt.Sprint(fault.name, ",", phaseName), func(t *testing.T) {
				f, port := cluster.newSubtest(t), testcluster.ReservePorts(t, 1)
				server, address := startServer(t, program, port, ""), "redis://"+formatAddress(port)
				require.NoError(t, server.Set(t.Context(), t.Name(), 1, fault.ttl).Err())
				source, err := redissource.Open(t.Context(), address, redissource.Options{})
				require.NoError(t, err)
				defer source.Close()
				require.ErrorContains(t, f.importWithFault(source, phaseName, func() { fault.injectFault(t, server, port) }), fault.expected)
				if phaseName != "checked" && (fault.name == "restart" || fault.name == "flush") {
					f.requireImportFailure("had 1 in an incomplete run", address)
				}
			})
		}
	}
}

// failingSource fails a read after recordCount records.
type failingSource struct {
	migrate.Source
	recordCount int
}

func (s *failingSource) ReadRecords(ctx context.Context, start migrate.Position, visit migrate.Visitor) error {
	return s.Source.ReadRecords(ctx, start, func(records []migrate.Record, next, end migrate.Position) error {
		if s.recordCount -= len(records); s.recordCount < 0 {
			return io.ErrUnexpectedEOF
		}
		return visit(records, next, end)
	})
}

func TestFailedSourceLeavesNoUncertainKey(t *testing.T) {
	const rowCount = 40_000
	f := startFixture(t, testcluster.Options{})
	path := f.writeFile("cards.csv", formatRows(rowCount))
	source, err := csvfile.Open(path, csvfile.Options{})
	require.NoError(t, err)
	defer source.Close()
	require.ErrorIs(t, f.importWithFault(&failingSource{source, rowCount - 1}, "", nil), io.ErrUnexpectedEOF)
	require.EqualValues(t, 1, f.executeCommand("DEL", "card:0").Integer)
	f.requireImportFailure(fmt.Sprintf("%d equal, 0 different, 1 missing", rowCount-1), path, "--create-uncertain")
}
