package configuration

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
)

// A plan or a command keeps its client while another plan changes the members.
func TestClientFindsALeaderThatHasJoinedSince(t *testing.T) {
	c := startCluster(t)
	outdated := c.getClient()
	c.startMachines("m4")
	c.requireSuccess("member", "add", "--shard=0", fmt.Sprint("--base-port=", testcluster.ReservePorts(t, 16)), "m4=127.0.0.1")
	require.Len(t, outdated.GetCluster().GetShardNodes(0), 3)
	testcluster.WaitForValue(t, "m4", func() string {
		c.requireSuccess("transfer", "--shard=0", "--to-machine=m4")
		leader, _ := outdated.FindLeader(testcluster.NewContext(t), 0)
		return leader.Machine
	})
}
