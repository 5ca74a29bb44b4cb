package kv

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

var (
	paymentKeyGenerator = sampleBytes("a", "b", "c")
	requestIDGenerator  = sampleBytes("h", "i", "j", "k", "l", "3f2b8c1e-9d4a-4c6b-8e2f-1a7d5c9b0e34")
)

// drawAnyCommand extends drawCommand with payments and, unless isStep, transactions.
func drawAnyCommand(t *rapid.T, isStep bool) *Command {
	command := &Command{
		Op:   rapid.SampledFrom([]Op{OpAuthorize, 0, OpCapture, OpVoid, OpDebit, OpExpireHold, OpSetLimit, OpSetOnce, OpTransaction, 0}).Draw(t, "op"),
		Keys: [][]byte{paymentKeyGenerator.Draw(t, "key")}, Amount: rapid.Int64Range(0, 60).Draw(t, "amount"), Retention: 8 * time.Millisecond,
		RequestID: requestIDGenerator.Draw(t, "requestID"), TargetID: requestIDGenerator.Draw(t, "targetID"), KeepsHold: rapid.Bool().Draw(t, "keepsHold"),
	}
	switch {
	case command.Op == 0 || command.Op == OpTransaction && isStep:
		return drawCommand(t)
	case command.Op == OpTransaction:
		command.Keys, command.Transaction = nil, &Transaction{}
		for range rapid.IntRange(0, 4).Draw(t, "stepCount") {
			command.Transaction.Steps = append(command.Transaction.Steps, AppendCommand(nil, drawAnyCommand(t, true)))
		}
	case command.Op == OpSetOnce:
		command.Values, command.ReturnsPrevious = [][]byte{[]byte("100")}, true
	case command.Op == OpAuthorize:
		command.Keys = rapid.SliceOfNDistinct(paymentKeyGenerator, 1, 3, func(key []byte) string { return string(key) }).Draw(t, "keys")
		for range command.Keys {
			command.KeyOptions = append(command.KeyOptions, KeyOption{HasInitial: true, InitialLimit: 100, InitialTTL: durationGenerator.Draw(t, "initialTTL")})
		}
		if command.TTL = durationGenerator.Draw(t, "holdDuration"); command.KeepsHold {
			command.TargetID = nil
		}
	}
	return command
}

// feedHarness applies one log to two sources, of which only the first is maintained and restored. Its feed drives the copies.
type feedHarness struct {
	sources [2]*State
	index   raft.Index
	cursor  FeedID
	record  FeedRecord
	// replayed began as a snapshot, and applied as an empty state without a feed.
	replayed, applied *State
	balances          map[string]Balance
	effectCounts      *[effectKindLimit]int
}

func (h *feedHarness) applyEntry(t *rapid.T, elapsed time.Duration, commands ...*Command) {
	h.index++
	batch, now := newStampedBatch(h.sources[0], DefaultFeedCapacity, commands...), h.sources[0].GetTime().AddDuration(elapsed)
	for _, state := range h.sources {
		state.TrackChanges(raft.Position{Term: 1, Index: h.index}, raft.FeatureVersionFeed)
		state.AdvanceTime(now)
		checkNoError(t, state.ApplyBatch(batch, new(Result), nil))
	}
}

func (h *feedHarness) consumeRecord(t *rapid.T, id FeedID, encoded []byte) {
	checkNoError(t, h.record.DecodeRecord(id, encoded))
	checkNoError(t, h.replayed.ReplayFeedRecord(&h.record))
	require.ErrorContains(t, h.replayed.ReplayFeedRecord(&h.record), "does not follow")
	h.applied.ApplyFeedRecord(&h.record, nil)
	for _, change := range h.record.Changes {
		for _, effect := range change.Effects {
			if h.effectCounts[effect.Kind]++; !effect.Kind.IsKeyEffect() {
				continue
			}
			previous, hasPrevious := h.balances[string(effect.Key)]
			checkEqual(t, "has previous balance", hasPrevious, effect.HasPrevious)
			checkEqual(t, "previous balance", Balance{Limit: previous.Limit, Held: previous.Held, Available: previous.Available}, effect.Previous)
			if delete(h.balances, string(effect.Key)); effect.HasBalance {
				h.balances[string(effect.Key)] = effect.Balance
			}
		}
	}
	h.cursor = id
}

func (h *feedHarness) checkInvariants(t *rapid.T) {
	source := h.sources[0]
	checkNoError(t, source.ReadFeed(h.cursor, func(id FeedID, encoded []byte) bool {
		h.consumeRecord(t, id, encoded)
		return true
	}))
	for _, state := range []*State{source, h.sources[1], h.replayed, h.applied} {
		state.AdvanceTime(source.GetTime())
		checkNoError(t, state.CheckIntegrity())
		checkEqual(t, "data hash", source.GetDataHash(), state.GetDataHash())
		checkEqual(t, "hold count", source.CountHolds(), state.CountHolds())
		checkEqual(t, "request ID count", source.CountRequestIDs(), state.CountRequestIDs())
	}
	checkEqual(t, "hash of the other source", source.GetHash(), h.sources[1].GetHash())
	checkEqual(t, "hash of the replayed state", source.GetHash(), h.replayed.GetHash())
	for key, expected := range h.balances {
		if actual, kind := source.GetBalance([]byte(key)); kind == ResultBalance || source.CountUnreportedExpiries() == 0 {
			checkEqual(t, "balance", expected, actual)
		}
	}
}

func TestSnapshotAndFeedReproduceTheState(t *testing.T) {
	var effectCounts [effectKindLimit]int
	rapid.Check(t, func(t *rapid.T) {
		h := &feedHarness{
			sources: [2]*State{NewSeededState(1), NewSeededState(2)}, applied: NewSeededState(3),
			balances: map[string]Balance{}, effectCounts: &effectCounts, cursor: FeedBeginning,
		}
		h.applyEntry(t, 0)
		h.replayed = restoreState(t, 4, takeSnapshot(h.sources[0]))
		defer func() { h.sources[0].Close(); h.sources[1].Close(); h.replayed.Close(); h.applied.Close() }()
		restore := func(t *rapid.T, target **State) {
			chunks := takeSnapshot(h.sources[0])
			checkNoError(t, new(SnapshotVerifier).VerifyChunk(slices.Concat(chunks...)))
			cursor, _, err := FindSnapshotCursor(chunks[0])
			checkNoError(t, err)
			checkEqual(t, "cursor of the snapshot", h.cursor, cursor)
			(*target).Close()
			*target = restoreState(t, rapid.Uint64().Draw(t, "seed"), chunks)
		}
		t.Repeat(map[string]func(*rapid.T){
			"": h.checkInvariants,
			"apply": func(t *rapid.T) {
				h.applyEntry(t, durationGenerator.Draw(t, "elapsed")/2, drawAnyCommand(t, false), drawAnyCommand(t, false), drawAnyCommand(t, false))
			},
			"expire": func(t *rapid.T) {
				command := &Command{Op: OpExpireKeys}
				for h.sources[0].VisitExpiredKeys(func(key []byte, _ int) { command.Keys = append(command.Keys, bytes.Clone(key)) }) {
				}
				h.sources[0].RunMaintenance()
				h.applyEntry(t, 0, command)
				checkEqual(t, "unreported expiries", 0, h.sources[0].CountUnreportedExpiries())
			},
			"restore": func(t *rapid.T) {
				restore(t, rapid.SampledFrom([]**State{&h.sources[0], &h.replayed}).Draw(t, "target"))
			},
		})
	})
	require.NotContains(t, effectCounts[EffectPutKey:], 0, "every kind of effect occurs")
}
