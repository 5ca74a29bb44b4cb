package kv

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
)

// shardHoldCount is about one shard's part of 200 million holds in 64 shards.
const shardHoldCount = 3_000_000

func formatShortID(number int) string { return fmt.Sprintf("swipe%011d", number) }

// newLimitState gives each account three limits with different generations.
func newLimitState(b *testing.B, accountCount int) *State {
	state := newUpgradedState(b)
	for account := range accountCount {
		for _, key := range newHold(account, "").Keys {
			lookup := state.keys.findKey(key)
			state.putBalance(&lookup, key, &Balance{Limit: 1_000_000, Available: 900_000, Generation: state.createGeneration()}, noExpiry)
		}
	}
	return state
}

// applyPayments applies count commands in batches of the size that the peak load has, and reports the time and the
// added memory of one.
func applyPayments(b *testing.B, state *State, name string, count int, newCommand func(number int) *Command) {
	const batchSize = 6
	batches := make([][]byte, count/batchSize+1)
	for index, number := range rand.New(rand.NewPCG(uint64(len(name)), 2)).Perm(count) {
		batches[index/batchSize] = wire.AppendBytes(batches[index/batchSize], AppendCommand(nil, newCommand(number)))
	}
	var result Result
	startSize, startKeySize, startTime := state.GetMemoryUsage(), state.keys.getMemoryUsage(), time.Now()
	for _, batch := range batches {
		checkNoError(b, state.ApplyBatch(batch, &result, func() { checkEqual(b, "success", true, result.IsApproved || result.Kind == ResultSettlement) }))
	}
	keyGrowth := state.keys.getMemoryUsage() - startKeySize
	b.ReportMetric(float64(time.Since(startTime))/float64(count), "ns/"+name)
	b.ReportMetric(float64(state.GetMemoryUsage()-startSize-keyGrowth)/float64(count), "B/"+name)
	b.ReportMetric(float64(keyGrowth)/float64(count), "key-B/"+name)
}

// BenchmarkPayments opens one hold on the three limits of each account, debits each card, and then captures the holds.
func BenchmarkPayments(b *testing.B) {
	for _, formatID := range []func(int) string{formatShortID, formatUUID} {
		b.Run(fmt.Sprint("id-size=", len(formatID(0))), func(b *testing.B) {
			for b.Loop() {
				state := newLimitState(b, shardHoldCount)
				applyPayments(b, state, "hold", shardHoldCount, func(number int) *Command { return newHold(number, formatID(number)) })
				applyPayments(b, state, "debit", shardHoldCount, func(number int) *Command { return newDebit(string(newHold(number, "").Keys[0]), 1, "debit") })
				applyPayments(b, state, "capture", shardHoldCount, func(number int) *Command { return newSettlement(OpCapture, newHold(number, formatID(number))) })
				state.Close()
			}
		})
	}
}

// BenchmarkHoldReads reads a balance, and the first page of a card's holds.
func BenchmarkHoldReads(b *testing.B) {
	for _, size := range []struct{ holdCount, accountCount int }{{3000, 3000}, {shardHoldCount, shardHoldCount}, {3000, 1}, {shardHoldCount, 1}} {
		state, random := newUpgradedState(b), rand.New(rand.NewPCG(1, 2))
		for number := range size.holdCount {
			applyCommand(b, state, newForcedHold(number%size.accountCount, number))
		}
		for name, read := range map[string]func(key []byte){
			"balance": func(key []byte) { state.GetBalance(key) },
			"holds":   func(key []byte) { state.ListHolds(key, 0, 100, func(*Hold) {}) },
		} {
			b.Run(fmt.Sprintf("%s/holds=%d/cards=%d", name, size.holdCount, size.accountCount), func(b *testing.B) {
				for key := []byte{}; b.Loop(); read(key) {
					key = fmt.Appendf(key[:0], "{%08d}card", random.IntN(size.accountCount))
				}
			})
		}
		state.Close()
	}
}
