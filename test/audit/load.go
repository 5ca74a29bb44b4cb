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
	// Each shard has workerCount readers and workerCount writers. Each sends a pipeline every batchInterval.
	workerCount       = 2
	batchInterval     = 20 * time.Millisecond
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
		requests = append(requests, []any{"SET", key, initialBalance, "NX"})
	}
	return a.resolveRequests(ctx, a.writer, requests, func(int, *redis.Cmd) {})
}

// worker paces one client goroutine, and draws accounts from a Zipf distribution.
type worker struct {
	random   *rand.Rand
	accounts *rand.Zipf
	// batchSize is the mean number of requests in a pipeline.
	batchSize float64
	ticker    *time.Ticker
}

func (a *audit) newWorker(random *rand.Rand, rate int) *worker {
	return &worker{
		random: random, accounts: rand.NewZipf(random, 1.2, 1, accountsPerShard-1), ticker: time.NewTicker(batchInterval),
		batchSize: float64(rate) * batchInterval.Seconds() / float64(a.shardCount*workerCount),
	}
}

// waitForBatch returns the accounts of the next pipeline, or nil once ctx has ended.
func (w *worker) waitForBatch(ctx context.Context) []int32 {
	for range w.ticker.C {
		if ctx.Err() != nil {
			break
		}
		accounts := make([]int32, int(w.batchSize+w.random.Float64()))
		for i := range accounts {
			accounts[i] = int32(w.accounts.Uint64())
		}
		if len(accounts) > 0 {
			return accounts
		}
	}
	return nil
}

func (a *audit) runReader(ctx context.Context, record *shardRecord, w *worker) {
	for accounts := w.waitForBatch(ctx); accounts != nil; accounts = w.waitForBatch(ctx) {
		a.readAccounts(ctx, a.reader, 0, record, accounts)
	}
}

// runProbe reads the most frequently written account from one node, whatever its role. When the node
// begins to answer, it debits that account there, so that a predecessor that still answers is stale.
func (a *audit) runProbe(ctx context.Context, record *shardRecord, member memberStatus) error {
	client := redis.NewClient(a.cluster.getNodeOptions(member.Address))
	defer client.Close()
	previousCount := int64(math.MaxInt64)
	for wasAnswered := false; ; {
		start := getInstant()
		isAnswered := a.readAccounts(ctx, client, member.ID, record, []int32{0})
		if isAnswered && !wasAnswered {
			a.clients.Go(func() error { return a.debitAtNode(context.WithoutCancel(ctx), client, record) })
		}
		// INFO follows the answer, so that a read which waited for an election counts too.
		var info map[string]map[string]string
		if isAnswered {
			info = client.InfoMap(ctx, "replication", "stats").Val()
		}
		leaseReadCount, err := strconv.ParseInt(info["Stats"]["lease_reads"], 10, 64)
		followsLeaseRead := leaseReadCount > previousCount
		if previousCount = leaseReadCount; err != nil {
			previousCount = math.MaxInt64
		}
		if info["Replication"]["raft_role"] == "leader" {
			read := leaderRead{span{start, getInstant()}, member.ID}
			record.updateLocked(func() {
				record.leaderReads = append(record.leaderReads, read)
				if followsLeaseRead {
					record.leaseReadTimes = append(record.leaseReadTimes, read.end)
				}
			})
		}
		interval := a.scaleTimeout(0.02)
		if wasAnswered = isAnswered; isAnswered {
			interval = 10 * time.Millisecond
		}
		if !sleepFor(ctx, interval) {
			return nil
		}
	}
}

// debitAtNode sends the first attempt of one debit through client, and any others through the cluster client.
func (a *audit) debitAtNode(ctx context.Context, client *redis.Client, record *shardRecord) error {
	d := debit{span: span{start: getInstant()}, requestNumber: a.requestCount.Add(1)}
	request := record.buildDebitRequest(d)
	reply := client.Do(ctx, request...)
	if reply.Err() != nil {
		if err := a.resolveRequests(ctx, a.writer, [][]any{request}, func(_ int, final *redis.Cmd) { reply = final }); err != nil {
			return err
		}
	}
	d.end = getInstant()
	var err error
	if d.version, err = parseDebit(reply); err == nil {
		record.updateLocked(func() { record.debits = append(record.debits, d) })
	}
	return err
}

// readAccounts records one pipeline of reads, and reports whether any was answered.
func (a *audit) readAccounts(ctx context.Context, client redis.Cmdable, node nodeID, record *shardRecord, accounts []int32) bool {
	requests := make([][]any, len(accounts))
	for i, account := range accounts {
		requests[i] = []any{"GET", record.keys[account]}
	}
	batch := readBatch{node: node, observations: make([]observation, 0, len(accounts))}
	batch.start = getInstant()
	replies := sendPipeline(ctx, client, requests)
	batch.end = getInstant()
	for i, reply := range replies {
		if version, err := parseBalance(reply); err == nil {
			batch.observations = append(batch.observations, observation{accounts[i], version})
		} else if reply.Err() == nil || errors.Is(err, redis.Nil) {
			a.report.addViolation(promiseFreshness, "at %v: expected a balance, actual %v", batch.end, reply)
		} else if class, isRetryable := classifyError(err, false); !isRetryable {
			a.report.addViolation(promiseRefusal, "at %v: expected a retryable error, actual %v", batch.end, reply)
		} else if node == 0 && ctx.Err() == nil {
			a.report.countError("reads failed with " + class)
		}
	}
	if len(batch.observations) > 0 {
		record.updateLocked(func() { record.reads = append(record.reads, batch) })
	}
	return len(batch.observations) > 0
}

func (r *shardRecord) buildDebitRequest(d debit) []any {
	return []any{"DEBIT", r.keys[d.account], 1, d.requestNumber}
}

// runWriter sends pipelines until loadCtx ends. It resolves the last one too, so no outcome stays unknown.
func (a *audit) runWriter(ctx, loadCtx context.Context, record *shardRecord, w *worker) error {
	for accounts := w.waitForBatch(loadCtx); accounts != nil; accounts = w.waitForBatch(loadCtx) {
		if err := a.writeBatch(ctx, record, w.random, accounts); err != nil {
			return err
		}
	}
	return nil
}

// writeBatch sends new debits, repeats an earlier one, and sometimes writes a receipt.
func (a *audit) writeBatch(ctx context.Context, record *shardRecord, random *rand.Rand, accounts []int32) error {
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
	return a.resolveRequests(ctx, a.writer, requests, func(i int, reply *redis.Cmd) {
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
