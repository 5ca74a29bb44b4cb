package kv

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

const (
	benchmarkHoldDuration = 7 * 24 * time.Hour
	benchmarkAccountCount = shardKeyCount / 3
)

// newHold returns an authorization of 25.00 on limitCount limits of one account.
func newHold(account, limitCount int, requestID string) *Command {
	command := newDebit("", 2500, requestID)
	command.Op, command.Keys, command.KeyOptions, command.TTL = OpAuthorize, nil, make([]KeyOption, limitCount), benchmarkHoldDuration
	for _, name := range []string{"card", "account", "day:0108"}[:limitCount] {
		command.Keys = append(command.Keys, fmt.Appendf(nil, "{%08d}%s", account, name))
	}
	return command
}

// newLimitState gives each account three limits of 10,000.00, with different generations.
func newLimitState(b *testing.B) *State {
	state := NewSeededState(1)
	for account := range benchmarkAccountCount {
		for _, key := range newHold(account, 3, "").Keys {
			applyCommand(b, state, newSet(string(key), "1000000", 0))
			applyCommand(b, state, &Command{Op: OpTrackedDebit, Keys: [][]byte{key}, Amount: 1, Retention: 1})
		}
		state.AdvanceTime(state.keys.now + 1)
	}
	return state
}

// newPaymentBatches returns shardKeyCount commands of op on the same sequence of random accounts.
func newPaymentBatches(op Op, limitCount int) (batches [][]byte) {
	const batchSize = 6 // that of the peak load
	random := rand.New(rand.NewPCG(1, 2))
	for number := range shardKeyCount {
		if number%batchSize == 0 {
			batches = append(batches, nil)
		}
		command := newHold(random.IntN(benchmarkAccountCount), limitCount, strconv.Itoa(number))
		command.Op = op
		batches[len(batches)-1] = appendBatchCommand(batches[len(batches)-1], command)
	}
	return batches
}

func applyPayments(b *testing.B, state *State, batches [][]byte) {
	var result Result
	for _, batch := range batches {
		checkNoError(b, state.ApplyBatch(batch, &result, func() {
			checkEqual(b, "success", true, result.IsApproved || result.Status == StatusCaptured || result.Status == StatusVoided)
		}))
	}
}

// BenchmarkPayments reports the time and the added resident memory of a command, for one shard's part of 100 million.
func BenchmarkPayments(b *testing.B) {
	for _, variant := range []struct {
		name       string
		op         Op
		limitCount int
	}{{"debit", OpTrackedDebit, 1}, {"hold-1", OpAuthorize, 1}, {"hold-3", OpAuthorize, 3}, {"capture-3", OpCapture, 1}, {"void-3", OpVoid, 1}} {
		b.Run(variant.name, func(b *testing.B) {
			batches := newPaymentBatches(variant.op, variant.limitCount)
			for b.Loop() {
				state := newLimitState(b)
				if getOperation(variant.op).writesChargedKeys {
					applyPayments(b, state, newPaymentBatches(OpAuthorize, 3))
				}
				startSize, startTime := readResidentSize(b), time.Now()
				applyPayments(b, state, batches)
				b.ReportMetric(float64(time.Since(startTime))/shardKeyCount, "ns/command")
				b.ReportMetric(float64(readResidentSize(b)-startSize)/shardKeyCount, "B/command")
				state.Close()
			}
		})
	}
}

// BenchmarkReleaseSteps finds and releases holds that are all due, two blocks in each step.
func BenchmarkReleaseSteps(b *testing.B) {
	var timer stepTimer
	for b.Loop() {
		state, now := newLimitState(b), raft.LogTime(2*benchmarkHoldDuration)
		applyPayments(b, state, newPaymentBatches(OpAuthorize, 3))
		timer.timeStep(func() { state.AdvanceTime(now) })
		var batch []byte
		for cursor := new(HoldCursor); state.CountOpenHolds() > 0; batch = batch[:0] {
			timer.timeStep(func() {
				for range 2 {
					state.VisitDueHolds(cursor, now, time.Hour, func(command []byte) { batch = wire.AppendBytes(batch, command) })
				}
				checkEqual(b, "a hold is due", true, len(batch) > 0)
				checkNoError(b, state.ApplyBatch(batch, new(Result), nil))
			})
		}
		state.Close()
	}
	timer.reportPercentiles(b)
}

// BenchmarkRandomTTLs restores 5 million keys whose TTLs are uniform up to a maximum.
func BenchmarkRandomTTLs(b *testing.B) {
	const keyCount = 5_000_000
	for _, maxTTL := range []time.Duration{0, time.Hour, 30 * 24 * time.Hour} {
		b.Run(maxTTL.String(), func(b *testing.B) {
			state, random := NewSeededState(1), rand.New(rand.NewPCG(1, 2))
			for number := range keyCount {
				applyCommand(b, state, newSet(formatKey(number), "100000", time.Duration(random.Int64N(int64(maxTTL)+1))))
			}
			chunks := takeSnapshot(state)
			state.Close()
			for b.Loop() {
				startSize, startTime := readResidentSize(b), time.Now()
				restored := restoreState(b, 2, chunks)
				b.ReportMetric(time.Since(startTime).Seconds(), "restore-s")
				b.ReportMetric(float64(readResidentSize(b)-startSize)/(1<<20), "MiB")
				restored.Close()
			}
		})
	}
}
