package session

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

func TestWriteWaitsForTheReadsOfALargeValueInFlight(t *testing.T) {
	for valueSize, expectedCount := range map[int]int{100: 2, kv.MaxValueSize: 1} {
		h := newHarness(t)
		write := kv.Command{Op: kv.OpSet, Keys: [][]byte{testKey}, Values: [][]byte{make([]byte, valueSize)}}
		require.NoError(t, h.session.QueueWrite(&incrementCommand, resp.Version2, 0, &write))
		h.sendPipeline(strings.Repeat("R", 100) + "W")
		require.Equal(t, expectedCount, h.session.proposedCount)
	}
}
