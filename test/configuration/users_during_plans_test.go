package configuration

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
)

func TestUserCommandWaitsForANodeThatAPlanHasAdded(t *testing.T) {
	const addedID = 10
	for name, resolveNode := range map[string]func(*cluster){
		"starts": func(c *cluster) {
			for _, machine := range firstMachines {
				require.NoError(c.t, supervisor.Directory(c.getPath(machine)).ReleaseNode(addedID))
			}
		},
		"is-removed": func(c *cluster) { c.requireSuccess("plan", "cancel") },
	} {
		t.Run(name, func(t *testing.T) {
			c, seeds := startClusterWithUsers(t, "former")
			for _, machine := range firstMachines {
				require.NoError(t, supervisor.Directory(c.getPath(machine)).HoldNode(addedID))
			}
			resize := testcluster.StartCommand(t, c.addFile([]string{"shard", "resize", "4"})...)
			testcluster.WaitUntil(t, func() error {
				if _, found := c.getClient().GetCluster().FindNode(addedID); !found {
					return fmt.Errorf("the document lacks node %d", addedID)
				}
				return nil
			})
			resize.Kill()

			removal := testcluster.StartCommand(t, c.addFile([]string{"user", "remove", "former"})...)
			c.waitForReply("WRONGPASS", seeds[0], "former", "PING")
			resolveNode(c)
			err := removal.WaitForExit(testcluster.NewContext(t))
			require.NoError(t, err, removal.GetOutput())
		})
	}
}
