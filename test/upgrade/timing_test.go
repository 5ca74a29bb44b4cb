package upgrade

import (
	"fmt"
	"testing"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
)

func TestRunningClusterSwitchesItsTiming(t *testing.T) {
	binary := binaryPath(testcluster.GetBinary(t))
	c := startCluster(t, binary)
	c.requireSuccess(binary, "init")
	load := startLoad(c)
	for _, step := range []struct {
		profile         string
		expectedPromise time.Duration
	}{{"default", 10 * time.Second}, {"fast", time.Second}} {
		c.requireSuccess(binary, "setting", "set", "profile="+step.profile)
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
