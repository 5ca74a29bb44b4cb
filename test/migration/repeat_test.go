package migration_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"net"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/client"
	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/migrate"
	"github.com/bellhaven-pay/leasekv/internal/migrate/csvfile"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// repeatedImport has one key on each shard. Its first run writes at least deletedKey, on shard 0.
type repeatedImport struct {
	*fixture
	deletedKey, otherKey, content, path string
}

func (f *fixture) newSubtest(t *testing.T) *fixture {
	return &fixture{Cluster: f.Cluster, t: t, store: f.store, workDirectory: t.TempDir()}
}

// startBlockedImport returns once deletedKey exists. The import cannot complete its batch before resumeShard is called.
func (r repeatedImport) startBlockedImport(arguments ...string) (process *supervisor.Process, resumeShard func()) {
	paused := r.Topology.GetShardNodes(1)
	require.NoError(r.t, r.Faults.PauseNodes(paused))
	process = testcluster.StartCommand(r.t, r.buildImport(arguments...)...)
	testcluster.WaitForValue(r.t, "100", func() string { return string(r.executeCommand("GET", r.deletedKey).Bytes) })
	return process, func() { require.NoError(r.t, r.Faults.ResumeNodes(paused)) }
}

// writeLegacyState writes deletedKey, and the state file of an earlier version that has acknowledged lastLine.
func (r repeatedImport) writeLegacyState(incarnation raft.HistoryID, suffix string, lastLine int) {
	identity := fmt.Sprintf(`%x csvfile.Options{Encoding:"", Delimiter:"", KeyColumn:"", ValueColumn:"", LimitColumn:"", ReleasesHolds:false, KeyPrefix:"", KeySuffix:"", `+
		`DecimalMark:"", DecimalCount:0, HasVerbatimKeys:false, HasVerbatimValues:false%s}`, sha256.Sum256([]byte(r.content)), suffix)
	digest := sha256.Sum256(fmt.Appendf(nil, "%q %q", fmt.Sprintf("%s %016x", r.Topology.ID, uint64(incarnation)), identity))
	r.writeFile(fmt.Sprintf("leasekv-import-%x.json", digest[:8]), fmt.Sprintf(`{"start_time":"2020-01-01T00:00:00Z","next":{"partition":0,"offset":%d}}`, lastLine))
	r.executeCommand("SET", r.deletedKey, "100")
}

func (r repeatedImport) importFromServer(port int, arguments ...string) (server *redis.Client, address string) {
	server, address = startServer(r.t, findServerProgram(r.t), port, "", arguments...), "redis://"+formatAddress(port)
	require.NoError(r.t, server.MSet(r.t.Context(), r.deletedKey, 100, r.otherKey, 100).Err())
	r.requireImport("2 equal", address)
	return server, address
}

func stopServer(t *testing.T, server *redis.Client) {
	_ = server.ShutdownNoSave(t.Context()).Err() // The server exits without a reply.
	require.Eventually(t, func() bool { return server.Ping(t.Context()).Err() != nil }, testcluster.Timeout, time.Millisecond)
}

func TestNoRepeatRecreatesADeletedKey(t *testing.T) {
	cluster := startFixture(t, testcluster.Options{})
	incarnation, err := adminclient.NewClient(cluster.Topology).GetClusterStatus(t.Context()).FindOrigin()
	require.NoError(t, err)
	require.NotZero(t, incarnation)
	const deletedMessage, uncertainMessage = "keys were deleted from the cluster", "repeat the command with --create-uncertain"
	for _, path := range []struct {
		name, expected string
		// runFirst returns the arguments of the repeat.
		runFirst func(r repeatedImport) []string
	}{
		{"complete", deletedMessage, func(r repeatedImport) []string {
			r.requireImport("2 equal", r.path)
			return []string{r.path, "--multiline-fields"}
		}},
		{"killed", uncertainMessage, func(r repeatedImport) []string {
			process, resumeShard := r.startBlockedImport(r.path)
			process.Kill()
			resumeShard()
			return []string{r.path}
		}},
		{"concurrent", deletedMessage, func(r repeatedImport) []string {
			process, resumeShard := r.startBlockedImport(r.path)
			output, err := testcluster.RunCommand(r.t, r.buildImport(r.path, "--timeout", "1s")...)
			resumeShard()
			require.Error(r.t, err)
			require.Contains(r.t, output, "another run of this import")
			require.NoError(r.t, process.WaitForExit(testcluster.NewContext(r.t)))
			return []string{r.path}
		}},
		{"0.4.0", deletedMessage, func(r repeatedImport) []string {
			r.writeLegacyState(incarnation, "", 2)
			return []string{r.path}
		}},
		{"0.4.0,interrupted", uncertainMessage, func(r repeatedImport) []string {
			r.writeLegacyState(incarnation, "", 0)
			return []string{r.path}
		}},
		{"0.4.0,newly-required-options", deletedMessage, func(r repeatedImport) []string {
			r.writeLegacyState(incarnation, "", 2)
			return []string{r.path, "--verbatim-keys", "--delimiter", ",", "--multiline-fields"}
		}},
		{"0.4.0,before-adopt", deletedMessage, func(r repeatedImport) []string {
			r.writeLegacyState(0, "", 2)
			return []string{r.path}
		}},
		{"development-build", deletedMessage, func(r repeatedImport) []string {
			r.writeLegacyState(incarnation, ", HasMultilineFields:false", 2)
			return []string{r.path}
		}},
		{"0.4.0,restarted-source", uncertainMessage, func(r repeatedImport) []string {
			server, address := startSourceServer(r.t)
			require.NoError(r.t, server.MSet(r.t.Context(), r.deletedKey, 100, r.otherKey, 100).Err())
			r.executeCommand("SET", r.deletedKey, "100")
			r.executeCommand("SET", r.otherKey, "100")
			r.writeLegacyServerState()
			return []string{address}
		}},
		{"restarted-source", uncertainMessage, func(r repeatedImport) []string {
			port, directory := testcluster.ReservePorts(r.t, 1), r.t.TempDir()
			server, address := r.importFromServer(port, "--dir", directory)
			require.NoError(r.t, server.Save(r.t.Context()).Err())
			stopServer(r.t, server)
			startServer(r.t, findServerProgram(r.t), port, "", "--dir", directory)
			return []string{address}
		}},
	} {
		t.Run(path.name, func(t *testing.T) {
			r := repeatedImport{fixture: cluster.newSubtest(t), deletedKey: fmt.Sprintf("{b}%x", path.name), otherKey: fmt.Sprintf("{a}%x", path.name)}
			r.content = r.deletedKey + ",100\n" + r.otherKey + ",100\n"
			r.path = r.writeFile("cards.csv", r.content)
			arguments := path.runFirst(r)
			require.EqualValues(t, 1, r.executeCommand("DEL", r.deletedKey).Integer)
			for range 2 {
				r.requireImportFailure(path.expected, arguments...)
				require.Zero(t, r.executeCommand("EXISTS", r.deletedKey).Integer)
			}
			if arguments = append(arguments, "--create-uncertain"); path.expected == uncertainMessage {
				r.requireImport("2 equal", arguments...)
				r.executeCommand("DEL", r.deletedKey)
			}
			r.requireImportFailure(deletedMessage, arguments...)
			require.Zero(t, r.executeCommand("EXISTS", r.deletedKey).Integer)
		})
	}
}

func TestStateOfRelease040AppliesAfterARestore(t *testing.T) {
	const formerIncarnation = 1
	cluster := startFixture(t, testcluster.Options{ReplicaCount: 1})
	for index, variant := range []struct {
		name                                string
		lastLine                            int
		isRestored, hasKey, isPossibleMatch bool
	}{
		{"complete", 2, true, true, true},
		{"complete,all-keys-deleted", 2, true, false, true},
		{"interrupted", 0, true, true, true},
		{"other-file", 3, true, true, false},
		{"other-interrupted-file", 0, true, false, false},
		{"not-restored", 2, false, true, false},
	} {
		t.Run(variant.name, func(t *testing.T) {
			r := repeatedImport{fixture: cluster.newSubtest(t), deletedKey: fmt.Sprint("deleted:", index), otherKey: fmt.Sprint("other:", index)}
			r.content = r.deletedKey + ",100\n" + r.otherKey + ",100\n"
			r.writeLegacyState(formerIncarnation, "", variant.lastLine)
			r.executeCommand("DEL", r.deletedKey)
			if variant.hasKey {
				r.executeCommand("SET", r.otherKey, "100")
			}
			path := r.writeFile("cards.csv", r.content)
			options := r.buildOptions(formerIncarnation + 1)
			options.IsClusterRestored = func() (bool, error) { return variant.isRestored, nil }
			for _, createsUncertain := range []bool{false, false, true} {
				options.CreatesUncertain = createsUncertain
				result, err := migrate.RunImport(t.Context(), openFile(t, path), options)
				require.NoError(t, err)
				isUncertain := variant.isPossibleMatch && !createsUncertain
				require.Equal(t, isUncertain, result.UncertainCount > 0)
				require.Equal(t, isUncertain, r.executeCommand("EXISTS", r.deletedKey).Integer == 0)
			}
		})
	}
}

// writeLegacyServerState writes the state file of a complete import of release 0.4.0 from a process that has ended.
func (f *fixture) writeLegacyServerState() {
	f.writeFile("leasekv-import-0123456789abcdef.json", `{"start_time":"2020-01-01T00:00:00Z","next":{"partition":1,"offset":0}}`)
}

// Release 0.4.0 has named the state of a server that was already its own primary by the present run_id.
func TestStateOfRelease040IsNotOfAServerThatWasRunning(t *testing.T) {
	const incarnation = 1
	cluster := startFixture(t, testcluster.Options{ReplicaCount: 1})
	cluster.executeCommand("SET", "shared", "100")
	for _, variant := range []string{"running", "restored", "promoted"} {
		t.Run(variant, func(t *testing.T) {
			f, ctx, port := cluster.newSubtest(t), t.Context(), testcluster.ReservePorts(t, 1)
			primary := startServer(t, findServerProgram(t), port, "", "--repl-diskless-sync-delay", "0")
			require.NoError(t, primary.MSet(ctx, "shared", 100, variant, 100).Err())
			address := "redis://" + formatAddress(port)
			if variant == "promoted" {
				var replica *redis.Client
				replica, address = startSourceServer(t)
				require.NoError(t, replica.Do(ctx, "REPLICAOF", "127.0.0.1", port).Err())
				testcluster.WaitForValue(t, "100", func() string { return replica.Get(ctx, variant).Val() })
				require.NoError(t, replica.Do(ctx, "REPLICAOF", "NO", "ONE").Err())
			}
			f.writeFile("leasekv-import-0123456789abcdef.json",
				fmt.Sprintf(`{"start_time":%q,"next":{"partition":1,"offset":0}}`, time.Now().Add(time.Hour).Format(time.RFC3339)))
			options := f.buildOptions(incarnation)
			options.IsClusterRestored = func() (bool, error) { return variant == "restored", nil }
			result, err := migrate.RunImport(ctx, openServer(t, address), options)
			require.NoError(t, err)
			require.Equal(t, variant != "running", result.UncertainCount == 1)
			require.Equal(t, variant == "running", f.executeCommand("EXISTS", variant).Integer == 1)
		})
	}
}

// A source of which the cluster has no key must be imported. That leaves the bug of journal/bugs/import-recreates-deleted-keys.md.
func TestKnownIssueStateOfRelease040IsIgnoredIfAllKeysWereDeleted(t *testing.T) {
	f := startFixture(t, testcluster.Options{ReplicaCount: 1})
	server, address := startSourceServer(t)
	require.NoError(t, server.Set(t.Context(), "deleted", 100, 0).Err())
	f.writeLegacyServerState()
	f.requireImport("created 1 keys", address) // The correct result is a missing key, if the state file is of this source.
}

// replaceStateIncarnation makes the only state file that of another incarnation.
func (f *fixture) replaceStateIncarnation(incarnation raft.HistoryID) {
	var state map[string]any
	require.NoError(f.t, migrate.LoadState(f.findStateFile(), &state))
	require.Contains(f.t, state, "incarnation")
	state["incarnation"] = incarnation
	require.NoError(f.t, migrate.SaveState(f.findStateFile(), state))
}

func TestStateOfAnotherIncarnationAppliesOnlyAfterARestore(t *testing.T) {
	const formerIncarnation = 1
	cluster := startFixture(t, testcluster.Options{ReplicaCount: 1})
	backupDirectory := filepath.Join(t.TempDir(), "backup")
	testcluster.RequireSuccess(t, "backup", "--data-dir", string(cluster.Directory), "--output", backupDirectory)
	importAndDeleteKey := func(f *fixture) (path string) {
		path = f.writeFile("cards.csv", "card:1,100\n")
		f.requireImport("created 1 keys", path)
		require.EqualValues(t, 1, f.executeCommand("DEL", "card:1").Integer)
		return path
	}

	path := importAndDeleteKey(cluster)
	cluster.replaceStateIncarnation(formerIncarnation)
	importAndDeleteKey(cluster)
	cluster.requireImportFailure("keys were deleted from the cluster", path)
	_, err := migrate.RunImport(t.Context(), openFile(t, path), cluster.buildOptions(formerIncarnation))
	require.NoError(t, err)
	require.Zero(t, cluster.countKeys(), "the former incarnation has lost its state")
	cluster.requireImportFailure("keys were deleted from the cluster", path)

	restored := startFixture(t, testcluster.Options{ReplicaCount: 1})
	testcluster.RequireSuccess(t, "restore", "--data-dir", string(restored.Directory), "--input", backupDirectory)
	path = importAndDeleteKey(restored)
	restored.replaceStateIncarnation(formerIncarnation)
	restored.requireImportFailure("keys were deleted from the cluster", path)
}

func openFile(t *testing.T, path string) *csvfile.File {
	source, err := csvfile.Open(path, csvfile.Options{})
	require.NoError(t, err)
	t.Cleanup(func() { source.Close() })
	return source
}

// lossyConnection fails its reads once it has sent a request for which isReplyLost returns true.
type lossyConnection struct {
	net.Conn
	isReplyLost func(request []byte) bool
	isBroken    atomic.Bool
}

func (c *lossyConnection) Write(data []byte) (int, error) {
	if c.isReplyLost(data) {
		c.isBroken.Store(true)
	}
	return c.Conn.Write(data)
}

func (c *lossyConnection) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	if c.isBroken.Load() {
		return 0, io.ErrUnexpectedEOF
	}
	return size, err
}

func TestResentWriteRecreatesNoDeletedKey(t *testing.T) {
	const key = "card:1"
	f := startFixture(t, testcluster.Options{ReplicaCount: 1})
	var isDeleted atomic.Bool
	// Each attempt loses its reply, until a deletion before the next one finds the key.
	isReplyLost := func(request []byte) bool {
		if isDeleted.Load() || !bytes.Contains(request, []byte(key)) {
			return false
		}
		if deletedCount, _ := f.store.Delete(t.Context(), key); deletedCount == 1 {
			isDeleted.Store(true)
		}
		return !isDeleted.Load()
	}
	store, err := client.Dial(t.Context(), client.Options{AllowAnyIncarnation: true, Addresses: f.GetAddresses(), DialConnection: func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err != nil {
			return nil, err
		}
		return &lossyConnection{Conn: connection, isReplyLost: isReplyLost}, nil
	}})
	require.NoError(t, err)
	defer store.Close()
	options := f.buildOptions(0)
	options.Store = store
	result, err := migrate.RunImport(t.Context(), openFile(t, f.writeFile("cards.csv", key+",100\n")), options)
	require.NoError(t, err)
	require.True(t, isDeleted.Load())
	require.EqualValues(t, 1, result.Counts[migrate.OutcomeMissing])
	require.Zero(t, f.countKeys())
}

// buildOptions returns those of an import into a cluster that init has created.
func (f *fixture) buildOptions(incarnation raft.HistoryID) migrate.Options {
	return migrate.Options{
		Store: f.store, ClusterID: f.Topology.ID, Incarnation: incarnation, StateDirectory: f.workDirectory, Timeout: testcluster.Timeout,
		IsClusterRestored: func() (bool, error) { return false, nil },
		OnMismatch:        func(migrate.Record, migrate.Outcome) {},
		BeginPhase:        func(string, int64) func(int) { return func(int) {} },
	}
}

func TestExpiryIsCompared(t *testing.T) {
	f := startFixture(t, testcluster.Options{})
	expiryTime := time.Now().Add(24 * time.Hour).UTC().Format(time.RFC3339)
	f.executeCommand("SET", "persistent", "1")
	for key, seconds := range map[string]string{"expiring": "3600", "early": "3600", "late": "172800", "relative": "3600"} {
		f.executeCommand("SET", key, "1", "EX", seconds)
	}
	path := f.writeFile("cards.csv", fmt.Sprintf("key,value,ttl,expires_at\npersistent,1,3600,\nexpiring,1,,\nearly,1,,%[1]s\nlate,1,,%[1]s\nrelative,1,86400,\nnew,1,,%[1]s\n", expiryTime))
	output := testcluster.RequireFailure(t, f.buildImport(path)...)
	testcluster.RequireSubstrings(t, output, "line 2:", "line 3:", "line 4:", "3 equal, 3 different")
}
