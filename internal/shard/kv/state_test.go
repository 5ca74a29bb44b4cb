package kv

import (
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func newTestState(t testing.TB, seed uint64) *State {
	state := NewSeededState(seed)
	t.Cleanup(state.Close)
	return state
}

func finishMaintenance(state *State) {
	for state.RunMaintenance() {
	}
}

func TestRequestOutcomesAreRememberedPerKey(t *testing.T) {
	state := newTestState(t, 1)
	credit := newDebit("a", 60, "first")
	credit.Op = OpCredit
	for _, step := range []struct {
		command  *Command
		expected Result
	}{
		{newDebit("a", 60, "early"), Result{Kind: ResultNoKey}},
		{newSet("a", "100", 0), Result{}},
		{newSet("af", "70", 0), Result{}},
		{newDebit("a", 60, "early"), Result{Kind: ResultNoKey}},
		{newDebit("a", 60, "first"), newApproval(40)},
		{newDebit("a", 60, "second"), Result{Kind: ResultDecision, Integer: 40}},
		{newDebit("a", 40, "third"), newApproval(0)},
		{newDebit("af", 60, "irst"), newApproval(10)},
		{newDebit("af", 1, "first"), newApproval(9)},
		{newDebit("a", 61, "first"), Result{Kind: ResultIDConflict}},
		{credit, Result{Kind: ResultIDConflict}},
		{newDel("a"), newIntegerResult(1)},
		{newDebit("a", 60, "first"), newApproval(40)},
		{newDebit("a", 60, "second"), Result{Kind: ResultDecision, Integer: 40}},
	} {
		checkResult(t, step.expected, applyCommand(t, state, step.command))
	}
}

func TestRequestIDIsKeptForTheRetention(t *testing.T) {
	state := newTestState(t, 1)
	const start = raft.LogTime(123456789)
	state.AdvanceTime(start)
	applyCommand(t, state, newSet("a", "100", 0))
	applyCommand(t, state, newDebit("a", 10, "id"))
	state.AdvanceTime(start.AddDuration(time.Hour - 1))
	checkResult(t, newApproval(90), applyCommand(t, state, newDebit("a", 10, "id")))
	state.AdvanceTime(start.AddDuration(time.Hour + time.Hour/cohortsPerRetention))
	checkResult(t, newApproval(80), applyCommand(t, state, newDebit("a", 10, "id")))
}

func TestInvalidCommandsChangeNothing(t *testing.T) {
	state := newTestState(t, 1)
	for _, command := range []*Command{
		newSet(strings.Repeat("k", MaxKeySize+1), "v", 0),
		newSet("k", strings.Repeat("v", MaxValueSize+1), 0),
		newSet("k", "v", -1),
		newDebit("k", 0, "id"),
		newDebit("k", math.MinInt64, "id"),
		newDebit("k", 1, strings.Repeat("i", MaxRequestIDSize+1)),
		{Op: OpDebit, Keys: [][]byte{{1}}, Amount: 1},
		{Op: OpMSet, Keys: [][]byte{{1}, {2}}, Values: [][]byte{{1}}},
		{Op: OpPersist},
	} {
		checkEqual(t, "is ErrInvalidCommand", true, errors.Is(command.Validate(), ErrInvalidCommand))
		checkResult(t, Result{Kind: ResultInvalid}, applyCommand(t, state, command))
		checkEqual(t, "hash", 0, state.GetHash())
	}
}

func TestLongestTTLSaturates(t *testing.T) {
	state := newTestState(t, 1)
	state.AdvanceTime(1000)
	applyCommand(t, state, newSet("k", "v", math.MaxInt64))
	actual, _ := state.GetTTL([]byte("k"))
	checkEqual(t, "TTL", math.MaxInt64-1000, actual)
}

func TestEverySizeClassSurvivesASnapshot(t *testing.T) {
	state, expected := newTestState(t, 1), newModel()
	for _, cellSize := range cellSizes {
		for _, keySize := range []int{10, 11, MaxKeySize} {
			key := (strconv.Itoa(cellSize) + strings.Repeat("k", keySize))[:keySize]
			command := newSet(key, strings.Repeat("v", min(cellSize-12, MaxValueSize)), 0)
			checkResult(t, expected.executeCommand(command), applyCommand(t, state, command))
		}
	}
	chunks := takeSnapshot(state)
	for _, chunk := range chunks {
		checkEqual(t, "step is within MaxSnapshotStepSize", true, len(chunk) <= MaxSnapshotStepSize)
	}
	restored := restoreState(t, 2, chunks)
	defer restored.Close()
	checkContents(t, expected, restored)
}

func TestHashDependsOnEveryField(t *testing.T) {
	longRetention := newDebit("a", 1, "id")
	longRetention.Retention *= 2
	commands := []*Command{
		newDel("a"), newSet("a", "b", 0), newSet("ab", "", 0), newSet("a", "c", 0), newSet("a", "b", time.Second), newSet("a", "b", time.Minute),
		newDebit("a", 1, "id"), newDebit("b", 1, "id"), newDebit("a", 2, "id"), newDebit("a", 1, "other"), longRetention,
	}
	hashes := map[uint64]bool{}
	for _, command := range commands {
		state := newTestState(t, 1)
		applyCommand(t, state, command)
		hashes[state.GetHash()] = true
	}
	checkEqual(t, "distinct hash count", len(commands), len(hashes))
}

// The table is large enough for segment splits, mapped regions and several request blocks.
func TestSnapshotIsUnaffectedByConcurrentWrites(t *testing.T) {
	const keyCount, requestCount = 30_000, 60_000
	random := rand.New(rand.NewPCG(1, 2))
	state, current := newTestState(t, 1), newModel()
	applyRandomWrites := func(count int) {
		for range count {
			key := formatKey(random.IntN(keyCount))
			command := newSet(key, strings.Repeat("v", random.IntN(60)), time.Duration(random.IntN(4))*40*time.Minute)
			if random.IntN(4) == 0 {
				command = newDel(key)
			}
			checkResult(t, current.executeCommand(command), applyCommand(t, state, command))
		}
	}
	advanceTime := func(duration time.Duration) {
		current.advanceTime(current.now.AddDuration(duration))
		state.AdvanceTime(current.now)
	}
	applyRandomWrites(3 * keyCount)
	advanceTime(time.Hour)
	account := newSet("account", strconv.Itoa(requestCount), 0)
	checkResult(t, current.executeCommand(account), applyCommand(t, state, account))
	for number := range requestCount {
		applyCommand(t, state, newDebit("account", 1, strconv.Itoa(number)))
	}
	current.values["account"] = modelValue{text: "0"}

	expected, restored := maps.Clone(current.values), newTestState(t, 2)
	snapshot := state.BeginSnapshot()
	for isLast := false; !isLast; {
		applyRandomWrites(500)
		advanceTime(10 * time.Minute)
		finishMaintenance(state)
		var chunk []byte
		chunk, isLast = snapshot.AppendChunk(nil)
		checkNoError(t, restored.RestoreChunk(chunk))
	}
	snapshot.Close()

	checkContents(t, current, state)
	checkEqual(t, "key count", len(expected), restored.CountKeys())
	for key, value := range expected {
		checkValue(t, restored, key, value.text)
	}
	for number := range requestCount {
		checkResult(t, newApproval(int64(requestCount-1-number)), applyCommand(t, restored, newDebit("account", 1, strconv.Itoa(number))))
	}
}

func TestRequestOffsetsMayExceedTheReference(t *testing.T) {
	const requestCount = 60_000
	state := newTestState(t, 1)
	const start = referenceMask + 1 - requestBlockSize
	state.requests.queues = []*requestQueue{{blockStart: start, storedStart: start, live: requestRange{start: newMirrored[queueOffset](start)}, end: newMirrored[queueOffset](start)}}
	applyCommand(t, state, newSet("a", strconv.Itoa(requestCount), 0))
	for range 2 {
		for number := range requestCount {
			checkResult(t, newApproval(int64(requestCount-1-number)), applyCommand(t, state, newDebit("a", 1, strconv.Itoa(number))))
		}
	}
	state.AdvanceTime(raft.LogTime(2 * time.Hour))
	finishMaintenance(state)
	checkEqual(t, "free block count", len(state.requests.blocks), len(state.requests.freeBlockNumbers))
}

func TestKeysWithEqualHashesStayDistinct(t *testing.T) {
	state, keysByHash := newTestState(t, 1), map[keyHash]string{}
	var first, second string
	for number := 0; first == ""; number++ {
		second = formatKey(number)
		hash := state.keys.seed.computeHash([]byte(second))
		first, keysByHash[hash] = keysByHash[hash], second
	}
	applyCommand(t, state, newSet(first, "1", 0))
	_, found := state.GetValue([]byte(second))
	checkEqual(t, "found", false, found)
	applyCommand(t, state, newSet(second, "2", 0))
	checkValue(t, state, first, "1")
	visitCount := 0
	checkEqual(t, "cursor", 0, state.ScanKeys(0, 1, func([]byte) { visitCount++ }))
	checkEqual(t, "visit count", 2, visitCount)
	applyCommand(t, state, newDel(first))
	checkValue(t, state, second, "2")
}

func TestScanVisitsStableKeysOnceDuringGrowth(t *testing.T) {
	const stableCount, batchSize = 3000, 100
	state, visitCounts := newTestState(t, 1), map[string]int{}
	fillState(t, state, 0, stableCount, "v", 0)
	for cursor, next := uint64(0), stableCount; ; next += batchSize {
		if cursor = state.ScanKeys(cursor, 50, func(key []byte) { visitCounts[string(key)]++ }); cursor == 0 {
			break
		}
		checkEqual(t, "cursor fits an int64", true, cursor <= math.MaxInt64)
		fillState(t, state, next, next+batchSize, "v", 0)
		for number := next; number < next+batchSize/2; number++ {
			applyCommand(t, state, newDel(formatKey(number)))
		}
	}
	for number := range stableCount {
		checkEqual(t, "visit count", 1, visitCounts[formatKey(number)])
	}
}

func TestScanMissesNoKeyAcrossAFailover(t *testing.T) {
	const keyCount = 3000
	oldLeader, newLeader, visited := newTestState(t, 1), newTestState(t, 2), map[string]bool{}
	fillState(t, oldLeader, 0, keyCount, "v", 0)
	fillState(t, newLeader, 0, keyCount, "v", 0)
	visit := func(key []byte) { visited[string(key)] = true }
	for cursor := oldLeader.ScanKeys(0, 1000, visit); cursor != 0; {
		cursor = newLeader.ScanKeys(cursor, 100, visit)
	}
	checkEqual(t, "visited key count", keyCount, len(visited))
}

func TestEqualSeedsGiveEqualScanOrders(t *testing.T) {
	listKeys := func(state *State) (keys []string) {
		defer state.Close()
		fillState(t, state, 0, 100, "v", 0)
		state.ScanKeys(0, 100, func(key []byte) { keys = append(keys, string(key)) })
		return keys
	}
	checkEqual(t, "equal seeds agree", true, slices.Equal(listKeys(NewSeededState(1)), listKeys(NewSeededState(1))))
	checkEqual(t, "random seeds agree", false, slices.Equal(listKeys(NewState()), listKeys(NewState())))
}

func TestExpiredMemoryIsReleased(t *testing.T) {
	const count = 50_000
	state := newTestState(t, 1)
	fillState(t, state, 0, count, "1000", time.Minute)
	for number := range count {
		applyCommand(t, state, newDebit(formatKey(number), 1, "id"))
	}
	state.AdvanceTime(raft.LogTime(2 * time.Hour))
	checkEqual(t, "key count", 0, state.CountKeys())
	checkEqual(t, "hash", 0, state.GetHash())
	finishMaintenance(state)
	checkEqual(t, "memory usage", state.keys.index.getMemoryUsage()+state.requests.index.getMemoryUsage(), state.GetMemoryUsage())
	checkEqual(t, "touched size", releaseSize, state.keys.cells.arrays[len(state.keys.cells.arrays)-1].memory.touchedSize)
	checkEqual(t, "free block count", len(state.requests.blocks), len(state.requests.freeBlockNumbers))
}

func TestMemoryIsBoundedWithoutMaintain(t *testing.T) {
	const liveCount, roundCount = 2000, 30
	state := newTestState(t, 1)
	var secondRoundUsage int64
	for round := range roundCount {
		state.AdvanceTime(raft.LogTime(2*time.Hour) * raft.LogTime(round))
		for number := round * liveCount; number < (round+1)*liveCount; number++ {
			applyCommand(t, state, newSet(formatKey(number), "1000", time.Minute))
			applyCommand(t, state, newDebit(formatKey(number), 1, "id"))
		}
		if round == 1 {
			secondRoundUsage = state.GetMemoryUsage()
		}
	}
	checkEqual(t, "memory usage", secondRoundUsage, state.GetMemoryUsage())
}

func TestReadsAndDebitsDoNotAllocate(t *testing.T) {
	state := newTestState(t, 1)
	fillState(t, state, 0, 1000, "1000", 0)
	keys := [][]byte{[]byte(formatKey(1)), []byte("missing")}
	debit := AppendCommand(nil, newDebit(formatKey(1), 1, "0"))
	var result Result
	actual := testing.AllocsPerRun(100, func() {
		state.PrefetchKeys(keys)
		for _, key := range keys {
			state.GetValue(key)
			state.GetTTL(key)
		}
		checkNoError(t, state.ApplyCommand(debit, &result))
	})
	checkEqual(t, "allocation count", 0, actual)
}

func TestRecordsCanBeRedistributedBySlot(t *testing.T) {
	const keyCount, shardCount, start = 200, 3, raft.LogTime(5 * time.Hour)
	source := newTestState(t, 1)
	source.AdvanceTime(start)
	fillState(t, source, 0, keyCount, "10", time.Minute)
	for number := range keyCount {
		applyCommand(t, source, newDebit(formatKey(number), 3, "id"))
	}
	slotMap := slot.NewEvenMap(shardCount)
	shards := [shardCount]*State{newTestState(t, 2), newTestState(t, 3), newTestState(t, 4)}
	for _, chunk := range takeSnapshot(source) {
		checkNoError(t, DecodeSnapshotChunk(chunk, func(record Record) error {
			record.Time -= start
			return shards[slotMap.FindShard(record.GetSlot())].AddRecord(&record)
		}))
	}
	for number := range keyCount {
		key := formatKey(number)
		shard := shards[slotMap.FindKeyShard([]byte(key))]
		checkResult(t, newApproval(7), applyCommand(t, shard, newDebit(key, 3, "id")))
		checkValue(t, shard, key, "7")
		actual, _ := shard.GetTTL([]byte(key))
		checkEqual(t, "TTL", time.Minute, actual)
	}
}

func TestRestoreDetectsEveryChangedBitOfTheRecords(t *testing.T) {
	source := newTestState(t, 1)
	fillState(t, source, 0, 2, "10", time.Minute)
	applyCommand(t, source, newDebit(formatKey(0), 3, "id"))
	original := slices.Concat(takeSnapshot(source)...)
	const headerSize = 3
	for bit := 8 * headerSize; bit < 8*len(original); bit++ {
		damaged := slices.Clone(original)
		damaged[bit/8] ^= 1 << (bit % 8)
		state := newTestState(t, 2)
		if err := state.RestoreChunk(damaged); !errors.Is(err, wire.ErrMalformed) && state.lastRestored == RecordTrailer {
			t.Fatalf("bit %d: expected ErrMalformed, actual %v", bit, err)
		}
	}
}

func TestRestoreRefusesMisplacedRecordsAndUnknownVersions(t *testing.T) {
	whole := slices.Concat(takeSnapshot(newTestState(t, 1))...)
	for name, chunk := range map[string][]byte{
		"no header": whole[3:], "two snapshots": slices.Concat(whole, whole), "unknown version": {byte(RecordHeader), snapshotVersion + 1, 0},
	} {
		checkEqual(t, name, true, errors.Is(newTestState(t, 1).RestoreChunk(chunk), wire.ErrMalformed))
	}
}
