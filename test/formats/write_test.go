package formats

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/ledger"
	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
)

var newFixtureName = flag.String("write-fixture", "", "add a fixture with this name for the current formats")

// sampleWrites have request IDs, so a repeat returns the same replies. The fixtures hold them, so they must not change.
var sampleWrites = []exchange{
	{"SETLIMIT @card 1000 open", "[1000 0 0 1000]"},
	{"SETLIMIT @account 500 open", "[500 0 0 500]"},
	{"DEBIT @card 30 swipe", "[1 970]"},
	{"AUTHORIZE 2 @card @account 300 hotel HOLD 8640000", "[1 300 approved nil [670 200]]"},
	{"CAPTURE @card hotel 100 night MORE", "[held 100 0 200 [[@card 100 -100 670] [@account 100 -100 200]]]"},
}

// A fixture is never regenerated.
func TestWriteFixture(t *testing.T) {
	if *newFixtureName == "" {
		t.Skip("needs -write-fixture NAME")
	}
	path := filepath.Join("testdata", *newFixtureName+".tar.gz")
	require.NoFileExists(t, path)
	c := newCluster(t)
	c.writeClusterFile()
	c.requireSuccess("certs")
	users, err := os.ReadFile(c.getPath("security/users.toml"))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(c.getPath("first-users.toml"), users, 0o600))
	machine := c.startMachine()
	c.requireSuccess("init")
	c.requireSuccess("user", "add", "issuer", "read-write", "--allow", "authorize,@read={*}card")
	c.requireSuccess("setting", "set", "memory_limit_mib=512")
	c.requireReplies("admin", sampleWrites...)
	c.requireReplies("admin", exchange{"HSET @profile name Ann tier 2", "2"})
	c.requireSuccess("shard", "resize", "2")
	c.requireSuccess("feed", "--checkpoint", c.getPath("feed.json"), "--exit-at-end")
	c.requireSuccess("backup", "--output", c.getPath("backup"))

	archiver := testcluster.StartCommand(t, "archive", "--config", c.getPath("cluster.toml"), "--archive", c.getPath("archive"))
	testcluster.WaitForOutput(t, archiver, "the archive is current")
	c.requireReplies("admin", exchange{"SET @archived 1", ledger.OK})
	time.Sleep(3 * time.Second) // A current archive lacks at most the last 2 s.
	require.NoError(t, archiver.Stop())

	// The first writes open the grants, and the kill precedes the copy of the last ones to the nodes' own logs.
	for value := range 100 {
		c.requireReplies("admin", exchange{fmt.Sprintf("SET @last %d ID last-%[1]d", value), ledger.OK})
	}
	machine.Kill()
	runTar(t, "--sparse", "--owner=0", "--group=0", "--numeric-owner", "--exclude=*.pem", "--exclude=logs", "-czf", path, "-C", c.directory, ".")
}
