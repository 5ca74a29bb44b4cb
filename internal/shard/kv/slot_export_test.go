package kv

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// beginExport makes the source keep a moveTail, and opens the import.
func (m testMove) beginExport(slots slot.Set) *SlotExport {
	m.source.shardVersion, m.target.shardVersion = raft.FeatureVersionMoveTail, raft.FeatureVersionMoveTail
	m.source.checkStep(ResultOK, MoveStep{Kind: StepBegin, ID: m.id, Slots: slots})
	export, open, err := m.source.BeginSlotExport(m.id, 200)
	checkNoError(m.source.t, err)
	m.target.checkStep(ResultOK, open)
	return export
}

func (m testMove) copyExport(export *SlotExport, beforeRead func()) {
	for _, step := range m.source.readChunks(m.id, export, beforeRead) {
		m.target.checkStep(ResultOK, step)
	}
}

func (m testMove) copyExportedEffects(export *SlotExport) {
	batch, err := m.source.ReadSlotExport(export, MaxExportBacklogSize)
	checkNoError(m.source.t, err)
	for _, step := range batch.Steps {
		step.ID, step.SourceTime = m.id, batch.SourceTime
		m.target.checkStep(ResultOK, step)
	}
}

func TestExportEqualsTheStateAtItsStartDespiteWritesAndASnapshot(t *testing.T) {
	// The scan of these takes several reads.
	const keyCount = 3 * exportScanSize / minCellSize
	rapid.Check(t, func(t *rapid.T) {
		m := testMove{2, newTestShard(t, NewSeededState(1), everySlot), newTestShard(t, NewSeededState(2), nil)}
		defer m.source.Close()
		defer m.target.Close()
		for number := range keyCount {
			key := []byte(formatKey(number))
			m.source.keys.putRecord(new(m.source.keys.findKey(key)), key, &keyContents{value: key})
		}
		numbers := rapid.IntRange(0, keyCount)
		runTraffic := func() {
			m.source.runCommand(newDel(formatKey(numbers.Draw(t, "deleted"))))
			m.source.runCommand(newSet(formatKey(numbers.Draw(t, "resized")), strings.Repeat("1", rapid.IntRange(1, 18).Draw(t, "size")), 0))
			m.source.runCommand(newDebit(formatKey(numbers.Draw(t, "debited")), 1, "id"))
		}
		runTraffic()
		listValues := func(s *testShard) (values []string) {
			checkNoError(t, DecodeSnapshotChunk(slices.Concat(takeSnapshot(s.State)...), func(record Record) error {
				if (record.Kind == RecordKey || record.Kind == RecordRequest) && record.GetSlot() < slot.Count/64 {
					values = append(values, string(record.stored.encoded))
				}
				return nil
			}))
			return slices.Sorted(slices.Values(values))
		}
		export, expected := m.beginExport(slot.Set{{Last: slot.Count/64 - 1}}), listValues(m.source)
		snapshot := m.source.BeginSnapshot()
		m.copyExport(export, runTraffic)
		snapshot.Close()
		require.Equal(t, expected, listValues(m.target))
		m.copyExportedEffects(export)
		require.Equal(t, listValues(m.source), listValues(m.target))
	})
}

func TestReleaseDependsOnlyOnTheEffectsOfItsSlots(t *testing.T) {
	m := newTestMove(t)
	export := m.beginExport(getKeySlots("moved"))
	m.copyExport(export, func() {})
	m.source.runCommand(newSet("moved", strings.Repeat("v", MaxRemainderSize), 0))
	m.checkRelease(ResultNil)
	m.copyExportedEffects(export)
	m.source.runCommand(newSet("moved", "last", 0))
	for m.source.GetFeedStatus().RetainedCount == m.source.GetFeedStatus().RecordCount {
		m.source.runCommand(newSet("kept", strings.Repeat("v", DefaultFeedCapacity/maxReadRecordCount/2), 0))
	}
	m.source.State = restoreState(t, 3, takeSnapshot(m.source.State))
	defer m.source.Close()
	m.transferOwnership()
	checkValue(t, m.target.State, "moved", "last")
}

func TestExportEndsWithItsPhaseOrAboveItsBacklog(t *testing.T) {
	m := newTestMove(t)
	export, command := m.beginExport(everySlot), newSet("k", strings.Repeat("v", MaxValueSize), 0)
	for range MaxExportBacklogSize/MaxValueSize + 2 {
		m.source.runCommand(command)
	}
	_, err := m.source.ReadSlotExport(export, 1)
	require.ErrorIs(t, err, ErrExportOverflow)
	require.Less(t, export.backlogSize, int64(MaxExportBacklogSize+MaxCommandSize))

	m.source.checkStep(ResultOK, MoveStep{Kind: StepCancel, ID: m.id})
	_, err = m.source.ReadSlotExport(export, 1)
	require.ErrorIs(t, err, ErrNotExporting)
	require.Empty(t, m.source.keys.exports)
}

func TestPurgeMakesASecondPassOnlyAfterALostStep(t *testing.T) {
	m := newTestMove(t)
	m.source.runCommand(newSet("k", "1", 0))
	m.copySlots(everySlot)
	m.transferOwnership()
	lost, _ := m.source.ContinuePurge(1<<10, false)
	_, found := m.source.ContinuePurge(1<<10, true)
	require.False(t, found, "the step is in flight")
	repeated, _ := m.source.ContinuePurge(1<<10, false)
	require.Equal(t, lost, repeated)
	m.source.checkStep(ResultOK, repeated)
	last, _ := m.source.ContinuePurge(1<<10, false)
	require.Equal(t, StepEndPurge, last.Kind)
}

func TestRunOfStepsKeepsTheFieldsThatItsCommandsLack(t *testing.T) {
	expected := []MoveStep{{Kind: StepChunk, ID: 2, Data: []byte("a"), Timestamp: 7, Rate: 9}, {Kind: StepEffects, ID: 2, Data: []byte("b")}}
	encoded := EncodeMoveSteps(expected)
	actual, err := DecodeMoveSteps(encoded)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	_, err = DecodeMoveSteps(encoded[:len(encoded)-1])
	require.ErrorContains(t, err, "step 1")
}
