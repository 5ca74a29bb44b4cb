package node

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/sys/traffic"
)

func TestUsageListsOnlySlotsWithEnoughSamples(t *testing.T) {
	repeatSample := func(prefix string, size, count int) []traffic.HotKey {
		return slices.Repeat([]traffic.HotKey{{Key: traffic.Key{Name: traffic.KeyName(prefix), Size: size}, ReadRate: 1}}, count)
	}
	sizes := [slot.Count]int64{0: adminapi.MinSlotSize - 1, 1: adminapi.MinSlotSize}
	actual := summarizeUsage(&sizes, slices.Concat(
		repeatSample("a", 1, 10), repeatSample("{a}truncated", 500, 10), repeatSample("b", 1, 15), repeatSample("truncated", 500, 100)))
	require.Equal(t, adminapi.ShardUsage{
		Slots:     []adminapi.SlotUsage{{Slot: 1, Usage: adminapi.Usage{Size: adminapi.MinSlotSize}}, {Slot: slot.ComputeSlot([]byte("a")), Usage: adminapi.Usage{ReadRate: 20}}},
		Remainder: adminapi.Usage{Size: adminapi.MinSlotSize - 1, ReadRate: 115},
	}, actual)
}
