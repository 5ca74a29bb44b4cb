package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
)

func TestStoredKeyOfALostSlotIsRedirected(t *testing.T) {
	h := startCommittingHarness(t)
	client := h.connectClient()
	client.runScript("SET b 1 => +OK\nSET c 2 => +OK")
	slotMap := slot.NewMap(2, func(number int) int {
		if number == slot.ComputeSlot([]byte("b")) || number < 10 {
			return 1
		}
		return 0
	})
	h.callOnLoop(func() { h.server.SetSlotMap(slotMap) })
	client.runScript(`GET b => -MOVED 3300 ...
		GET c => 2
		GET a => nil
		CLUSTER SHARDS => *[*[slots *[:10 :3299 :3301 :16383] ... *[slots *[:0 :9 :3300 :3300] ...
		CLUSTER NODES => ... connected 10-3299 3301-16383... connected 0-9 3300-3300...`)

	for _, version := range []resp.Version{resp.Version2, resp.Version3} {
		var encoding []byte
		h.callOnLoop(func() { encoding = h.server.getSlotMap(slotMapKey{formatSlots, version}) })
		reply, _, err := resp.ParseReply(encoding)
		require.NoError(t, err)
		table, err := routing.ParseTable(reply, h.address)
		require.NoError(t, err)
		require.Len(t, table.Shards, 2)
		for _, shard := range table.Shards {
			require.Equal(t, slotMap.GetSlots(shard.Number), shard.Slots)
		}
	}
}

// After a restore, the shards have no slot table, and a running client has the slot map of the former cluster.
func TestShardWithoutSlotTableReportsItsInitialSlots(t *testing.T) {
	h := startCommittingHarness(t)
	client := h.connectClient()
	client.runScript("SET b 1 => +OK\nDBSIZE => :1\nCLIENT SLOTREPORT => +OK")
	for shardCount, slots := range map[int]string{1: "0-16383", 2: "0-8191", 4: "0-4095"} {
		h.callOnLoop(func() { h.server.SetSlotMap(slot.NewEvenMap(shardCount)) })
		client.runScript("DBSIZE => *[initial-slots " + slots + " :1]\nSCAN 0 => *[initial-slots " + slots + " *[0 *[b]]]")
	}
}
