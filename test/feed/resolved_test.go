package feed_test

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/ops/backup"
	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
)

func TestIdleClusterResolvesTheTimeOfItsLastWrite(t *testing.T) {
	t.Parallel()
	f := startFixture(t, testcluster.Options{ShardCount: 2, ReplicaCount: 1})
	f.executeCommands("SET card 100")
	process := testcluster.StartCommand(t, "feed", "--resolved", "--data-dir", string(f.Directory))
	testcluster.WaitUntil(t, func() error {
		var written int64
		for line := range strings.Lines(process.GetOutput()) {
			var fields struct{ Timestamp, Resolved int64 }
			if json.Unmarshal([]byte(line), &fields) == nil && written != 0 && fields.Resolved >= written {
				return nil
			}
			written = max(written, fields.Timestamp)
		}
		return fmt.Errorf("expected a resolved timestamp after the write, actual: %s", process.GetOutput())
	})
}

func TestGatewayStatesTheServedSlotsOnlyOnRequest(t *testing.T) {
	t.Parallel()
	f := startFixture(t, testcluster.Options{ShardCount: 2, ReplicaCount: 1})
	f.executeCommands("SET b 100")
	gateway := respconn.Conn{Address: fmt.Sprint("127.0.0.1:", f.Topology.GatewayPort)}
	defer gateway.Close()
	// A read waits until the gateway has reached its cluster. FEEDS gets TRYAGAIN before that.
	_, err := gateway.Execute(t.Context(), "GET", "b")
	require.NoError(t, err)
	streams, err := gateway.Execute(t.Context(), "FEEDS")
	require.NoError(t, err)
	require.EqualValues(t, 2, streams.Count, "%s", streams.Bytes)
	read := []string{"FEEDREAD", string(streams.PopElement().Bytes), "$", "1", "JSON"}
	reply, err := gateway.Execute(t.Context(), read...)
	require.NoError(t, err)
	require.EqualValues(t, 3, reply.Count, "%s", reply.Bytes)

	reply, err = gateway.Execute(t.Context(), append(read, "status")...)
	require.NoError(t, err)
	require.EqualValues(t, 6, reply.Count)
	for range 3 {
		reply.PopElement()
	}
	require.Positive(t, reply.PopElement().Integer)
	require.Equal(t, "0-8191", string(reply.PopElement().Bytes))
	require.Zero(t, reply.PopElement().Integer)

	reply, _ = gateway.Execute(t.Context(), append(read, "LATER")...)
	require.Contains(t, string(reply.Bytes), "syntax error")
}

func TestBackupStartsAgainAfterItsRecordsWereTrimmed(t *testing.T) {
	t.Parallel()
	f := startFixture(t, testcluster.Options{ReplicaCount: 1, Arguments: []string{"--feed-size-mib", "1"}})
	f.executeCommands("SET a 1")
	var log strings.Builder
	// Each of these records trims the previous one, and concurrent ones are applied without a read between them.
	large := "SET b " + strings.Repeat("v", 900<<10)
	options := backup.Options{Client: adminclient.NewClient(f.Topology), Logger: slog.New(slog.NewTextHandler(&log, nil)), Concurrency: 1}
	options.OnShardCopied = func() {
		var writers sync.WaitGroup
		for range 8 {
			writers.Go(func() {
				for range 8 {
					_, err := f.store.Execute(t.Context(), strings.Fields(large)...)
					assert.NoError(t, err)
				}
			})
		}
		writers.Wait()
	}
	directory := t.TempDir()
	_, err := backup.CreateBackup(testcluster.NewContext(t), options, directory)
	require.NoError(t, err)
	require.Contains(t, log.String(), "no longer retained")
	require.Contains(t, testcluster.RequireSuccess(t, "backup", "verify", directory), "2 keys")
}
