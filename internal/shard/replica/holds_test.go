package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

func TestReservationPostponesOnlyTheHoldsOfItsSlotThatBecomeDueLater(t *testing.T) {
	n := startTestNodes(t, 1)[0]
	n.runFor(10 * time.Second)
	for _, hold := range []struct {
		key string
		ttl time.Duration
	}{{"{a}early", time.Second}, {"{a}late", 9 * time.Second}, {"{b}late", 9 * time.Second}} {
		require.NoError(t, n.ProposeCommand(kv.AppendCommand(nil, &kv.Command{
			Op: kv.OpAuthorize, Keys: [][]byte{[]byte(hold.key)}, KeyOptions: []kv.KeyOption{{HasInitial: true, InitialLimit: 9}},
			Amount: 1, RequestID: []byte("order"), Retention: time.Hour, TTL: hold.ttl,
		}), n))
	}
	n.ObserveReservations(func(keySlot int) time.Duration {
		if keySlot != slot.ComputeSlot([]byte("a")) {
			return 0
		}
		return 5 * time.Second
	})
	n.runFor(11 * time.Second)
	require.Equal(t, 1, n.state.CountHolds())
	require.Equal(t, kv.StatusHeld, n.state.GetOutcome([]byte("{a}late"), []byte("order")).Status)
	n.runFor(5 * time.Second)
	require.Zero(t, n.state.CountHolds())
}
