package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

// requireCopyingInSteps applies the proposed commands, which must copy totalSize bytes.
func (n *testNode) requireCopyingInSteps(totalSize int) {
	copiedSize := n.state.GetCopiedSize()
	expectedSize := copiedSize + totalSize
	n.runUntil(time.Second, func() bool {
		require.LessOrEqual(n.t, n.state.GetCopiedSize()-copiedSize, 2*fullBatchCopiedSize)
		copiedSize = n.state.GetCopiedSize()
		return false
	})
	require.Equal(n.t, expectedSize, copiedSize)
}

func TestSmallCommandsOnLargeValuesAreAppliedInSteps(t *testing.T) {
	n := newSnapshottingNode(t)
	for _, command := range []kv.Command{{Op: kv.OpExpire, TTL: time.Hour}, {Op: kv.OpPersist}, {Op: kv.OpSet, Values: [][]byte{nil}, ReturnsPrevious: true}} {
		for index := range testKeyCount {
			command.Keys = [][]byte{fmt.Append(nil, index)}
			require.NoError(t, n.ProposeCommand(kv.AppendCommand(nil, &command), n))
		}
		n.requireCopyingInSteps(testKeyCount * testValueSize)
	}
}

func TestCopiesOfValuesOutsideTheKeyTableAreAppliedInSteps(t *testing.T) {
	const repeatCount = 50
	keys := [][]byte{[]byte("key")}
	setLarge := kv.Command{Op: kv.OpSet, Keys: keys, Values: [][]byte{make([]byte, kv.MaxValueSize/4)}}
	replace := kv.Command{Op: kv.OpSetWithID, Keys: keys, Values: [][]byte{nil}, ReturnsPrevious: true, RequestID: []byte("id"), Retention: time.Hour}
	for name, test := range map[string]struct {
		applied, inFlight []kv.Command
		repeated          kv.Command
	}{
		"SET in flight":    {inFlight: []kv.Command{setLarge}, repeated: kv.Command{Op: kv.OpExpire, Keys: keys, TTL: time.Hour}},
		"remembered reply": {applied: []kv.Command{setLarge, replace}, repeated: replace},
	} {
		t.Run(name, func(t *testing.T) {
			n := newSnapshottingNode(t)
			for _, command := range test.applied {
				require.NoError(t, n.ProposeCommand(kv.AppendCommand(nil, &command), n))
				n.runFor(time.Second)
			}
			for _, command := range slices.Concat(test.inFlight, slices.Repeat([]kv.Command{test.repeated}, repeatCount)) {
				require.NoError(t, n.ProposeCommand(kv.AppendCommand(nil, &command), n))
			}
			n.requireCopyingInSteps(repeatCount * len(setLarge.Values[0]))
		})
	}
}
