package sim

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// These are expected failures. A change of the protocol or the simulator can give a seed another run without fixing its issue.
func TestKnownIssueSeedsResumeLate(t *testing.T) {
	t.Parallel()
	for seed, expectedDetail := range map[uint64]string{
		// journal/bugs/winner-on-narrow-links-delays-writes.md
		170_204_239: "lease=true and write=false",
		170_210_715: "lease=true and write=false",
		172_409_797: "lease=false and write=true",
		// journal/bugs/fast-clock-verdict-delays-lease.md
		171_144_460: "lease reads have not resumed",
	} {
		violation := Run(seed, Options{}).Violation
		require.NotNil(t, violation, "seed %d no longer shows its known issue", seed)
		require.Contains(t, violation.Detail, expectedDetail, "seed %d", seed)
	}
}
