package sim

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// This is an expected failure (journal/bugs/stalled-log-time-spins-leader.md).
func TestKnownIssueStalledLogTimeSpinsTheLeader(t *testing.T) {
	t.Parallel()
	const seed = 2000000061121
	violation := Run(seed, Options{}).Violation
	if violation == nil {
		t.Skipf("seed %d no longer reaches the trigger", seed)
	}
	require.Contains(t, violation.Detail, "the run exceeds")
}
