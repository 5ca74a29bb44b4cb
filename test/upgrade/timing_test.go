package upgrade

import (
	"fmt"
	"os"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
)

func TestRunningClusterSwitchesItsTiming(t *testing.T) {
	binary := binaryPath(testcluster.GetBinary(t))
	c := startCluster(t, binary)
	c.requireSuccess(binary, "init")
	load := startLoad(c)
	for _, step := range []struct {
		keys            string
		expectedPromise time.Duration
	}{{"", 10 * time.Second}, {`min_election_timeout = "1s"`, time.Second}} {
		content, err := os.ReadFile(c.getPath("cluster.toml"))
		require.NoError(t, err)
		content = regexp.MustCompile(`(?m)^\[timing\]\n(.+\n)*`).ReplaceAll(content, []byte("[timing]\n"+step.keys+"\n"))
		require.NoError(t, os.WriteFile(c.getPath("cluster.toml"), content, 0o600))
		c.requireSuccess(binary, "restart", "--all")
		c.waitForMembers(func(_ int, member memberStatus) error {
			if replica := member.Status.Replica; replica.Role == "leader" && replica.LeasePromise != step.expectedPromise {
				return fmt.Errorf("expected a promise of %v, actual %v", step.expectedPromise, replica.LeasePromise)
			}
			return nil
		})
	}
	load.stopWorkers()
	load.requireAccounts(c)
}
