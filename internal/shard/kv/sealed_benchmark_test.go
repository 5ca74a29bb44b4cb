package kv

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/idfile"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

// weekRequestCount is one shard's part of 3 billion request IDs.
const weekRequestCount = 47_000_000

// addRandomSets seals weekRequestCount random digests into setCount sets.
func addRandomSets(b *testing.B, state *State, setCount int) {
	random := rand.New(rand.NewPCG(3, 4))
	for range setCount {
		for range weekRequestCount / setCount {
			stored := request{slot: uint16(random.IntN(256)), change: -2500, remaining: 1_000_000}
			binary.LittleEndian.PutUint64(stored.digest[:], random.Uint64())
			binary.LittleEndian.PutUint64(stored.digest[8:], random.Uint64())
			state.requests.addRequest(&stored, raft.LogTime(168*time.Hour))
		}
		sealAndWrite(b, state)
	}
}

// BenchmarkNewIDBesideAWeek applies entries of new debits as a node does. A week of debits has about 32 sets, and one of payments 64.
// It needs 1.5 GB in the directory for temporary files.
func BenchmarkNewIDBesideAWeek(b *testing.B) {
	for _, setCount := range []int{0, 32, 64} {
		b.Run(fmt.Sprint("sets=", setCount), func(b *testing.B) {
			state := enableSealing(NewScratchState(func() (idfile.ScratchFile, error) { return vfs.CreateUnlinkedFile("") }))
			defer state.Close()
			fillState(b, state, 0, shardKeyCount, "1000000000", 0)
			addRandomSets(b, state, setCount)
			random, command, number := rand.New(rand.NewPCG(1, 2)), newDebit(formatKey(0), 1, ""), int64(0)
			for _, batchSize := range []int{1, 16} {
				b.Run(fmt.Sprint("batch=", batchSize), func(b *testing.B) {
					var prefetch Prefetch
					var batch, encoded []byte
					readCount := 0
					for b.Loop() {
						batch = batch[:0]
						for range batchSize {
							fillRandomKey(command.Keys[0], random)
							command.RequestID, number = strconv.AppendInt(command.RequestID[:0], number, 10), number+1
							encoded = AppendCommand(encoded[:0], command)
							batch = wire.AppendBytes(batch, encoded)
						}
						if state.HasSealedIDs() {
							prefetch.AddBatch(state, batch)
							readCount += len(state.sealed.lookups.reads)
							completePrefetch(state, &prefetch)
						}
						checkNoError(b, state.ApplyBatch(batch, new(Result), nil))
						prefetch.Release()
					}
					require.NoError(b, state.CheckIntegrity())
					b.ReportMetric(float64(b.Elapsed())/float64(b.N*batchSize), "ns/ID")
					b.ReportMetric(100*float64(readCount)/float64(b.N*batchSize), "%read")
					b.ReportMetric(float64(state.GetSealedStatistics().MemoryBytes)/1e6, "filter-MB")
				})
			}
		})
	}
}

// encodeSamplePayments returns the records of an authorization on three keys and of its capture.
func encodeSamplePayments(b *testing.B) (encoded [][]byte) {
	state, hold := enableSealing(newTestState(b, 1)), newHold(1, "order")
	commands := []*Command{hold, newSettlement(OpCapture, hold)}
	for _, command := range commands {
		applyCommand(b, state, command)
	}
	for _, command := range commands {
		require.True(b, state.loadPayment(newRequestName(command.Keys[0], command.RequestID), &state.target))
		encoded = append(encoded, appendPayment(nil, &state.target.payment, command.Keys[0]))
	}
	return encoded
}

// BenchmarkWeekOfPayments seals weekRequestCount copies of those under random digests. It needs 5 GB in the directory for temporary files.
func BenchmarkWeekOfPayments(b *testing.B) {
	const retention = 168 * time.Hour
	samples, random := encodeSamplePayments(b), rand.New(rand.NewPCG(3, 4))
	for b.Loop() {
		state := enableSealing(NewScratchState(func() (idfile.ScratchFile, error) { return vfs.CreateUnlinkedFile("") }))
		var maxUsage int64
		var sealDuration time.Duration
		var key paymentKey
		for number := range weekRequestCount {
			state.AdvanceTime(raft.LogTime(retention / weekRequestCount * time.Duration(number)))
			binary.LittleEndian.PutUint64(key[:], random.Uint64())
			binary.LittleEndian.PutUint64(key[8:], random.Uint64())
			key[idfile.DigestSize] = byte(number)
			if state.putPaymentRecord(key[:], samples[number%len(samples)], state.computeRequestExpiry(retention), false); state.IsSealDue(maxSealCost) {
				startTime := time.Now()
				maxUsage = state.GetMemoryUsage()
				sealAndWrite(b, state)
				sealDuration = max(sealDuration, time.Since(startTime))
			}
		}
		statistics, startTime, restored := state.GetSealedStatistics(), time.Now(), NewState()
		restored.SetIDDirectory(state.sealed.directory)
		require.NoError(b, restored.RestoreChunks(takeSnapshot(state), nil))
		b.ReportMetric(time.Since(startTime).Seconds(), "snapshot-and-load-s")
		b.ReportMetric(sealDuration.Seconds(), "slowest-seal-s")
		b.ReportMetric(float64(statistics.SetCount), "sets")
		b.ReportMetric(float64(statistics.MemoryBytes)/1e6, "filter-MB")
		b.ReportMetric(float64(maxUsage)/1e6, "MB-before-a-seal")
		b.ReportMetric(float64(statistics.DiskBytes)/float64(statistics.IDCount), "disk-bytes/ID")
		restored.Close()
		state.Close()
	}
}
