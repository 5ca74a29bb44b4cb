package configuration

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
)

func TestDrainKeepsTheUncommittedStepOfAnInterruptedDrain(t *testing.T) {
	c := startCluster(t)
	c.requireSuccess("fault", "disk", "--delay=400ms", "--all")
	interrupted := testcluster.StartCommand(t, c.addFile([]string{"drain", "m3"})...)
	c.waitForOutput(`drain m3`, "plan", "list")
	interrupted.Kill()

	c.requireSuccess("drain", "m2")
	c.requireSuccess("plan", "wait", "1")
	for _, node := range c.getClient().GetCluster().Nodes {
		require.Equal(t, node.Machine != "m1", node.IsDrained, "node %d on %s", node.ID, node.Machine)
	}
}

// The slow disks keep the first learner uncommitted while the second command chooses its ports.
func TestConcurrentPlansOfTwoShardsGetDifferentPorts(t *testing.T) {
	c := startCluster(t)
	c.startMachines("m4")
	c.requireSuccess("fault", "disk", "--delay=400ms", "--all")
	basePort := fmt.Sprint("--base-port=", testcluster.ReservePorts(t, 2))
	var waitFunctions []func() error
	for shard := range 2 {
		command := testcluster.StartCommand(t, c.addFile([]string{"member", "add", "--keep-leaders", basePort, fmt.Sprint("--shard=", shard), "m4=127.0.0.1"})...)
		waitFunctions = append(waitFunctions, func() error { return command.WaitForExit(testcluster.NewContext(t)) })
	}
	c.waitForOutput(`(?s)member add.*member add`, "plan", "list")
	testcluster.WaitUntil(t, func() error { // A learner that is starting fails the command.
		_, err := testcluster.RunCommand(t, c.addFile([]string{"fault", "heal"})...)
		return err
	})
	for _, waitForExit := range waitFunctions {
		require.NoError(t, waitForExit())
	}
	nodes := c.getClient().GetCluster().GetMachineNodes("m4")
	require.Len(t, nodes, 2)
	require.False(t, nodes[0].SharesPort(nodes[1]) || nodes[0].IsLearner || nodes[1].IsLearner, "nodes %+v", nodes)
}
