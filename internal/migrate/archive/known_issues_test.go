package archive

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

// These tests assert that a bug of docs/known-issues.md still shows. Remove each with its row.

func TestKnownIssueArchiveOfRelease040HidesAShardRestoreWithinTwoSeconds(t *testing.T) {
	h, restored := newHarness(t), newHarness(t)
	h.omitsLogTime = true
	h.setValue("a", "100")
	restored.setValue("a", "100")
	h.synchronizeArchive(0)
	h.setValue("a", "40")
	lostTime, lostHashes := h.now+1, h.getHashes()

	// A restore returns the shards to their archived state, in a new epoch.
	h.states, h.epochKey = restored.states, h.epochKey+1
	h.restartWriter()
	h.advanceTime(1000)
	h.synchronizeArchive(0)
	actual, err := h.restoreHashes(lostTime)
	require.NoError(t, err, "the correct result is a refusal")
	require.NotEqual(t, lostHashes, actual)
}

func TestKnownIssueDebitIsExecutedAgainAfterARestoreToBeforeIt(t *testing.T) {
	h := newHarness(t)
	debit := &kv.Command{Op: kv.OpDebit, Keys: [][]byte{[]byte("a")}, Amount: 60, RequestID: []byte("d"), Retention: time.Hour}
	h.setValue("a", "100")
	h.synchronizeArchive(0)
	earlierTime := h.now
	h.applyCommand(debit)
	h.synchronizeArchive(0)
	for target, isExecutedAgain := range map[Time]bool{Latest: false, earlierTime: true} {
		h.visitRestored(target, func(shard int, state *kv.State) {
			if shard == testSlotMap.FindKeyShard(debit.Keys[0]) {
				previousHash := state.GetDataHash()
				require.NoError(t, state.ApplyBatch(wire.AppendBytes(nil, kv.AppendCommand(nil, debit)), new(kv.Result), nil))
				require.Equal(t, isExecutedAgain, state.GetDataHash() != previousHash, "time %v", target)
			}
		})
	}
}
