package chaos

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/history"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

var fastProfileScenarios = []string{"f2-both", "two-machines", "one-way-cut"}

// TestTimeLimitOfLeaseReads also requires lease reads in these scenarios.
func TestScenariosKeepThePromisesWithTheFastProfile(t *testing.T) {
	for _, name := range fastProfileScenarios {
		t.Run(name, func(t *testing.T) {
			options := newTestOptions(t)
			options.Profile, options.ReadMode = topology.ProfileFast, ""
			report := runAndCheck(t, name, options)
			checkStatus(t, report, history.Passed, history.P1, history.P2, history.P3, history.P4, history.P5, history.P7)
			require.NoError(t, report.GetError())
		})
	}
}
