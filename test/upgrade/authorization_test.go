package upgrade

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAuthorizationsBeginOnceEveryMachineIsUpgraded(t *testing.T) {
	released, current := getBinaries(t)
	c := startCluster(t, released)
	c.requireSuccess(released, "init")
	store := c.dialClient()
	executeRequest := func(request string) error {
		_, err := store.Execute(t.Context(), strings.Fields(request)...)
		return err
	}
	require.NoError(t, executeRequest("SET card 100"))
	require.NoError(t, executeRequest("DEBIT card 60 released"))

	for _, machine := range machineNames[1:] {
		upgradeMachine(c, machine, current)
	}
	c.transferLeaders(current, machineNames[1])
	newRequests := []string{"VOID card released", "AUTHORIZE 1 card 30 hold HOLD 3600", "CAPTURE card 20 hold", "DEBIT card 4 forced FORCE", "SET card 0 NX ID set"}
	for _, request := range newRequests {
		require.ErrorContains(t, executeRequest(request), "the command needs feature version 3", request)
	}
	require.NoError(t, executeRequest("DEBIT card 1 mixed"))

	upgradeMachine(c, machineNames[0], current)
	c.waitForNewestFeatureVersion()
	for range 2 {
		for _, request := range append(newRequests, "DEBIT card 60 released", "DEBIT card 1 mixed") {
			require.NoError(t, executeRequest(request), request)
		}
		actual, _, err := store.GetInteger(t.Context(), "card")
		require.NoError(t, err)
		require.EqualValues(t, 100-20-4-1, actual)
		crashMachines(c, machineNames...)
	}
}
