package kv

import (
	"fmt"
	"math/rand/v2"
	"os"
	"runtime/debug"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// shardKeyCount is one shard's part of 100 million keys in 64 shards.
const shardKeyCount = 1_562_500

func newFullState(b *testing.B, ttl time.Duration) *State {
	state := newTestState(b, 1)
	fillState(b, state, 0, shardKeyCount, "1000000000", ttl)
	return state
}

// fillRandomKey overwrites the digits of a value of formatKey, without touching other memory.
func fillRandomKey(key []byte, random *rand.Rand) {
	number := random.IntN(shardKeyCount)
	for i := len(key) - 1; i >= len(key)-7; i-- {
		key[i], number = '0'+byte(number%10), number/10
	}
}

func BenchmarkGet(b *testing.B) {
	state, random := newFullState(b, 0), rand.New(rand.NewPCG(1, 2))
	for _, batchSize := range []int{1, 4, 16} {
		for _, usesPrefetch := range []bool{false, true} {
			b.Run(fmt.Sprintf("batch=%d/prefetch=%t", batchSize, usesPrefetch), func(b *testing.B) {
				keys := make([][]byte, batchSize)
				for i := range keys {
					keys[i] = []byte(formatKey(0))
				}
				for b.Loop() {
					for _, key := range keys {
						fillRandomKey(key, random)
					}
					if usesPrefetch {
						state.PrefetchKeys(keys)
					}
					for _, key := range keys {
						value, _ := state.GetValue(key)
						checkEqual(b, "value size", 10, len(value))
					}
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*batchSize), "ns/key")
			})
		}
	}
}

func BenchmarkDebit(b *testing.B) {
	state, random := newFullState(b, 0), rand.New(rand.NewPCG(1, 2))
	command := newDebit(formatKey(0), 1, "")
	for number := int64(0); b.Loop(); number++ {
		// A million request IDs are live in the steady state.
		state.AdvanceTime(raft.LogTime(number * int64(time.Hour/1e6)))
		fillRandomKey(command.Keys[0], random)
		command.RequestID = strconv.AppendInt(command.RequestID[:0], number, 10)
		checkEqual(b, "is approved", true, applyCommand(b, state, command).IsApproved)
	}
}

// shardRequestCount is one shard's part of the request IDs of an hour at 25,000 debits a second.
const shardRequestCount = 1_406_250

// newDebitBatches returns shardRequestCount debits of random keys, in batches of batchSize.
func newDebitBatches(batchSize int) (batches [][]byte) {
	random, command := rand.New(rand.NewPCG(1, 2)), newDebit(formatKey(0), 1, "")
	for number := range shardRequestCount {
		if number%batchSize == 0 {
			batches = append(batches, nil)
		}
		fillRandomKey(command.Keys[0], random)
		command.RequestID = strconv.AppendInt(command.RequestID[:0], int64(number), 10)
		batches[len(batches)-1] = appendBatchCommand(batches[len(batches)-1], command)
	}
	return batches
}

func applyBatches(b *testing.B, state *State, batches [][]byte) {
	var result Result
	for _, batch := range batches {
		checkNoError(b, state.ApplyBatch(batch, &result, nil))
	}
	checkEqual(b, "request ID count", shardRequestCount, state.CountRequestIDs())
}

// BenchmarkReplay uses the sizes of log entries at peak load and at ten times that.
func BenchmarkReplay(b *testing.B) {
	chunks := takeSnapshot(newFullState(b, 0))
	for _, batchSize := range []int{6, 60} {
		b.Run(fmt.Sprintf("batch=%d", batchSize), func(b *testing.B) {
			batches := newDebitBatches(batchSize)
			for b.Loop() {
				b.StopTimer()
				state := restoreState(b, 2, chunks)
				b.StartTimer()
				applyBatches(b, state, batches)
				state.Close()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*shardRequestCount), "ns/debit")
		})
	}
}

func BenchmarkRestore(b *testing.B) {
	state := newFullState(b, 0)
	applyBatches(b, state, newDebitBatches(prefetchBatchSize))
	chunks := takeSnapshot(state)
	for b.Loop() {
		restoreState(b, 2, chunks).Close()
	}
}

func BenchmarkSmallState(b *testing.B) {
	b.ReportAllocs()
	commands := []*Command{newSet("a", "10", 0), newSet("b", "10", 0), newDebit("a", 1, "id")}
	for b.Loop() {
		state := NewSeededState(1)
		for _, command := range commands {
			applyCommand(b, state, command)
		}
		state.Close()
	}
}

// stepTimer reports the distribution of the pauses that an operation causes.
type stepTimer struct{ durations []time.Duration }

func (s *stepTimer) timeStep(step func()) {
	start := time.Now()
	step()
	s.durations = append(s.durations, time.Since(start))
}

func (s *stepTimer) reportPercentiles(b *testing.B) {
	slices.Sort(s.durations)
	for name, fraction := range map[string]float64{"p50-ns": 0.5, "p99-ns": 0.99, "p99.99-ns": 0.9999, "max-ns": 1} {
		b.ReportMetric(float64(s.durations[int(fraction*float64(len(s.durations)-1))]), name)
	}
}

func BenchmarkGrowthSteps(b *testing.B) {
	var timer stepTimer
	command := newSet(formatKey(0), "1000000000", 0)
	for b.Loop() {
		state := newTestState(b, 1)
		for number := range shardKeyCount {
			strconv.AppendInt(command.Keys[0][:0], int64(1e15+number), 10)
			timer.timeStep(func() { applyCommand(b, state, command) })
		}
	}
	timer.reportPercentiles(b)
}

func BenchmarkSnapshotSteps(b *testing.B) {
	var timer stepTimer
	state, buffer := newFullState(b, 0), make([]byte, 0, MaxSnapshotStepSize)
	for b.Loop() {
		snapshot := state.BeginSnapshot()
		for isLast := false; !isLast; {
			timer.timeStep(func() { _, isLast = snapshot.AppendChunk(buffer) })
		}
		snapshot.Close()
	}
	timer.reportPercentiles(b)
}

func BenchmarkMassExpirySteps(b *testing.B) {
	var timer stepTimer
	for b.Loop() {
		b.StopTimer()
		state := newFullState(b, time.Minute)
		b.StartTimer()
		timer.timeStep(func() { state.AdvanceTime(raft.LogTime(time.Hour)) })
		for hasMore := true; hasMore; {
			timer.timeStep(func() { hasMore = state.RunMaintenance() })
		}
	}
	timer.reportPercentiles(b)
}

// BenchmarkDistinctExpirySteps expires a shard in which each key has its own expiry time, 10 ms of log time at a step.
func BenchmarkDistinctExpirySteps(b *testing.B) {
	var timer stepTimer
	for b.Loop() {
		state := newTestState(b, 1)
		for number, rank := range rand.New(rand.NewPCG(1, 2)).Perm(shardKeyCount) {
			applyCommand(b, state, newSet(formatKey(number), "1000000000", time.Duration(rank+1)*time.Millisecond))
		}
		for now := raft.LogTime(0); state.CountKeys() > 0; now = now.AddDuration(10 * time.Millisecond) {
			timer.timeStep(func() { state.AdvanceTime(now) })
			for hasMore := true; hasMore; {
				timer.timeStep(func() { hasMore = state.RunMaintenance() })
			}
		}
	}
	timer.reportPercentiles(b)
}

func readResidentSize(b *testing.B) int {
	debug.FreeOSMemory()
	text, err := os.ReadFile("/proc/self/statm")
	checkNoError(b, err)
	var totalPageCount, residentPageCount int
	_, err = fmt.Sscan(string(text), &totalPageCount, &residentPageCount)
	checkNoError(b, err)
	return residentPageCount * os.Getpagesize()
}

// reportResidentSize applies commands and samples the resident bytes per item from 0.7 to 3
// million items, which covers two doublings of the index.
func reportResidentSize(b *testing.B, newCommand func(number int) *Command) {
	var samples []float64
	var shardSample float64
	for b.Loop() {
		state := NewSeededState(1)
		applyCommand(b, state, newSet(formatKey(0), "1000000000000", 0))
		baseSize := readResidentSize(b)
		for count := 1; count <= 3_000_000; count++ {
			applyCommand(b, state, newCommand(count))
			if count >= 700_000 && count%(shardKeyCount/100) == 0 {
				samples = append(samples, float64(readResidentSize(b)-baseSize)/float64(count))
			}
			if count == shardKeyCount {
				shardSample = samples[len(samples)-1]
			}
		}
		state.Close()
	}
	b.ReportMetric(slices.Min(samples), "min-B/item")
	b.ReportMetric(shardSample, "1.56M-B/item")
	b.ReportMetric(slices.Max(samples), "max-B/item")
}

func BenchmarkResidentSize(b *testing.B) {
	for _, value := range []string{"1000000", "9223372036854775807"} {
		b.Run(fmt.Sprintf("key/digits=%d", len(value)), func(b *testing.B) {
			reportResidentSize(b, func(number int) *Command { return newSet(formatKey(number), value, 0) })
		})
	}
	for _, idSize := range []int{16, 36} {
		b.Run(fmt.Sprintf("request/idSize=%d", idSize), func(b *testing.B) {
			reportResidentSize(b, func(number int) *Command { return newDebit(formatKey(0), 2500, fmt.Sprintf("%0*d", idSize, number)) })
		})
	}
}
