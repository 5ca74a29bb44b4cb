package kv

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

var everySlot = slot.Set{{Last: slot.Count - 1}}

func getKeySlots(key string) slot.Set {
	number := slot.ComputeSlot([]byte(key))
	return slot.Set{{First: number, Last: number}}
}

// testShard applies each command as an entry of its own.
type testShard struct {
	*State
	t            testingT
	index        raft.Index
	shardVersion raft.FeatureVersion
}

func newTestShard(t testingT, state *State, slots slot.Set) *testShard {
	s := &testShard{State: state, t: t, shardVersion: raft.FeatureVersionMoves}
	s.checkStep(ResultOK, MoveStep{Kind: StepAdopt, ID: 1, Slots: slots})
	return s
}

func (s *testShard) applyEncoded(encoded []byte) (result Result) {
	checkEqual(s.t, "command fits MaxCommandSize", true, len(encoded) <= MaxCommandSize)
	s.index++
	s.TrackChanges(raft.Position{Term: 1, Index: s.index}, s.shardVersion)
	checkNoError(s.t, s.ApplyBatch(wire.AppendBytes(newStampedBatch(s.State, DefaultFeedCapacity), encoded), &result, nil))
	return result
}

func (s *testShard) runCommand(command *Command) Result {
	return s.applyEncoded(AppendCommand(nil, command))
}

func (s *testShard) checkStep(expected ResultKind, step MoveStep) {
	s.t.Helper()
	checkEqual(s.t, fmt.Sprint("result of step ", step.Kind), expected, s.applyEncoded(step.AppendCommand(nil)).Kind)
}

func (s *testShard) purgeSlots() {
	for s.NeedsPurge() {
		if step, found := s.ContinuePurge(8<<10, false); found {
			s.checkStep(ResultOK, step)
		}
	}
}

// readChunks returns the numbered chunks of export, and calls beforeRead before each part of its scan.
func (s *testShard) readChunks(id MoveID, export *SlotExport, beforeRead func()) (chunks []MoveStep) {
	for len(chunks) == 0 || !chunks[len(chunks)-1].IsLast {
		beforeRead()
		batch, err := s.ReadSlotExport(export, 1)
		checkNoError(s.t, err)
		for _, step := range batch.Steps {
			step.ID, step.Number = id, uint64(len(chunks))
			chunks = append(chunks, step)
		}
	}
	return chunks
}

// exportSlots returns the StepOpen and the chunks of the move id, which has begun.
func (s *testShard) exportSlots(id MoveID) []MoveStep {
	export, open, err := s.BeginSlotExport(id, 16<<10)
	checkNoError(s.t, err)
	defer s.EndSlotExport(export)
	return append([]MoveStep{open}, s.readChunks(id, export, func() {})...)
}

// testMove makes the steps of one move without faults.
type testMove struct {
	id             MoveID
	source, target *testShard
}

func (m testMove) copySlots(slots slot.Set) {
	m.source.checkStep(ResultOK, MoveStep{Kind: StepBegin, ID: m.id, Slots: slots})
	for _, step := range m.source.exportSlots(m.id) {
		m.target.checkStep(ResultOK, step)
	}
}

func (m testMove) copyEffects() {
	for isLast := false; !isLast; {
		step, err := m.source.ReadMoveEffects(m.id, m.target.GetSlotStatus().Move.Position, 100)
		checkNoError(m.source.t, err)
		m.target.checkStep(ResultOK, step)
		isLast = step.IsLast
	}
}

func (m testMove) checkRelease(expected ResultKind) {
	m.source.checkStep(expected, MoveStep{Kind: StepRelease, ID: m.id, Position: m.target.GetSlotStatus().Move.Position})
}

func (m testMove) transferOwnership() {
	m.checkRelease(ResultOK)
	m.activateSlots()
}

func (m testMove) activateSlots() {
	released := m.source.ExportSlotStatus().Move
	m.target.checkStep(ResultOK, MoveStep{Kind: StepActivate, ID: m.id, Position: released.Position, Data: released.Remainder, SourceTime: released.ReleaseTime})
	m.source.checkStep(ResultOK, MoveStep{Kind: StepFinish, ID: m.id})
}

func newTestMove(t *testing.T) testMove {
	return testMove{2, newTestShard(t, newTestState(t, 1), everySlot), newTestShard(t, newTestState(t, 2), nil)}
}

// mapRemainingTimes maps each record, without its expiry time, to the time until that, which is 0 for none.
func mapRemainingTimes(t testingT, state *State) map[string]raft.LogTime {
	times := map[string]raft.LogTime{}
	checkNoError(t, DecodeSnapshotChunk(slices.Concat(takeSnapshot(state)...), func(record Record) error {
		holds, err := new(HoldDecoder).ListHolds(&record)
		for _, hold := range holds {
			times[fmt.Sprint(string(hold.ID), hold.Held, hold.Settled, hold.Shares)] = hold.Deadline - state.GetTime()
		}
		name := fmt.Sprintf("%d %s %s %v", record.Kind, record.stored.key, record.stored.value, record.request)
		if record.Kind == RecordKey {
			name += fmt.Sprint(record.stored.descriptor, string(record.stored.getAttributes()))
		}
		if slices.Contains([]RecordKind{RecordKey, RecordPayment, RecordRequest}, record.Kind) {
			times[name] = max(0, record.Time-state.GetTime())
		}
		return err
	}))
	return times
}

// The request IDs expire within milliseconds and are used again, on clocks that stall independently.
func TestMoveKeepsEveryRecordAndItsTTL(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := testMove{2, newTestShard(t, NewSeededState(1), everySlot), newTestShard(t, NewSeededState(2), nil)}
		defer m.source.Close()
		defer m.target.Close()
		m.source.AdvanceTime(raft.LogTime(time.Hour))
		runTraffic := func() {
			m.source.runCommand(&Command{Op: OpHashIncrBy, Keys: [][]byte{[]byte("hash")}, Values: [][]byte{wire.AppendBytes(wire.AppendBytes(nil, "field"), "")}, Amount: 1})
			for range rapid.IntRange(0, 25).Draw(t, "commandCount") {
				stepped := rapid.SampledFrom([]*testShard{m.source, m.source, m.target}).Draw(t, "shard")
				stepped.AdvanceTime(stepped.GetTime().AddDuration(durationGenerator.Draw(t, "elapsed") / 2))
				m.source.runCommand(drawAnyCommand(t, false))
			}
		}
		for ; m.id < 5; m = (testMove{m.id + 1, m.target, m.source}) {
			runTraffic()
			m.copySlots(everySlot)
			startTime := m.target.GetTime()
			for range 2 {
				runTraffic()
				m.copyEffects()
			}
			m.transferOwnership()
			actual := mapRemainingTimes(t, m.target.State)
			for name, remaining := range mapRemainingTimes(t, m.source.State) {
				minimum := remaining - (m.target.GetTime() - startTime)
				if converted, found := actual[name]; (remaining == 0 || minimum > 0) && (!found || converted < minimum) {
					t.Fatalf("record %.100q has %d ns left (found: %t), expected at least %d", name, converted, found, minimum)
				}
			}
			require.Subset(t, scanStoredKeys(m.source.State), scanStoredKeys(m.target.State))
			_, keyType := m.target.GetTypedValue([]byte("hash"))
			checkEqual(t, "type of the hash", TypeHash, keyType)
			checkEqual(t, "hold count", m.source.CountHolds(), m.target.CountHolds())
			m.source.purgeSlots()
			checkEqual(t, "data hash after the purge", 0, m.source.GetDataHash())
			checkEqual(t, "records after the purge", 0, m.source.CountKeys()+m.source.CountRequestIDs()+m.source.CountUnreportedExpiries())
			for _, s := range []*testShard{m.source, m.target} {
				checkNoError(t, s.CheckIntegrity())
				restoreState(t, 3, takeSnapshot(s.State)).Close()
			}
		}
	})
}

// scanStoredKeys includes the keys of slots that are not served.
func scanStoredKeys(state *State) []string {
	table := state.slots
	defer func() { state.slots = table }()
	state.slots = nil
	return scanAllKeys(state)
}

func TestRequestIDThatWasUsedAgainHasItsLastOutcomeAtTheTarget(t *testing.T) {
	m, key := newTestMove(t), [][]byte{[]byte("card")}
	setLimit := func(id string) *Command {
		return &Command{Op: OpSetLimit, Keys: key, Amount: 100, RequestID: []byte(id), Retention: time.Hour}
	}
	for _, command := range []*Command{setLimit("a"), newDebit("card", 1, "b"), newDebit("card", 1, "c")} {
		m.source.runCommand(command)
	}
	m.copySlots(everySlot)
	m.source.AdvanceTime(raft.LogTime(2 * time.Hour))
	void := &Command{Op: OpVoid, Keys: key, Amount: 7, TargetID: []byte("c"), RequestID: []byte("d"), Retention: time.Hour}
	commands := []*Command{newDebit("card", 5, "a"), setLimit("b"), newDebit("card", 7, "c"), void, newDebit("card", 1, "b")}
	var expected []Result
	for _, command := range commands {
		expected = append(expected, m.source.runCommand(command))
	}
	m.transferOwnership()
	require.Equal(t, m.source.CountRequestIDs(), m.target.CountRequestIDs())
	for index, command := range commands {
		checkResult(t, expected[index], m.target.runCommand(command))
		require.Equal(t, m.source.GetOutcome(key[0], command.RequestID), m.target.GetOutcome(key[0], command.RequestID))
	}
}

func TestFeedRecordAboveMaxCommandSizeIsMovedInParts(t *testing.T) {
	m, transaction := newTestMove(t), &Transaction{}
	for number := range 3 {
		m.source.runCommand(newSet(formatKey(number), strings.Repeat("v", MaxValueSize-1), time.Second))
		keys := [][]byte{[]byte(formatKey(number))}
		transaction.Steps = append(transaction.Steps, AppendCommand(nil, &Command{Op: OpAppend, Keys: keys, Values: sampleValues}))
	}
	m.copySlots(everySlot)
	m.source.runCommand(&Command{Op: OpTransaction, Transaction: transaction})
	m.checkRelease(ResultNil)
	m.copyEffects()
	m.transferOwnership()
	for number := range 3 {
		checkValue(t, m.target.State, formatKey(number), strings.Repeat("v", MaxValueSize))
	}
}

func TestLargeValueSurvivesItsExpiryAtTheTargetIfTheSourceExtendsIt(t *testing.T) {
	m, value := newTestMove(t), strings.Repeat("v", 1000)
	m.source.runCommand(newSet("k", value, time.Second))
	m.copySlots(everySlot)
	m.target.AdvanceTime(raft.LogTime(time.Minute))
	m.target.runCommand(&Command{Op: OpExpireKeys, Keys: sampleKeys})
	m.target.RunMaintenance()
	m.source.runCommand(&Command{Op: OpPersist, Keys: sampleKeys})
	m.transferOwnership()
	checkValue(t, m.target.State, "k", value)
}

func TestRevisionDoesNotOutlastAMove(t *testing.T) {
	m, key := newTestMove(t), []byte("watched")
	watching := &Command{Op: OpTransaction, Transaction: &Transaction{Watches: []Watch{{key, m.source.AppendRevision(nil, key)}}}}
	m.copySlots(getKeySlots("watched"))
	require.Equal(t, ResultOK, m.source.runCommand(watching).Kind)
	m.source.runCommand(newSet("watched", "1", 0))
	m.source.runCommand(newDel("watched"))
	m.transferOwnership()
	require.Equal(t, ResultMoved, m.source.runCommand(watching).Kind)
	require.Equal(t, ResultNil, m.target.runCommand(watching).Kind)
}

func TestViewsAndScansShowOnlyServedSlots(t *testing.T) {
	source, target := newSharedState(t, 1<<20), newSharedState(t, 1<<20)
	m := testMove{2, newTestShard(t, source.State, everySlot), newTestShard(t, target.State, nil)}
	describeReads := func() string {
		source.publishAll()
		target.publishAll()
		return fmt.Sprintln(source.describeRead("kept"), source.describeRead("moved"), target.describeRead("moved"), scanAllKeys(source.State), scanAllKeys(target.State))
	}
	m.source.runCommand(newSet("kept", "1", 0))
	m.source.runCommand(newSet("moved", "2", 0))
	m.copySlots(getKeySlots("moved"))
	require.Equal(t, "1 2 refused [kept moved] []\n", describeReads())
	m.transferOwnership()
	require.Equal(t, "refused", source.describeRead("moved"), "before the next publication")
	require.Equal(t, "1 refused 2 [kept] [moved]\n", describeReads())
}

func TestPurgedRequestsExpireAndLeaveNoMemory(t *testing.T) {
	const requestCount = 60_000
	m := newTestMove(t)
	for number := range requestCount {
		m.source.AdvanceTime(raft.LogTime(number) * raft.LogTime(time.Millisecond))
		m.source.runCommand(newDebit(formatKey(number%2), 1, formatKey(number)))
	}
	m.copySlots(getKeySlots(formatKey(1)))
	m.transferOwnership()
	m.source.purgeSlots()
	for _, s := range []*testShard{m.source, m.target} {
		require.Equal(t, requestCount/2, s.CountRequestIDs())
		restoreState(t, 3, takeSnapshot(s.State)).Close()
		for s.AdvanceTime(raft.LogTime(2 * time.Hour)); s.RunMaintenance(); {
			require.NoError(t, s.CheckIntegrity())
		}
		require.Empty(t, s.requests.queues)
	}
}

func TestBitFlipInTheSlotTableIsDetected(t *testing.T) {
	for name, flipBit := range map[string]func(*slotTable){
		"bitmap":     func(table *slotTable) { table.served[0] ^= 1 },
		"highest ID": func(table *slotTable) { table.HighestID ^= 1 },
		"run":        func(table *slotTable) { table.Runs[0].State ^= 1 },
	} {
		s := newTestMove(t).source
		flipBit(s.slots)
		s.ServesSlot(0, 0)
		s.checkStep(ResultOK, MoveStep{Kind: StepCancel, ID: 9})
		require.Error(t, s.CheckIntegrity(), name)
	}
}

func TestDamagedStepChangesNoServedSlot(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := newTestShard(t, NewSeededState(1), getKeySlots("kept"))
		defer s.Close()
		s.runCommand(newSet("kept", "1", 0))
		s.checkStep(ResultOK, MoveStep{Kind: StepOpen, ID: 2, Slots: getKeySlots("moved")})
		if rapid.Bool().Draw(t, "isFollowing") {
			s.checkStep(ResultOK, MoveStep{Kind: StepChunk, ID: 2, IsLast: true})
		}
		key := sampleBytes("kept", "moved").Draw(t, "key")
		step := rapid.SampledFrom([]MoveStep{
			{Kind: StepChunk, ID: 2, Data: appendKeyRecord([]byte{byte(RecordKey)}, key, &keyContents{})},
			{Kind: StepEffects, ID: 2, Data: appendMovedEffect(nil, &FeedEffect{Kind: EffectDeleteKey, Key: key}, noExpiry)},
			{Kind: StepPurge, Data: wire.AppendBytes([]byte{byte(RecordKey)}, key)},
		}).Draw(t, "step")
		var command Command
		checkNoError(t, DecodeCommand(step.AppendCommand(nil), &command))
		command.Expected[rapid.IntRange(0, len(command.Expected)-1).Draw(t, "index")] ^= rapid.Byte().Draw(t, "mask")
		s.runCommand(&command)
		checkValue(t, s.State, "kept", "1")
	})
}

// BenchmarkMove reports the time in the state machines for each moved key, when a fifth of a million keys with a request ID each move.
func BenchmarkMove(b *testing.B) {
	const keyCount = 1_000_000
	for b.Loop() {
		m := testMove{2, newTestShard(b, NewSeededState(1), everySlot), newTestShard(b, NewSeededState(2), nil)}
		for number := range keyCount {
			m.source.runCommand(newSet(formatKey(number), "1000", 0))
			m.source.runCommand(newDebit(formatKey(number), 1, "first"))
		}
		measureTime := func(unit string, run func()) {
			start := time.Now()
			run()
			b.ReportMetric(float64(time.Since(start).Nanoseconds())/float64(m.target.CountKeys()), unit)
		}
		measureTime("copy-ns/key", func() { m.copySlots(slot.Set{{Last: slot.Count / 5}}) })
		m.transferOwnership()
		measureTime("purge-ns/key", m.source.purgeSlots)
		m.source.Close()
		m.target.Close()
	}
}
