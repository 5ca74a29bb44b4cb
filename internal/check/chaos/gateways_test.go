package chaos

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/history"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

func TestGatewaysKeepThePromises(t *testing.T) {
	for _, name := range []string{"machine-cut", "kill-leader", "unbounded-freeze"} {
		t.Run(name, func(t *testing.T) {
			options := newTestOptions(t)
			if options.UsesGateways = true; name == "unbounded-freeze" {
				options.ReadMode = topology.ReadModeClientLease // Otherwise the probes of the nodes read stale values.
			}
			report := runAndCheck(t, name, options)
			checkStatus(t, report, history.Passed, history.P1, history.P2, history.P4, history.P7, history.P8)
			require.Empty(t, report.Run.Errors)
			if name != "unbounded-freeze" { // That scenario exceeds the clock bound of P3.
				checkStatus(t, report, history.Passed, history.P3, history.P5, history.P9)
				require.NoError(t, report.GetError())
			}
		})
	}
}
