package configuration

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRebalanceSeparatesLargeSlotsAndAShrinkKeepsAnIsolatedOne(t *testing.T) {
	c := startCluster(t)
	require.Equal(t, "the shards are balanced\n", c.requireSuccess("shard", "rebalance"))
	value := strings.Repeat("v", 100_000)
	for index := range 30 {
		for _, tag := range []string{"{b}", "{f}"} { // These are the slots 3300 and 3168 of shard 0.
			require.Equal(t, "OK", c.sendToOwner("", "SET", fmt.Sprint(tag, index), value))
		}
	}
	require.Regexp(t, `largest 1 +3168 +0 +3\.3 .*\nlargest 2 +3300 +0 +3\.3 `, c.requireSuccess("shard", "top", "--count=2"))
	require.Regexp(t, `(?s)would move slots 3300-3300 from shard 0 .*before: the largest shard has 6\.6 MiB.*after: +the largest shard has 3\.3 MiB`, c.requireSuccess("shard", "rebalance", "--dry-run"))
	require.Regexp(t, `\n0 +60 `, c.requireSuccess("shard", "list"))
	c.requireSuccess("shard", "rebalance")
	require.Regexp(t, `\n0 +30 `, c.requireSuccess("shard", "list"))
	require.Equal(t, "the shards are balanced\n", c.requireSuccess("shard", "rebalance"))

	c.requireSuccess("shard", "move", "--key=f", "--to=3")
	c.requireSuccess("shard", "resize", "2", "--retire-after=0s")
	require.Regexp(t, `\n0 +30 .*\n1 +30 .* 3168-3168 \(isolated\)\n`, c.requireSuccess("shard", "list"))
	require.Equal(t, value, c.sendToOwner("", "GET", "{f}29"))
}
