package main

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"math/bits"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"
)

const (
	// Each shard has a reader and a writer on each route. Each sends a pipeline every batchInterval,
	// except the readers of the Go client, whose gaps are measured.
	batchInterval     = 50 * time.Millisecond
	goReadInterval    = 20 * time.Millisecond
	maxBacklog        = 500 * time.Millisecond
	batchesPerReceipt = 5
	receiptTTLSeconds = 86400
)

func createRecords(shards []shardStatus) []*shardRecord {
	shardCount := len(shards)
	records := make([]*shardRecord, shardCount)
	for i := range records {
		records[i] = &shardRecord{index: i, members: shards[i].Members}
	}
	for number, missingCount := 0, shardCount*accountsPerShard; missingCount > 0; number++ {
		key := "account:" + strconv.Itoa(number)
		if record := records[computeShard(key, shardCount)]; len(record.keys) < accountsPerShard {
			record.keys = append(record.keys, key)
			missingCount--
		}
	}
	return records
}

func (a *audit) createAccounts(ctx context.Context, record *shardRecord) error {
	var requests [][]any
	for _, key := range record.keys {
		// NX makes a delayed duplicate harmless.
		requests = append(requests, []any{"SET", key, getInitialBalance(key), "NX"})
	}
	return a.resolveRequests(ctx, a.writer, requests, func(int, *redis.Cmd) {})
}

// worker paces one client goroutine, and draws accounts from a Zipf distribution.
type worker struct {
	random   *rand.Rand
	accounts *rand.Zipf
	// rate is in requests per second.
	rate          float64
	ticker        *time.Ticker
	lastBatchTime instant
}

func (a *audit) newWorker(rate int, interval time.Duration) *worker {
	random := a.forkRandom()
	return &worker{
		random: random, accounts: rand.NewZipf(random, 1.2, 1, accountsPerShard-1), ticker: time.NewTicker(interval),
		rate: float64(rate) / float64(a.shardCount*loadRouteCount), lastBatchTime: getInstant(),
	}
}

// waitForBatch returns the accounts of the next pipeline, or nil once ctx has ended.
// A late pipeline is longer, so that slow replies do not lower the load.
func (w *worker) waitForBatch(ctx context.Context) []int32 {
	for range w.ticker.C {
		if ctx.Err() != nil {
			break
		}
		elapsed := getInstant() - w.lastBatchTime
		w.lastBatchTime += elapsed
		accounts := make([]int32, int(w.rate*min(elapsed, maxBacklog).Seconds()+w.random.Float64()))
		for i := range accounts {
			accounts[i] = int32(w.accounts.Uint64())
		}
		if len(accounts) > 0 {
			return accounts
		}
	}
	return nil
}

func (a *audit) runReader(ctx context.Context, record *shardRecord, source readSource, w *worker) {
	for accounts := w.waitForBatch(ctx); accounts != nil; accounts = w.waitForBatch(ctx) {
		a.readAccounts(context.WithoutCancel(ctx), source, record, accounts)
	}
}

// readAccounts records one pipeline of reads, and reports whether any was answered.
func (a *audit) readAccounts(ctx context.Context, source readSource, record *shardRecord, accounts []int32) bool {
	requests := make([][]any, len(accounts))
	for i, account := range accounts {
		requests[i] = []any{"GET", record.keys[account]}
	}
	batch := readBatch{node: source.node, route: source.route, observations: make([]observation, 0, len(accounts))}
	batch.start = getInstant()
	replies := source.sendPipeline(ctx, requests)
	batch.end = getInstant()
	for i, reply := range replies {
		if version, err := parseBalance(reply); err == nil {
			batch.observations = append(batch.observations, observation{accounts[i], version})
		} else if reply.Err() == nil || errors.Is(err, redis.Nil) {
			a.report.addViolation(promiseFreshness, "at %v: expected a balance, actual %v", batch.end, reply)
		} else if class, isRetryable := classifyError(err, false); !isRetryable {
			a.report.addViolation(promiseRefusal, "at %v: expected a retryable error, actual %v", batch.end, reply)
		} else if source.node == 0 && ctx.Err() == nil {
			a.report.countError(fmt.Sprintf("reads by %v failed with %s", source.route, class))
		}
	}
	if len(batch.observations) > 0 {
		record.updateLocked(func() { record.reads = append(record.reads, batch) })
	}
	if source.route.isGoClient() && len(batch.observations) < len(accounts) {
		record.updateLocked(func() { record.failedReads = append(record.failedReads, batch.span) })
	}
	return len(batch.observations) > 0
}

func (r *shardRecord) buildDebitRequest(d debit) []any {
	return []any{"DEBIT", r.keys[d.account], 1, d.requestNumber}
}

// runWriter sends pipelines until loadCtx ends. It resolves the last one too, so no outcome stays unknown.
func (a *audit) runWriter(ctx, loadCtx context.Context, record *shardRecord, client sender, w *worker) error {
	for accounts := w.waitForBatch(loadCtx); accounts != nil; accounts = w.waitForBatch(loadCtx) {
		if err := a.writeBatch(ctx, record, client, w.random, accounts); err != nil {
			return err
		}
	}
	return nil
}

// writeBatch sends new debits, repeats an earlier one, and sometimes writes a receipt.
func (a *audit) writeBatch(ctx context.Context, record *shardRecord, client sender, random *rand.Rand, accounts []int32) error {
	var debits []debit
	for _, account := range accounts {
		debits = append(debits, debit{observation: observation{account: account}, requestNumber: a.requestCount.Add(1)})
	}
	record.updateLocked(func() {
		if len(record.debits) > 0 {
			debits = append(debits, record.debits[random.IntN(len(record.debits))])
		}
	})
	var requests [][]any
	for _, d := range debits {
		requests = append(requests, record.buildDebitRequest(d))
	}
	receiptKey := fmt.Sprintf("receipt:{%s}:%d", record.keys[accounts[0]], debits[0].requestNumber)
	if random.IntN(batchesPerReceipt) == 0 {
		requests = append(requests, []any{"SET", receiptKey, getReceiptValue(receiptKey), "EX", receiptTTLSeconds})
	}
	start := getInstant()
	return a.resolveRequests(ctx, client, requests, func(i int, reply *redis.Cmd) {
		record.mutex.Lock()
		defer record.mutex.Unlock()
		period := span{start, getInstant()}
		if i == len(debits) && reply.Val() == "OK" {
			record.receipts = append(record.receipts, receipt{period, receiptKey})
		} else if version, err := parseDebit(reply); err != nil {
			a.report.addViolation(promiseDurability, "at %v: unexpected reply %.200v", period.end, reply)
		} else if i < len(accounts) {
			debits[i].span, debits[i].version = period, version
			record.debits = append(record.debits, debits[i])
		} else {
			record.repetitions = append(record.repetitions, repetition{debits[i], version})
		}
	})
}

// getReceiptValue derives a binary value from key. Each further factor of 3 in its size is half as frequent,
// so that a few values span many log blocks, messages and snapshot chunks: 1 in 2,048 has about 700 KB.
func getReceiptValue(key string) string {
	const maxSizeExponent = 11
	size := 4 * int(math.Pow(3, float64(min(bits.TrailingZeros32(crc32.ChecksumIEEE([]byte(key))), maxSizeExponent))))
	pattern := "\x00\r\n\xff" + key
	return strings.Repeat(pattern, 1+size/len(pattern))
}
