package reconciler

import (
	"context"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
)

// recordSlotTables gives a first document the slots and the moves of an earlier group, which only the shards remember.
func recordSlotTables(ctx context.Context, client *adminclient.Client, document *configuration.Document) error {
	var reports []adminapi.SlotReport
	if err := adminclient.RetryUntilSuccess(ctx, func() (err error) {
		reports, err = client.CollectSlotReports(ctx)
		return err
	}); err != nil {
		return err
	}
	var claims []slot.Claim
	hasBegunMove := adminclient.HasBegunMove(reports)
	for shard, report := range reports {
		// The empty claim of an initial shard whose log precedes the moves records that it lacks its slot table.
		if !report.IsInitial() || hasBegunMove && shard < document.GetInitialShardCount() {
			claims = append(claims, report.BuildClaim(shard))
			document.LastMoveID = max(document.LastMoveID, report.HighestID, configuration.AdoptionID)
		}
	}
	document.RecordClaims(claims...)
	return nil
}
