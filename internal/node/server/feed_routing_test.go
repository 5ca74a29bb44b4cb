package server

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/protocol/feedstream"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// feedHarness has the retired stream 2, and lets a test decide the outcome of each confirmation.
type feedHarness struct {
	*harness
	callbacks []func(error)
}

func startFeedHarness(t *testing.T) *feedHarness {
	h := &feedHarness{}
	h.harness = startCommittingHarness(t, func(options *Options) {
		options.Cluster.FeedEnds = []kv.FeedID{kv.FeedBeginning, kv.FeedBeginning, {History: 7, Number: 4}}
		options.ConfirmFeeds = func(done func(error)) { h.callbacks = append(h.callbacks, done) }
	})
	return h
}

func (h *feedHarness) completeConfirmation(err error) {
	h.t.Helper()
	h.waitUntil("a confirmation", func() bool { return len(h.callbacks) == 1 })
	h.callOnLoop(func() {
		done := h.callbacks[0]
		h.callbacks = nil
		done(err)
	})
}

func (h *feedHarness) addStartingShard() {
	cluster := h.server.directory.cluster
	resized := cluster.WithShardCount(3, func(shard int) topology.Layout {
		return topology.Layout{Shard: shard, PreferredLeader: 7, Nodes: []topology.Node{{ID: 7, Shard: shard, Host: "added", ClientPort: 1}}}
	})
	resized.Slots, resized.SlotVersions = []slot.Set{h.server.slotMap.GetSlots(0), h.server.slotMap.GetSlots(1), nil}, []uint64{1, 1, 0}
	h.server.SetCluster(resized)
}

func formatStreamKey(shard int) string {
	return feedstream.FormatKey(raft.HistoryID(0).String(), shard, "b")
}

func TestFeedAnswerFromTheDocumentNeedsAConfirmation(t *testing.T) {
	for name, test := range map[string]struct {
		shard   int
		prepare func(*feedHarness)
	}{
		"retired":  {2, func(*feedHarness) {}},
		"starting": {2, (*feedHarness).addStartingShard},
		"emptied": {0, func(h *feedHarness) {
			h.server.SetSlotMap(slot.NewClaimedMap(2, []slot.Claim{{Shard: 1, Version: 2, Slots: slot.Set{{First: 0, Last: slot.Count - 1}}}}))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			h, stream := startFeedHarness(t), formatStreamKey(test.shard)
			h.callOnLoop(func() { test.prepare(h) })
			client := h.connectClient()
			for _, command := range []string{"FEEDS", "FEEDREAD " + stream + " 0 1 JSON", "FEEDREAD " + stream + " 9-1 1 JSON", "XREAD STREAMS " + stream + " 0"} {
				for _, outcome := range []error{errors.New("no majority"), nil} {
					client.sendCommands(command, "PING")
					h.completeConfirmation(outcome)
					reply := client.readReply()
					require.Equal(t, outcome != nil, strings.Contains(reply, "TRYAGAIN"), "%s: %s", command, reply)
					require.Contains(t, client.readReply(), "PONG")
				}
			}
		})
	}
}

func TestFeedReadIsRoutedByTheConfirmedDocument(t *testing.T) {
	h := startFeedHarness(t)
	client := h.connectClient()
	client.sendCommands("FEEDREAD " + formatStreamKey(2) + " 9-1 1 JSON")
	h.waitUntil("a confirmation", func() bool { return len(h.callbacks) == 1 })
	h.callOnLoop(func() {
		h.addStartingShard()
		h.server.directory.cluster.SlotVersions[2] = 1
	})
	h.completeConfirmation(nil)
	require.Contains(t, client.readReply(), "ASK 3300 added:1")
}

func TestConfirmationDoesNotPauseTheConnectionOfAGateway(t *testing.T) {
	h := startFeedHarness(t)
	for _, name := range []string{SerialGatewayName, PipeliningGatewayName} {
		client := h.connectClient()
		client.sendCommands("CLIENT SETINFO LIB-NAME "+gatewayName, "CLIENT SETINFO LIB-NAME "+name)
		require.Contains(t, client.readReply(), "OK")
		require.Contains(t, client.readReply(), "OK")
		for _, shard := range []int{2, 1} { // Shard 2 is retired, and the slot of the key is not on shard 1.
			client.sendCommands("FEEDREAD " + formatStreamKey(shard) + " 0 1 JSON")
			require.Contains(t, client.readReply(), "ASK 3300 ", "library %s, shard %d", name, shard)
		}
	}
}
