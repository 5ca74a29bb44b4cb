package bench

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
)

func newTestKeyspace(t testing.TB, options *Options, shardCount int) *keyspace {
	keys, err := newKeyspace(options, slot.NewEvenMap(shardCount).FindShard)
	require.NoError(t, err)
	return keys
}

func TestKeysAreDistinctAndInTheirSlots(t *testing.T) {
	options := NewDefaultOptions()
	options.KeyCount = 3*slot.Count + 5
	keys, names, rowCount := newTestKeyspace(t, &options, 64), map[keyName]bool{}, 0
	for column, expected := range keys.columns {
		for row := range keys.countRows(column) {
			var name keyName
			keys.formatName(&name, keys.getKey(column, row))
			if actual := slot.ComputeSlot(name[:]); actual != int(expected.slot) || slices.Contains(name[:], 0) {
				t.Fatalf("key %q: expected text in slot %d, actual slot %d", name, expected.slot, actual)
			}
			names[name] = true
			rowCount++
		}
	}
	if len(names) != options.KeyCount || rowCount != options.KeyCount {
		t.Errorf("expected %d keys, actual %d with %d names", options.KeyCount, rowCount, len(names))
	}
}

func TestThreadsTogetherDrawZipfWithHotKeys(t *testing.T) {
	const drawCount = 1_000_000
	options := NewDefaultOptions()
	options.KeyCount, options.Seed = 1_000_003, 7
	keys := newTestKeyspace(t, &options, 16)
	distribution := newPopularity(keys, &options)
	random, counts := rand.New(rand.NewPCG(1, 1)), map[keyID]float64{}
	for _, assigned := range assignShards(distribution.getShardWeights(), 4) {
		hasShard := func(shard int) bool { return slices.Contains(assigned.shards, shard) }
		threadSampler := distribution.newSampler(hasShard, random)
		for range int(drawCount * assigned.weight) {
			key := threadSampler.drawKey(random)
			if !hasShard(keys.getShard(key)) || int(uint32(key)%keys.rowCount) >= keys.countRows(int(uint32(key)/keys.rowCount)) {
				t.Fatalf("expected an existing key of shards %v, actual %d", assigned.shards, key)
			}
			counts[key]++
		}
	}
	probabilities, totalWeight := make([]float64, options.KeyCount), 0.0
	for rank := range probabilities {
		probabilities[rank] = math.Pow(float64(rank+1), -options.ZipfExponent)
		totalWeight += probabilities[rank]
	}
	expectedDistinctCount := 0.0
	for rank, weight := range probabilities {
		probability := weight / totalWeight * (1 - options.HotFraction)
		if rank < options.HotKeyCount {
			probability += options.HotFraction / float64(options.HotKeyCount)
		}
		expectedDistinctCount += 1 - math.Exp(-probability*drawCount)
		if expected := probability * drawCount; rank < 100 && math.Abs(counts[distribution.exactKeys[rank]]-expected) > 5*math.Sqrt(expected) {
			t.Errorf("rank %d: expected %.0f draws, actual %.0f", rank, expected, counts[distribution.exactKeys[rank]])
		}
	}
	if actual := float64(len(counts)); math.Abs(actual/expectedDistinctCount-1) > 0.03 {
		t.Errorf("expected %.0f distinct keys, actual %.0f", expectedDistinctCount, actual)
	}
}

func TestArrivalsArePoissonAndSeeded(t *testing.T) {
	generateRequests := func(seed uint64) (requests []request) {
		load := &Load{options: NewDefaultOptions()}
		load.options.KeyCount, load.options.WriteRate, load.options.ThreadCount, load.options.Seed = 1000, 0, 1, seed
		load.keys = newTestKeyspace(t, &load.options, 4)
		load.createWorkers()
		requests = make([]request, 100_000)
		for index := range requests {
			load.workers[0].generateRequest(&requests[index], 0)
		}
		return requests
	}
	requests := generateRequests(1)
	if !slices.Equal(requests, generateRequests(1)) || slices.Equal(requests, generateRequests(2)) {
		t.Error("expected the seed to determine the requests")
	}
	for _, multiple := range []float64{0.2, 1, 3} {
		longCount := 0
		for index, req := range requests[1:] {
			if req.intendedTime-requests[index].intendedTime > time.Duration(multiple*float64(time.Second)/400_000) {
				longCount++
			}
		}
		if expected, actual := math.Exp(-multiple), float64(longCount)/float64(len(requests)); math.Abs(actual-expected) > 0.01 {
			t.Errorf("intervals above %v times the mean: expected %.3f, actual %.3f", multiple, expected, actual)
		}
	}
}
