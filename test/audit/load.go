package main

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"
)

const (
	// Each shard has a reader and a writer on each of loadPaths. Each sends a pipeline every batchInterval.
	batchInterval = 20 * time.Millisecond
	// After a slow reply, a pipeline makes up for at most maxCatchUpCount intervals.
	maxCatchUpCount   = 10
	batchesPerReceipt = 5
	receiptTTLSeconds = 86400
	orderedBatchSize  = 30
	// longIDAccount gets request IDs of the maximum size, so that its debits fill queues.
	longIDAccount = accountsPerShard - 1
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
	for _, record := range records {
		record.ledger, record.counter = newLedger(record.keys[1]), &counterRecord{key: fmt.Sprintf("counter:{%s}", record.keys[2]), finalVersion: -1}
	}
	return records
}

func (a *audit) createAccounts(ctx context.Context, record *shardRecord) error {
	var requests [][]any
	for _, key := range append([]string{record.counter.key}, record.keys...) {
		// NX makes a delayed duplicate harmless.
		requests = append(requests, []any{"SET", key, initialBalance, "NX"})
	}
	a.keyCounter.attemptedCount.Add(int64(len(requests) + len(record.ledger.keys) + atomicKeyCount))
	a.keyCounter.presentCount.Add(int64(len(requests)))
	return a.resolveRequests(ctx, a.getClusterWriter(), requests, func(int, *redis.Cmd) {})
}

// worker paces one client goroutine, and draws accounts from a Zipf distribution.
type worker struct {
	random   *rand.Rand
	accounts *rand.Zipf
	// batchSize is the mean number of requests in a pipeline.
	batchSize     float64
	ticker        *time.Ticker
	lastBatchTime instant
}

func (a *audit) newWorker(random *rand.Rand, rate int) *worker {
	return &worker{
		random: random, accounts: rand.NewZipf(random, 1.2, 1, accountsPerShard-1), ticker: time.NewTicker(batchInterval), lastBatchTime: getInstant(),
		batchSize: float64(rate) * batchInterval.Seconds() / float64(len(a.records)*len(loadPaths)),
	}
}

// waitForBatch returns the accounts of the next pipeline, or nil once ctx has ended.
func (w *worker) waitForBatch(ctx context.Context) []int32 {
	for range w.ticker.C {
		if ctx.Err() != nil {
			break
		}
		now := getInstant()
		intervalCount := min(float64(now-w.lastBatchTime)/float64(batchInterval), maxCatchUpCount)
		accounts := make([]int32, int(intervalCount*w.batchSize+w.random.Float64()))
		w.lastBatchTime = now
		for i := range accounts {
			accounts[i] = int32(w.accounts.Uint64())
		}
		if len(accounts) > 0 {
			return accounts
		}
	}
	return nil
}

func (a *audit) runReader(ctx context.Context, record *shardRecord, w *worker, p path) {
	s := a.clientSet.newReader(p, w.random)
	for accounts := w.waitForBatch(ctx); accounts != nil; accounts = w.waitForBatch(ctx) {
		if start := getInstant(); a.readAccounts(ctx, s, record, accounts) {
			a.progress.recordAnswer(loadClient{record.index, p, readerKind}, span{start, getInstant()})
		}
	}
}

// runReplicaReader reads from a follower and then at once on another path, which must not lag behind that node.
func (a *audit) runReplicaReader(ctx context.Context, record *shardRecord, random *rand.Rand) {
	for sleepFor(ctx, batchInterval*time.Duration(1+len(a.records)/16)) {
		for _, p := range []path{replicaPath, loadPaths[random.IntN(len(loadPaths))]} {
			a.readAccounts(ctx, a.clientSet.newReader(p, random), record, []int32{0, 1, 2})
		}
	}
}

// runProbe reads the most frequently written account from one node, whatever its role. When the node
// begins to answer, it debits that account there, so that a predecessor that still answers is stale.
func (a *audit) runProbe(ctx context.Context, record *shardRecord, member memberStatus) error {
	client := redis.NewClient(a.cluster.getNodeOptions(member.Address))
	defer client.Close()
	s := newRedisSender(nodePath, client)
	s.node = member.ID
	previousCount := int64(math.MaxInt64)
	for wasAnswered := false; ; {
		start := getInstant()
		isAnswered := a.readAccounts(ctx, s, record, []int32{0})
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
		if err := a.resolveRequests(ctx, a.getClusterWriter(), [][]any{request}, func(_ int, final *redis.Cmd) { reply = final }); err != nil {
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
func (a *audit) readAccounts(ctx context.Context, s sender, record *shardRecord, accounts []int32) bool {
	requests := make([][]any, len(accounts))
	for i, account := range accounts {
		requests[i] = []any{"GET", record.keys[account]}
	}
	batch := readBatch{node: s.node, path: s.path, observations: make([]observation, 0, len(accounts))}
	batch.start = getInstant()
	replies := s.sendPipeline(ctx, requests)
	batch.end = getInstant()
	for i, reply := range replies {
		if version, err := parseBalance(reply); err == nil {
			batch.observations = append(batch.observations, observation{accounts[i], version})
		} else if reply.Err() == nil || errors.Is(err, redis.Nil) {
			a.report.addViolation(promiseFreshness, "at %v: expected a balance, actual %v", batch.end, reply)
		} else if class, isRetryable := classifyError(err, false); !isRetryable {
			a.report.addViolation(promiseRefusal, "at %v: expected a retryable error, actual %v from %s", batch.end, reply, s.path)
		} else if s.node == 0 && ctx.Err() == nil {
			a.report.countError(fmt.Sprintf("%s failed reads with %s", s.path, class))
		}
	}
	if len(batch.observations) > 0 {
		record.updateLocked(func() { record.reads = append(record.reads, batch) })
	}
	return len(batch.observations) > 0
}

func (r *shardRecord) buildDebitRequest(d debit) []any {
	if d.account == longIDAccount {
		return []any{"DEBIT", r.keys[d.account], 1, fmt.Sprintf("%0128d", d.requestNumber)}
	}
	return []any{"DEBIT", r.keys[d.account], 1, d.requestNumber}
}

// runWriter sends pipelines until loadCtx ends. It resolves the last one too, so no outcome stays unknown.
func (a *audit) runWriter(ctx, loadCtx context.Context, record *shardRecord, w *worker, p path) error {
	s := a.clientSet.newWriter(p, w.random)
	for accounts := w.waitForBatch(loadCtx); accounts != nil; accounts = w.waitForBatch(loadCtx) {
		start := getInstant()
		if err := a.writeBatch(ctx, s, record, w.random, accounts); err != nil {
			return err
		}
		a.progress.recordAnswer(loadClient{record.index, p, writerKind}, span{start, getInstant()})
	}
	return nil
}

// runOrderedWriter streams debits to a gateway.
func (a *audit) runOrderedWriter(ctx, loadCtx context.Context, record *shardRecord, random *rand.Rand) error {
	gateway := a.clientSet.newGatewaySender(random, a.clientSet.writer, holdTimeout, true)
	for sleepFor(loadCtx, batchInterval*time.Duration(len(a.records))) {
		if err := a.writeOrderedBatch(ctx, gateway, record, random, 0, orderedBatchSize); err != nil {
			return err
		}
	}
	return nil
}

// writeOrderedBatch debits one account debitCount times, and checks the order of the first attempt.
func (a *audit) writeOrderedBatch(ctx context.Context, gateway sender, record *shardRecord, random *rand.Rand, account int32, debitCount int) error {
	isFirstAttempt := true
	s := sender{path: gatewayPath, sendPipeline: func(ctx context.Context, requests [][]any) []*redis.Cmd {
		replies := gateway.sendPipeline(ctx, requests)
		if isFirstAttempt {
			checkOrder(replies[:debitCount], a.report)
		}
		isFirstAttempt = false
		return replies
	}}
	return a.writeBatch(ctx, s, record, random, slices.Repeat([]int32{account}, debitCount))
}

// checkOrder expects rising versions in the answered debits of one account.
func checkOrder(replies []*redis.Cmd, result *report) {
	var versions []int32
	for _, reply := range replies {
		if version, err := parseDebit(reply); err == nil {
			versions = append(versions, version)
		}
	}
	for i := 1; i < len(versions); i++ {
		if versions[i] < versions[i-1] {
			result.addViolation(promiseOrder, "at %v: in the pipeline that began with %v, reply %d has version %d after %d", getInstant(), replies[0].Args(), i, versions[i], versions[i-1])
		}
	}
	result.addEvidence(promiseOrder, len(versions))
}

// writeBatch sends new debits, repeats an earlier one, and sometimes writes a receipt.
func (a *audit) writeBatch(ctx context.Context, s sender, record *shardRecord, random *rand.Rand, accounts []int32) error {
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
		a.keyCounter.attemptedCount.Add(1)
		requests = append(requests, []any{"SET", receiptKey, getReceiptValue(receiptKey), "EX", receiptTTLSeconds})
	}
	start := getInstant()
	return a.resolveRequests(ctx, s, requests, func(i int, reply *redis.Cmd) {
		record.mutex.Lock()
		defer record.mutex.Unlock()
		period := span{start, getInstant()}
		if i == len(debits) && reply.Val() == "OK" {
			record.receipts = append(record.receipts, receipt{period, receiptKey})
			a.keyCounter.presentCount.Add(1)
		} else if version, err := parseDebit(reply); err != nil {
			a.report.addViolation(promiseDurability, "at %v: unexpected reply %.200v from %s", period.end, reply, s.path)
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
