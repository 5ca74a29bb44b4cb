// Package formats opens the files that a whole cluster of each release since 0.4.0 has left. cmd/leasekv has the fixtures of single nodes.
package formats

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
)

func forEachFixture(t *testing.T, test func(c *cluster)) {
	paths, _ := filepath.Glob("testdata/*.tar.gz") // The pattern is valid.
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			c := newCluster(t)
			runTar(t, "-xf", path, "-C", c.directory)
			// Certificates expire, so the fixture has only the users.
			c.requireSuccess("certs")
			test(c)
		})
	}
}

// requireSample checks the keys, holds, request IDs, rules and settings that TestWriteFixture stores before its backups.
func (c *cluster) requireSample() {
	c.requireReplies("admin", sampleWrites...)
	c.requireReplies("admin",
		exchange{"BALANCE @card", "[1000 130 200 670]"},
		exchange{"OUTCOME @card hotel", "[held 100 0 200 300 authorize]"},
		exchange{"HGETALL @profile", "[name Ann tier 2]"},
		exchange{"CAPTURE @card hotel 150 checkout", "[captured 150 50 0 [[@card 150 -200 720] [@account 150 -200 250]]]"},
	)
	c.requireReplies("issuer", exchange{"GET @card", "720"}, exchange{"GET @account", "NOPERM"}, exchange{"SET @card 1", "NOPERM"})
	require.Regexp(c.t, `memory_limit_mib +512`, c.requireSuccess("setting", "list"))
}

// A copy of a directory does not vote, so it needs recover.
func (c *cluster) recoverDirectory() {
	c.startMachine()
	require.Contains(c.t, c.requireSuccess("recover", "--force"), "restored copy")
}

func TestDataDirectoryOpens(t *testing.T) {
	forEachFixture(t, func(c *cluster) {
		c.recoverDirectory()
		c.requireReplies("admin", exchange{"GET @last", "99"})
		require.Regexp(c.t, `(?m)^1 .* 8192-16383$`, c.requireSuccess("shard", "list"))

		records := c.requireSuccess("feed", "--checkpoint", c.getPath("feed.json"), "--exit-at-end")
		require.Equal(c.t, len(hashTags), strings.Count(records, `"request_id":"last-99"`), records)
		require.NotContains(c.t, records, `"request_id":"hotel"`)
		c.requireSample()
	})
}

// This shows that TestDataDirectoryOpens reads the shared log.
func TestLastWriteIsOnlyInTheSharedLog(t *testing.T) {
	forEachFixture(t, func(c *cluster) {
		require.NoError(c.t, os.RemoveAll(c.getPath("data/service")))
		c.startMachine()
		c.requireSuccess("recover", "--force")
		require.NotEqual(c.t, "99", string(c.sendCommand("admin", "GET", hashTags[1]+"last")))
	})
}

func TestBackupAndArchiveRestore(t *testing.T) {
	for _, flags := range [][]string{{"--input", "backup"}, {"--time=latest", "--archive", "archive"}} {
		t.Run(flags[len(flags)-1], func(t *testing.T) {
			forEachFixture(t, func(c *cluster) {
				require.NoError(c.t, os.RemoveAll(c.getPath("data")))
				c.writeClusterFile()
				// The rules must come from the backup.
				require.NoError(c.t, os.Rename(c.getPath("first-users.toml"), c.getPath("security/users.toml")))
				c.startMachine()
				last := len(flags) - 1
				c.requireSuccess(append([]string{"restore", flags[last-1] + "=" + c.getPath(flags[last])}, flags[:last-1]...)...)
				if flags[last] == "archive" {
					c.requireReplies("admin", exchange{"GET @archived", "1"})
				}
				c.requireSample()
			})
		})
	}
}

func TestUsersFileHasRules(t *testing.T) {
	forEachFixture(t, func(c *cluster) {
		testcluster.RequireSubstrings(c.t, c.requireSuccess("user", "list", "--offline"), "issuer", "={*}card")
	})
}
