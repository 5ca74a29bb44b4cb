package chaos

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/history"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

// A promise lasts ten round trips, so the limit of P5 holds only on a host whose CPUs are not saturated.
// The safety promises hold on any host.
func TestTimeLimitOfTheFastProfile(t *testing.T) {
	for _, name := range []string{"f2-both", "two-machines", "one-way-cut"} {
		t.Run(name, func(t *testing.T) {
			options := newTestOptions(t)
			options.Profile, options.ReadMode = topology.ProfileFast, ""
			report := runAndCheck(t, name, options)
			checkStatus(t, report, history.Passed, history.P1, history.P2, history.P3, history.P4, history.P7, history.P8, history.P9)
			if os.Getenv("LEASEKV_TEST_TIME_LIMITS") == "1" {
				checkStatus(t, report, history.Passed, history.P5)
				require.NoError(t, report.GetError())
			}
		})
	}
}
