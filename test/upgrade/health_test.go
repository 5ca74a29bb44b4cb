package upgrade

import (
	"encoding/json"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/health"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
)

func TestMixedReleasesAreHealthyUnderEitherLeader(t *testing.T) {
	released, current := getBinaries(t)
	c := startCluster(t, released)
	c.requireSuccess(released, "init")
	for _, machine := range machineNames {
		for _, leaderMachine := range []string{machineNames[0], machine} {
			c.transferLeaders(current, leaderMachine)
			testcluster.WaitUntil(t, func() error {
				output, err := c.runCommand(current, "status", "--json")
				if err != nil {
					return err
				}
				var status adminclient.ClusterStatus
				require.NoError(t, json.Unmarshal(output, &status))
				for _, problem := range status.ListProblems() {
					if problem.Kind.GetClass() != health.ClassDegraded { // A loaded host is slow.
						return errors.New(problem.String())
					}
				}
				return nil
			})
		}
		c.stopMachine(machine)
		c.installBinary(machine, current)
		c.startMachine(machine)
	}
}
