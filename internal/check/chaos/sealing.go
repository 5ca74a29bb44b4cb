package chaos

import (
	"context"
	"errors"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/cluster/faultapi"
)

// sealingVariable makes a shard seal a few hundred request IDs at a time, so that repeats, late captures and OUTCOME reach files.
const sealingVariable = faultapi.SealCostVariable + "=32768"

// sealingScenarios are those in which files of request IDs meet restarts, catch-ups, restored directories and moves.
var sealingScenarios = []string{"kill-all", "full-restart", "interrupted-catch-up", "p6-wipe", "p6-cp-over", "replace", "resize", "resize-faults", "self-healing", "random"}

func (c Scenario) sealsIDs() bool { return slices.Contains(sealingScenarios, c.Name) }

// waitForSealedIDs precedes the faults. The final repeats of the first debits then depend on files.
func waitForSealedIDs(s *script) {
	s.retryStep("wait for a file of request IDs", func(ctx context.Context) error {
		for _, shard := range s.local.Admin.GetClusterStatus(ctx).Shards {
			for _, member := range shard.Members {
				if member.Status != nil && member.Status.Replica.SealedIDs.DiskBytes > 0 {
					return nil
				}
			}
		}
		return errors.New("no node has one")
	})
}
