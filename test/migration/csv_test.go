package migration_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/client"
	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

func TestBadInputChangesNothing(t *testing.T) {
	f := startFixture(t, testcluster.Options{})
	f.requireImportFailure(fmt.Sprintf(`line %d: value "1.5"`, largeKeyCount+1), f.writeFile("bad.csv", formatRows(largeKeyCount)+"last,1.5\n"))
	valid := f.writeFile("valid.csv", "key,value,ttl_seconds,expires_at\na,1,3600,\nb,2,,2001-01-01T00:00:00Z\nc,3,,\n")
	f.requireImportFailure("has 3 keys", valid, "--expect-count", "4")
	f.requireImportFailure("--state-dir", valid, "--state-dir", filepath.Join(f.workDirectory, "missing"))
	f.requireImportFailure("applies only to", valid, "--skip-unsupported")
	require.Zero(t, f.countKeys())

	f.requireImport("2 equal, 0 different, 0 missing, 1 expired", valid, "--expect-count", "3")
	require.InEpsilon(t, 3600, f.executeCommand("TTL", "a").Integer, 0.05)
	require.NoError(t, os.Truncate(f.findStateFile(), 5))
	f.requireImportFailure("delete it", valid)
}

func (f *fixture) requireBalance(key string, expected client.Balance) {
	actual, _, err := f.store.GetBalance(f.t.Context(), key)
	require.NoError(f.t, err)
	require.Equal(f.t, expected, actual)
}

func TestLimitsAreImportedAfterADryRunAndNoMessageShowsACardNumber(t *testing.T) {
	const firstCard, secondCard = "4111111111111111", "5555555555554444"
	f := startFixture(t, testcluster.Options{})
	path := f.writeFile("cards.csv", "card,limit,available\n"+firstCard+",1000,400\n"+secondCard+",900,800\n")
	f.requireImportFailure(`["limit" "available"] could be the value`, path)
	f.requireImport("nothing was changed; of 2 keys, 2 are new", path, "--limit-column", "limit", "--dry-run")
	require.Zero(t, f.countKeys())
	require.Empty(t, f.findStateFile())

	f.requireImport("2 equal", path, "--limit-column", "limit")
	f.requireBalance(firstCard, client.Balance{Limit: 1000, Spent: 600, Available: 400})
	f.executeCommand("SET", firstCard, "400")
	f.executeCommand("SET", secondCard, "closed")
	output := testcluster.RequireFailure(t, f.buildImport(path, "--limit-column", "limit")...)
	require.Contains(t, output, "line 2: the key has another value in the cluster, which was kept\nline 3:")
	require.NotRegexp(t, firstCard+"|"+secondCard, output)
}

func TestResumedAndRepeatedImportsKeepLaterChanges(t *testing.T) {
	f := startFixture(t, testcluster.Options{UsesTLS: true})
	path := f.writeFile("cards.csv", formatRows(largeKeyCount))
	f.startImport(path).Kill()
	f.executeCommand("DEBIT", "card:0", "30", "swipe")
	f.executeCommand("DEL", "card:1")

	f.requireImportFailure(fmt.Sprintf("%d equal, 1 different, 1 missing", largeKeyCount-2), path, "--create-uncertain")
	f.requireImportFailure(`line 2: the key is missing`, path, "--allow-different")
	require.Equal(t, largeKeyCount-1, f.countKeys())

	require.NoError(t, os.Remove(f.findStateFile()))
	f.requireImportFailure(`line 1: the key has another value`, path)
	f.requireImport("1 different, 0 missing", path, "--allow-different")
	f.requireValue("card:0", "70")
}

func TestImportContinuesThroughFailovers(t *testing.T) {
	f := startFixture(t, testcluster.Options{})
	killed, paused := []topology.Node{f.WaitForLeader(0)}, []topology.Node{f.WaitForLeader(1)}
	process := f.startImport(f.writeFile("cards.csv", formatRows(largeKeyCount)))
	require.NoError(t, f.Faults.PauseNodes(paused))
	require.NoError(t, f.Faults.KillNodes(t.Context(), killed))
	require.NoError(t, process.WaitForExit(testcluster.NewContext(t)))
	require.NoError(t, f.Faults.ResumeNodes(paused))
	require.Equal(t, largeKeyCount, f.countKeys())
}

func TestImportStopsAtTheMemoryLimit(t *testing.T) {
	f := startFixture(t, testcluster.Options{Arguments: []string{"--memory-limit-mib", "1"}})
	f.requireImportFailure("OOM", f.writeFile("cards.csv", formatRows(largeKeyCount)))
}

func TestKilledExportIsRepeatedAndImportedExactly(t *testing.T) {
	source, target := startFixture(t, testcluster.Options{UsesTLS: true}), startFixture(t, testcluster.Options{})
	expected := listBinaryValues()
	for key, value := range expected {
		source.executeCommand("SET", key, value, "ID", "set")
	}
	source.executeCommand("SET", "b", "100", "EX", "3600", "ID", "set")
	source.executeCommand("AUTHORIZE", "1", "b", "30", "swipe", "HOLD", "3600")
	source.executeCommand("DEBIT", "b", "15", "debit")
	expected["b"] = "85"
	path := filepath.Join(source.workDirectory, "export.csv")
	export := []string{"export", "--data-dir", string(source.Directory), "--output", path}
	stopped := source.Topology.GetShardNodes(1)
	require.NoError(t, source.Faults.PauseNodes(stopped))
	process := testcluster.StartCommand(t, export...)
	testcluster.WaitUntil(t, func() error {
		_, err := os.Stat(path + ".partial/shard-00000.lkv")
		return err
	})
	require.Contains(t, testcluster.RequireFailure(t, export...), "another export")
	process.Kill()
	require.NoFileExists(t, path)
	require.NoError(t, source.Faults.ResumeNodes(stopped))
	require.Contains(t, testcluster.RequireSuccess(t, export...), fmt.Sprintf("verified %d keys", len(expected)))
	require.NoDirExists(t, path+".partial")
	require.Contains(t, testcluster.RequireFailure(t, export...), "already exists")

	holds, err := os.ReadFile(filepath.Join(source.workDirectory, "export.holds.csv"))
	require.NoError(t, err)
	require.Regexp(t, `^first_key,.*\nb,swipe,b,amount,30,0,20.*Z,\n$`, string(holds))

	target.requireImportFailure("the key has open holds", path)
	target.requireImport(fmt.Sprintf("%d equal", len(expected)), path, "--release-holds")
	target.requireBalance("b", client.Balance{Limit: 100, Spent: 15, Available: 85})
	for key, value := range expected {
		target.requireValue(key, value)
	}
	require.InEpsilon(t, 3600, target.executeCommand("TTL", "b").Integer, 0.05)
	require.EqualValues(t, -1, target.executeCommand("TTL", "1").Integer)
}

func TestEveryStatedLimitIsCompared(t *testing.T) {
	f := startFixture(t, testcluster.Options{})
	f.executeCommand("SET", "other", "100", "LIMIT", "500", "ID", "set")
	f.executeCommand("SET", "overflow", "1", "ID", "set")
	f.executeCommand("DECRBY", "overflow", "9223372036854775807")
	f.executeCommand("DECR", "overflow")
	path := f.writeFile("cards.csv", "card,limit,available\nother,100,100\nnew,100,100\noverflow,1,1\n")
	f.requireImportFailure("1 equal, 2 different", path, "--limit-column", "limit")
}
