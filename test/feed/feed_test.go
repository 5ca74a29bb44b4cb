// Package feed_test checks the Go client's change feed and leasekv feed on real clusters.
package feed_test

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/client"
	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
)

type fixture struct {
	*testcluster.Cluster
	t     *testing.T
	store *client.Client
}

func startFixture(t *testing.T, options testcluster.Options) *fixture {
	f := &fixture{Cluster: testcluster.Start(t, options), t: t}
	var err error
	f.store, err = client.Dial(t.Context(), client.Options{AllowAnyIncarnation: true, Addresses: f.GetAddresses()})
	require.NoError(t, err)
	t.Cleanup(func() { f.store.Close() })
	return f
}

// executeCommands ignores error replies, which the feed shows.
func (f *fixture) executeCommands(commands ...string) {
	for _, command := range commands {
		_, err := f.store.Execute(testcluster.NewContext(f.t), strings.Split(command, " ")...)
		require.NotErrorIs(f.t, err, client.ErrUnknownOutcome)
	}
}

func (f *fixture) readRecords(checkpoint client.FeedCheckpoint, count int) (records []client.FeedRecord, err error) {
	for batch, err := range f.store.FollowFeed(testcluster.NewContext(f.t), checkpoint) {
		if err != nil {
			return nil, err
		}
		for _, entry := range batch.Entries {
			record, err := entry.DecodeRecord()
			require.NoError(f.t, err, "%s", entry.Data)
			records = append(records, record)
		}
		if checkpoint[batch.Shard] = batch.Cursor; len(records) >= count {
			break
		}
	}
	return records, nil
}

func TestRecordsDescribePaymentsAndExpiries(t *testing.T) {
	t.Parallel()
	f := startFixture(t, testcluster.Options{})
	f.executeCommands("SET c 100", "DEBIT c 200 a", "DEBIT x 1 b", "AUTHORIZE 1 c 60 h HOLD 600", "AUTHORIZE 1 c 60 i", "CAPTURE c h 50 j",
		"SET \xff\x00 \"\\\n\x01 PX 1", "AUTHORIZE 1 c 10 \"é\\ HOLD 2")
	records, err := f.readRecords(client.FeedCheckpoint{}, 10)
	require.NoError(t, err)
	var actual []client.FeedCommand
	for _, record := range records {
		actual = append(actual, record.FeedCommand)
	}
	require.ElementsMatch(t, []client.FeedCommand{
		{Command: "set", Key: "c", Outcome: "ok"},
		{Command: "debit", Key: "c", RequestID: "a", Amount: 200, Outcome: "declined", Available: 100},
		{Command: "debit", Key: "x", RequestID: "b", Amount: 1, Outcome: "failed", Reason: "no-key"},
		{Command: "authorize", Key: "c", RequestID: "h", Amount: 60, Outcome: "approved", ApprovedAmount: 60},
		{Command: "authorize", Key: "c", RequestID: "i", Amount: 60, Outcome: "declined", Reason: "insufficient", ReasonKey: "c"},
		{Command: "capture", Key: "c", RequestID: "j", TargetID: "h", Amount: 50, Outcome: "ok", FeedTotals: client.FeedTotals{Status: "captured", Settled: 50, Released: 10}},
		{Command: "set", Key: "\xff\x00", Outcome: "ok"},
		{Command: "authorize", Key: "c", RequestID: "\"é\\", Amount: 10, Outcome: "approved", ApprovedAmount: 10},
		{Command: "expired", Key: "\xff\x00", Outcome: "ok"},
		{Command: "hold-expired", Key: "c", TargetID: "\"é\\", Outcome: "ok", FeedTotals: client.FeedTotals{Status: "expired", Released: 10}},
	}, actual)
	require.Equal(t, "\"\\\n\x01", records[6].Effects[0].Value)
	require.Equal(t, []client.FeedEffect{
		{
			Effect: "put", Key: "c", Value: "50",
			Balance: &client.FeedBalance{Limit: 100, Spent: 50, Available: 50}, Previous: &client.FeedBalance{Limit: 100, Spent: 50, Held: 10, Available: 40},
		},
		{Effect: "end-hold", Key: "c", HoldID: "\"é\\", FeedTotals: client.FeedTotals{Status: "expired", Released: 10}},
	}, records[9].Effects)
}

func TestTrimmedAndRestoredCursorsAreErrors(t *testing.T) {
	t.Parallel()
	f := startFixture(t, testcluster.Options{ReplicaCount: 1, Arguments: []string{"--feed-size-mib", "1"}})
	backupDirectory, backedUp, lost := filepath.Join(t.TempDir(), "backup"), client.FeedCheckpoint{}, client.FeedCheckpoint{}
	f.executeCommands("SET a 1")
	_, err := f.readRecords(backedUp, 1)
	require.NoError(t, err)
	testcluster.RequireSuccess(t, "backup", "--data-dir", string(f.Directory), "--output", backupDirectory)
	large := "SET b " + strings.Repeat("v", 600<<10)
	f.executeCommands(large, large)
	_, err = f.readRecords(backedUp, 1)
	require.ErrorIs(t, err, client.ErrFeedTrimmed)
	lost[0] = client.FeedOldest
	_, err = f.readRecords(lost, 1)
	require.NoError(t, err)

	restored := startFixture(t, testcluster.Options{ReplicaCount: 1})
	testcluster.RequireSuccess(t, "restore", "--data-dir", string(restored.Directory), "--input", backupDirectory)
	restored.executeCommands("SET c 1", "SET c 2", "SET c 3")
	_, err = restored.readRecords(lost, 1)
	require.ErrorIs(t, err, client.ErrFeedHistory)
	records, err := restored.readRecords(backedUp, 4)
	require.NoError(t, err)
	require.Equal(t, client.FeedCommand{Command: "start", Amount: 1, Outcome: "ok"}, records[0].FeedCommand)
}

func TestCommandContinuesFromItsCheckpointAfterACrashOfTheCluster(t *testing.T) {
	t.Parallel()
	f := startFixture(t, testcluster.Options{ShardCount: 2})
	checkpointPath := filepath.Join(t.TempDir(), "checkpoint.json")
	arguments := []string{"feed", "--data-dir", string(f.Directory), "--checkpoint", checkpointPath, "--from", "end", "--exit-at-end"}
	listKeys := func() (keys []string) {
		// The standard error may report the wait for an election.
		command := exec.CommandContext(testcluster.NewContext(t), testcluster.GetBinary(t), arguments...)
		command.Stderr = t.Output()
		output, err := command.Output()
		require.NoError(t, err)
		for line := range strings.Lines(string(output)) {
			var record struct{ Key string }
			require.NoError(t, json.Unmarshal([]byte(line), &record), line)
			keys = append(keys, record.Key)
		}
		return keys
	}
	f.executeCommands("SET earlier 1")
	require.Empty(t, listKeys())
	f.executeCommands("SET a 1", "SET b 1")
	require.ElementsMatch(t, []string{"a", "b"}, listKeys())
	f.executeCommands("SET c 1")
	f.Process.Kill()
	f.Reopen()
	require.Equal(t, []string{"c"}, listKeys())

	require.NoError(t, os.WriteFile(checkpointPath, []byte(`{"cursors":{"0":"1000000000000-1"}}`), 0o600))
	testcluster.RequireSubstrings(t, testcluster.RequireFailure(t, arguments...), "shard 0", "FEEDHISTORY")
	require.NoError(t, os.WriteFile(checkpointPath, nil, 0o600))
	testcluster.RequireSubstrings(t, testcluster.RequireFailure(t, arguments...), "is not a checkpoint")
}

func TestInterruptedCommandRepeatsTheRecordsThatRemainedInItsPipe(t *testing.T) {
	t.Parallel()
	f := startFixture(t, testcluster.Options{ShardCount: 1})
	arguments := []string{"feed", "--data-dir", string(f.Directory), "--checkpoint", filepath.Join(t.TempDir(), "checkpoint.json")}
	f.executeCommands("SET unread 1")
	command := exec.CommandContext(testcluster.NewContext(t), testcluster.GetBinary(t), arguments...)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	_, err = output.Read(make([]byte, 1))
	require.NoError(t, err)
	require.NoError(t, command.Process.Signal(os.Interrupt))
	require.NoError(t, command.Wait())

	arguments = append(arguments, "--exit-at-end")
	require.Contains(t, testcluster.RequireSuccess(t, arguments...), `"key":"unread"`)
	require.NotContains(t, testcluster.RequireSuccess(t, arguments...), `"key":"unread"`)
}
