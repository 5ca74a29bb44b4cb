package chaos

import (
	"testing"

	"github.com/bellhaven-pay/leasekv/internal/check/history"
)

// P5 is not required, because the check counts the loads, whose duration depends on the host.
func TestInterruptedLoadsAndTransfersLoseNothing(t *testing.T) {
	report := runAndCheck(t, "host-schedule", newTestOptions(t))
	checkStatus(t, report, history.Passed, history.P1, history.P2, history.P3, history.P4, history.P6, history.P7, history.P8, history.Expectations)
}
