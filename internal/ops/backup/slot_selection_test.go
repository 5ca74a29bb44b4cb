package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

// The slots 0-9 have moved from shard 0 to 1 under version 2, and back under version 3.
func TestOnlyANewerClaimOfARestoredShardReplacesACopy(t *testing.T) {
	copied, moved := slot.Set{{Last: 19}}, slot.Set{{Last: 9}}
	claims := []slot.Claim{{Shard: 1, Version: 2, Slots: moved}}
	require.Equal(t, copied.ComputeDifference(moved), subtractNewerSlots(copied, 1, claims, []int{1}))
	require.Equal(t, copied, subtractNewerSlots(copied, 2, claims, []int{1}))
	require.Equal(t, copied, subtractNewerSlots(copied, 3, claims, []int{1}))
	require.Equal(t, copied, subtractNewerSlots(copied, 1, claims, []int{2}))
}

func TestBackupIsLaterOnlyThanADisabledCopyThatLacksItsChanges(t *testing.T) {
	source := SlotSource{Slots: slot.Set{{Last: 9}}, FeedEnd: kv.FeedID{History: 2, Number: 10}}
	for lastChange, isEarlier := range map[kv.FeedID]bool{
		kv.FeedBeginning: true, {History: 1, Number: 20}: true, {History: 2, Number: 9}: true,
		source.FeedEnd: false, {History: 2, Number: 11}: false, {History: 3, Number: 5}: false,
	} {
		for _, state := range []kv.SlotState{kv.SlotDisabled, kv.SlotServed, kv.SlotAbsent} {
			report := adminapi.SlotReport{LastChangeID: lastChange, FeedEnd: kv.FeedID{History: 4, Number: 21}}
			report.Runs = []kv.SlotRun{{Range: slot.Range{Last: slot.Count - 1}, State: state}}
			require.Equal(t, isEarlier && state == kv.SlotDisabled, source.isLaterThanReport(report), "last change %v in state %v", lastChange, state)
		}
	}
}
