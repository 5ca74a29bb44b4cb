package sim

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// In this seed the followers' clocks freeze just before an expiry. A leader that spins exceeds the limit of steps.
func TestStalledLogTimeDoesNotSpinTheLeader(t *testing.T) {
	t.Parallel()
	require.Nil(t, Run(2000000061121, Options{}).Violation)
}
