package upgrade

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestImportAndExportWorkDuringAnUpgrade(t *testing.T) {
	released, current := getBinaries(t)
	c := startCluster(t, released)
	c.requireSuccess(released, "init")
	store := c.dialClient()
	// The leaders are old at first, then upgraded among old followers, and then old among upgraded ones.
	for step, leaderMachine := range []string{"m5", "m1", "m4"} {
		c.transferLeaders(current, leaderMachine)
		input, output := c.getPath("input.csv"), c.getPath(fmt.Sprint("export-", step))
		require.NoError(t, os.WriteFile(input, fmt.Appendf(nil, "key,value,ttl\n{a}%d,100,\n{b}%[1]d,100,3600\n", step), 0o600))
		c.requireSuccess(current, "import", input, "--state-dir", c.directory)
		c.requireSuccess(current, "export", "--output", output)
		expected := 2 * (step + 1)
		c.requireSuccess(current, "import", output, "--state-dir", c.directory, "--expect-count", fmt.Sprint(expected))
		actual, err := store.CountKeys(t.Context())
		require.NoError(t, err)
		require.EqualValues(t, expected, actual)
		upgradeMachine(c, machineNames[step], current)
	}
}
