package archive

import (
	"testing"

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
