package kv

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// journal/bugs/old-restore-truncates-generations.md. Release 0.4.0 copies the attributes of a balance unchanged,
// but decodes only the low bits of the generation of a debit.
func TestKnownIssueVoidRefundsNothingAfterAReplayByAnOlderTool(t *testing.T) {
	replayAndVoid := func(isTruncated bool) (released int64) {
		source := newTestMove(t).source
		state, cursor := restoreState(t, 3, takeSnapshot(source.State)), source.GetFeedEnd()
		t.Cleanup(state.Close)
		source.shardVersion = raft.FeatureVersionCorrections
		require.True(t, chargeNewBalance(source, "debit").isSerial())
		for _, record := range readFeedRecords(t, source.State, cursor) {
			for _, change := range record.Changes {
				for index := range change.Effects {
					if isTruncated {
						change.Effects[index].request.generation %= firstSerialGeneration
					}
				}
			}
			require.NoError(t, state.ReplayFeedRecord(&record))
		}
		return voidDebit(&testShard{State: state, t: t, shardVersion: raft.FeatureVersionCorrections}, "debit")
	}
	require.EqualValues(t, 60, replayAndVoid(false))
	require.Zero(t, replayAndVoid(true), "the known issue is fixed")
}
