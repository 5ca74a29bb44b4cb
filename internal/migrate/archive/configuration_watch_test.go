package archive

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
)

func TestChangedUsersGoIntoABaseOfAShardWithSlots(t *testing.T) {
	t.Parallel()
	slots, err := slot.ParseSet("0-16383")
	require.NoError(t, err)
	var watch configurationWatch
	watch.observeDocument(&configuration.Document{Users: "changed", Shards: []configuration.Shard{{SlotVersion: 1}, {SlotVersion: 2, Slots: slots}}})
	require.Zero(t, watch.getMinBaseTime(0))
	require.Positive(t, watch.getMinBaseTime(1))
}

func TestChangedUsersGoIntoABaseOfAnotherShardIfTheFirstProvidesNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var watch configurationWatch
		listDueShards := func() (shards []int) {
			for shard := range 3 {
				if watch.getMinBaseTime(shard) > 0 {
					shards = append(shards, shard)
				}
			}
			return shards
		}
		// A second change does not postpone the fallback, and a base from before it does not end that.
		watch.observeDocument(&configuration.Document{Users: "first", Shards: make([]configuration.Shard, 3)})
		outdated := baseID{shard: 1, time: getCurrentTime()}
		time.Sleep(baseFallbackInterval - time.Second)
		watch.observeDocument(&configuration.Document{Users: "second", Shards: make([]configuration.Shard, 3)})
		watch.recordBase(outdated)
		require.Equal(t, []int{0}, listDueShards())
		time.Sleep(time.Second)
		require.Equal(t, []int{0, 1}, listDueShards())
		watch.recordBase(baseID{shard: 1, time: getCurrentTime()})
		time.Sleep(baseFallbackInterval)
		require.Equal(t, []int{0}, listDueShards())
	})
}
