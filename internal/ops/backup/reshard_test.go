package backup

import (
	"os"
	"testing"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func TestMergeIgnoresRecordsOfSlotsThatAFileDoesNotOwn(t *testing.T) {
	const keyCount = 200
	slotMap, allSlots := slot.NewEvenMap(2), slot.NewFullSet()
	// Shard 0 has an unpurged copy of the slots of shard 1, which has kept or deleted those keys.
	for _, ownerKeyCount := range []int{keyCount, 0} {
		backup := Backup{Directory: t.TempDir(), slotMap: slotMap}
		backup.Manifest = &Manifest{Shards: make([]ShardSummary, 2)}
		for shard, content := range [][]byte{encodeShard(t, keyCount, allSlots, 0), encodeShard(t, ownerKeyCount, slotMap.GetSlots(1), 0)} {
			if err := os.WriteFile(getShardPath(backup.Directory, shard), content, 0o600); err != nil {
				t.Fatal(err)
			}
		}
		expectedCount := 0
		for index := range keyCount {
			if index < ownerKeyCount || slotMap.GetSlots(0).Contains(slot.ComputeSlot(formatKey(index))) {
				expectedCount++
			}
		}
		err := backup.mergeSlots(t.Context(), allSlots, func(state *kv.State, _ raft.LogTime) error {
			if count := state.CountKeys(); count != expectedCount {
				t.Errorf("ownerKeyCount %d: the merged state has %d keys, expected %d", ownerKeyCount, count, expectedCount)
			}
			return nil
		})
		if err != nil {
			t.Errorf("ownerKeyCount %d: %v", ownerKeyCount, err)
		}
	}
}
