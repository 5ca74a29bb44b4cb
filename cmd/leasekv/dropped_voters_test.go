package main_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
)

// The removed nodes know only each other and the survivor, which is gone, so its successors must dial them.
func TestNodesThatRecoverRemovedLearnOfItFromLaterMembers(t *testing.T) {
	d := newDeployment(t)
	machines := d.startMachinesByName()
	d.runCommand("init")
	waitUntilHealthy(t, d.client)
	for _, name := range []string{"b", "c"} {
		machines[name].Kill()
	}
	testcluster.WaitUntil(t, func() error {
		if output, _ := testcluster.RunCommand(t, "recover", "--config", d.clusterFile); strings.Count(output, "unreachable (") != 4 {
			return fmt.Errorf("expected 4 unreachable nodes, actual:\n%s", output)
		}
		return nil
	})
	d.runCommand("recover", "--force", "--remove-unreachable")
	d.startMachine("d", "--join")
	d.runCommand("member", "move", "--from=a", "d=127.0.0.1", d.formatSparePortFlag())
	require.NoError(t, machines["a"].Stop())

	require.NoError(t, os.WriteFile(d.clusterFile, d.client.GetCluster().Format(), 0o600))
	testcluster.WaitForOutput(t, d.startMachine("b"), "stopping a removed node")
}
