package kv

import (
	"flag"
	"maps"
	"math"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
)

// TestMain fixes the seed of the property tests. The flag -rapid.seed overrides it.
func TestMain(m *testing.M) {
	for name, value := range map[string]string{"rapid.seed": "1", "rapid.steps": "150", "rapid.nofailfile": "true"} {
		if err := flag.Set(name, value); err != nil {
			panic(err)
		}
	}
	os.Exit(m.Run())
}

func sampleBytes(items ...string) *rapid.Generator[[]byte] {
	return rapid.Map(rapid.SampledFrom(items), func(item string) []byte { return []byte(item) })
}

var (
	keyGenerator   = sampleBytes("a", "ab", "b", "", "c", "d", strings.Repeat("k", 40), strings.Repeat("k", MaxKeySize))
	valueGenerator = sampleBytes("100", "0", "7", "-3", "", "x", "007", "9223372036854775807", "-9223372036854775808",
		strings.Repeat("v", 30), strings.Repeat("v", 200), strings.Repeat("v", snapshotStepSize))
	durationGenerator = rapid.SampledFrom([]time.Duration{0, 1, time.Millisecond, 2500 * time.Microsecond, 10 * time.Millisecond})
)

func drawCommand(t *rapid.T) *Command {
	command := &Command{
		Op:   rapid.SampledFrom([]Op{OpSet, OpDebit, OpSet, OpCredit, OpMSet, OpIncrBy, OpExpire, OpDel, OpDelIfEq, OpPersist}).Draw(t, "op"),
		Keys: [][]byte{keyGenerator.Draw(t, "key")},
	}
	switch command.Op {
	case OpSet:
		command.Values = [][]byte{valueGenerator.Draw(t, "value")}
		command.Condition = Condition(rapid.IntRange(0, int(conditionLimit)-1).Draw(t, "condition"))
		command.Expected = valueGenerator.Draw(t, "expected")
		command.ReturnsPrevious = rapid.Bool().Draw(t, "returnsPrevious")
		command.TTL = durationGenerator.Draw(t, "ttl")
		command.KeepsTTL = command.TTL == 0 && rapid.Bool().Draw(t, "keepsTTL")
	case OpMSet, OpDel:
		command.Keys = rapid.SliceOfN(keyGenerator, 1, 4).Draw(t, "keys")
		if command.Op == OpMSet {
			command.Values = rapid.SliceOfN(valueGenerator, len(command.Keys), len(command.Keys)).Draw(t, "values")
		}
	case OpDelIfEq:
		command.Expected = valueGenerator.Draw(t, "expected")
	case OpIncrBy:
		command.Amount = rapid.SampledFrom([]int64{1, -1, 0, 1e15, math.MaxInt64, math.MinInt64}).Draw(t, "amount")
	case OpExpire:
		command.TTL = durationGenerator.Draw(t, "ttl") - durationGenerator.Draw(t, "ttlReduction")
		command.ExpireFlags = ExpireFlags(rapid.IntRange(0, int(expireFlagsLimit)-1).Draw(t, "flags"))
	case OpDebit, OpCredit:
		command.Amount = rapid.SampledFrom([]int64{7, 60, math.MaxInt64}).Draw(t, "amount")
		command.RequestID = sampleBytes("bc", "c", "", strings.Repeat("i", MaxRequestIDSize)).Draw(t, "requestID")
		command.Retention = rapid.SampledFrom([]time.Duration{50 * time.Millisecond, 4 * time.Millisecond}).Draw(t, "retention")
		command.HasExactRetention = rapid.Bool().Draw(t, "hasExactRetention")
	}
	return command
}

// replicaPair applies one log to the model and to two states. Only the first state is
// maintained, snapshotted and replaced by its own restored snapshot.
type replicaPair struct {
	model  *model
	states [2]*State

	snapshot      *Snapshot
	snapshotModel *model
	restored      *State
	verifier      SnapshotVerifier
}

func (p *replicaPair) applyCommand(t *rapid.T) {
	command := drawCommand(t)
	expected := p.model.executeCommand(command)
	for _, state := range p.states {
		checkResult(t, expected, applyCommand(t, state, command))
	}
}

// applyBatch spans up to three prefetch batches, in which keys and request IDs repeat.
func (p *replicaPair) applyBatch(t *rapid.T) {
	var batch []byte
	var expected []Result
	for range rapid.SampledFrom([]int{0, 1, 3, 3, 3, 2*prefetchBatchSize + 1}).Draw(t, "commandCount") {
		command := drawCommand(t)
		batch = wire.AppendBytes(batch, AppendCommand(nil, command))
		expected = append(expected, p.model.executeCommand(command))
	}
	for _, state := range p.states {
		var actual Result
		resultCount := 0
		checkNoError(t, state.ApplyBatch(batch, &actual, func() {
			checkResult(t, expected[resultCount], actual)
			resultCount++
		}))
		checkEqual(t, "result count", len(expected), resultCount)
	}
}

func (p *replicaPair) advanceTime(t *rapid.T) {
	p.model.advanceTime(p.model.now.AddDuration(durationGenerator.Draw(t, "elapsed")))
	for _, state := range p.states {
		state.AdvanceTime(p.model.now)
	}
}

func (p *replicaPair) stepSnapshot(t *rapid.T) {
	if p.snapshot == nil {
		p.snapshot = p.states[0].BeginSnapshot()
		p.snapshotModel = &model{now: p.model.now, values: maps.Clone(p.model.values), requests: maps.Clone(p.model.requests)}
		p.verifier = SnapshotVerifier{}
		p.restored = NewSeededState(rapid.Uint64().Draw(t, "seed"))
		return
	}
	chunk, isLast := p.snapshot.AppendChunk(nil)
	checkNoError(t, p.verifier.VerifyChunk(chunk))
	checkNoError(t, p.restored.RestoreChunk(chunk))
	if isLast {
		checkContents(t, p.snapshotModel, p.restored)
		p.abortSnapshot(t)
	}
}

func (p *replicaPair) abortSnapshot(*rapid.T) {
	if p.snapshot != nil {
		p.snapshot.Close()
		p.restored.Close()
		p.snapshot = nil
	}
}

func (p *replicaPair) restartState(t *rapid.T) {
	p.abortSnapshot(t)
	restored := restoreState(t, rapid.Uint64().Draw(t, "seed"), takeSnapshot(p.states[0]))
	p.states[0].Close()
	p.states[0] = restored
}

func (p *replicaPair) checkInvariants(t *rapid.T) {
	checkEqual(t, "hash", p.states[1].GetHash(), p.states[0].GetHash())
	for _, state := range p.states {
		checkContents(t, p.model, state)
	}
}

func checkContents(t testingT, expected *model, actual *State) {
	defer func() { checkNoError(t, actual.CheckIntegrity()) }()
	t.Helper()
	checkEqual(t, "key count", len(expected.values), actual.CountKeys())
	checkEqual(t, "request ID count", len(expected.requests), actual.CountRequestIDs())
	if expectedKeys, actualKeys := slices.Sorted(maps.Keys(expected.values)), scanAllKeys(actual); !slices.Equal(expectedKeys, actualKeys) {
		t.Fatalf("scan: expected %.20q, actual %.20q", expectedKeys, actualKeys)
	}
	nextExpiry, hasExpiry := actual.GetNextExpiry()
	expectedHasExpiry := false
	for key, value := range expected.values {
		checkValue(t, actual, key, value.text)
		expectedTTL := NoTTL
		if value.expiry != 0 {
			expectedTTL, expectedHasExpiry = time.Duration(value.expiry-expected.now), true
			checkEqual(t, "next expiry is a future lower bound", true, expected.now < nextExpiry && nextExpiry <= value.expiry)
		}
		actualTTL, _ := actual.GetTTL([]byte(key))
		checkEqual(t, "TTL", expectedTTL, actualTTL)
	}
	checkEqual(t, "has expiry", expectedHasExpiry, hasExpiry)
}

func TestStateMatchesModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		pair := &replicaPair{model: newModel(), states: [2]*State{NewSeededState(1), NewSeededState(2)}}
		defer func() {
			pair.abortSnapshot(t)
			pair.states[0].Close()
			pair.states[1].Close()
		}()
		t.Repeat(map[string]func(*rapid.T){
			"":           pair.checkInvariants,
			"apply":      pair.applyCommand,
			"applyBatch": pair.applyBatch,
			"advance":    pair.advanceTime,
			"snapshot":   pair.stepSnapshot,
			"maintain":   func(*rapid.T) { pair.states[0].RunMaintenance() },
			"read": func(t *rapid.T) {
				key := keyGenerator.Draw(t, "key")
				pair.states[0].PrefetchKeys([][]byte{key})
				_, expected := pair.model.values[string(key)]
				_, actual := pair.states[0].GetValue(key)
				checkEqual(t, "found", expected, actual)
			},
			"interrupt": func(t *rapid.T) {
				if rapid.Bool().Draw(t, "isRestart") {
					pair.restartState(t)
				} else {
					pair.abortSnapshot(t)
				}
			},
		})
	})
}
