package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"
)

// This file checks DBSIZE and SCAN of the whole cluster. Constant keys in all slots give them, and slot moves, data to work on.
const (
	constantKeyPrefix   = "constant:"
	clusterScanInterval = time.Second
)

// keyCounter bounds the number of keys. Its counts only rise.
type keyCounter struct {
	// attemptedCount includes each key before its first write is sent.
	attemptedCount atomic.Int64
	// presentCount and absentCount include a key once it is known to stay so.
	presentCount, absentCount atomic.Int64
}

func getConstantValue(key string) string { return key + strings.Repeat("-", 200) }

// visitConstantKeys resolves a request for each constant key, and expects the reply that getExpected returns.
func (a *audit) visitConstantKeys(ctx context.Context, s sender, p promise, buildRequest func(key string) []any, getExpected func(key string) string) error {
	var batches errgroup.Group
	batches.SetLimit(8)
	for first := 0; first < a.constantKeyCount; first += 4 * readBackBatchSize {
		batches.Go(func() error {
			var requests [][]any
			for i := first; i < min(first+4*readBackBatchSize, a.constantKeyCount); i++ {
				requests = append(requests, buildRequest(constantKeyPrefix+strconv.Itoa(i)))
			}
			return a.resolveRequests(ctx, s, requests, func(i int, reply *redis.Cmd) {
				if expected := getExpected(constantKeyPrefix + strconv.Itoa(first+i)); reply.Val() != expected {
					a.report.addViolation(p, "expected %.30q, actual %.100q", expected, reply)
				}
			})
		})
	}
	return batches.Wait()
}

func (a *audit) createConstantKeys(ctx context.Context) error {
	a.keyCounter.attemptedCount.Add(int64(a.constantKeyCount))
	a.keyCounter.presentCount.Add(int64(a.constantKeyCount))
	return a.visitConstantKeys(ctx, newRedisSender(clusterPath, a.clientSet.writer), promiseDurability,
		func(key string) []any { return []any{"SET", key, getConstantValue(key)} }, func(string) string { return "OK" })
}

func (a *audit) readConstantKeys(ctx context.Context, s sender, p promise) error {
	a.report.addEvidence(p, a.constantKeyCount)
	return a.visitConstantKeys(ctx, s, p, func(key string) []any { return []any{"GET", key} }, getConstantValue)
}

// runKeyCounts alternates between DBSIZE at a gateway and CountKeys of the Go client.
func (a *audit) runKeyCounts(ctx context.Context, random *rand.Rand) {
	gateway := a.clientSet.newReader(gatewayPath, random)
	for isGateway := true; sleepFor(ctx, batchInterval*time.Duration(1+len(a.records)/8)); isGateway = !isGateway {
		minCount, absentCount := a.keyCounter.presentCount.Load(), a.keyCounter.absentCount.Load()
		p, countKeys := goClientPath, a.clientSet.store.CountKeys
		if isGateway {
			p, countKeys = gatewayPath, func(ctx context.Context) (int64, error) { return gateway.sendRequest(ctx, "DBSIZE").Int64() }
		}
		count, err := countKeys(ctx)
		if err == nil {
			checkKeyCount(p, count, minCount, a.keyCounter.attemptedCount.Load()-absentCount, a.report)
		} else if _, isRetryable := classifyError(err, false); !isRetryable {
			a.report.addViolation(promiseKeyCount, "at %v: expected a count or a retryable error, actual %v", getInstant(), err)
		}
	}
}

func checkKeyCount(p path, count, minCount, maxCount int64, result *report) {
	if count < minCount || count > maxCount {
		result.addViolation(promiseKeyCount, "at %v: %s counted %d keys, expected %d to %d", getInstant(), p, count, minCount, maxCount)
	}
	result.addEvidence(promiseKeyCount, 1)
}

// runClusterScans alternates between ScanKeys of the Go client and SCAN at gateways, which pass the cursor among them.
func (a *audit) runClusterScans(ctx context.Context, random *rand.Rand) {
	for isGateway := true; sleepFor(ctx, clusterScanInterval); isGateway = !isGateway {
		isReturned := map[string]bool{}
		p, err := gatewayPath, error(nil)
		if isGateway {
			err = a.scanGateways(ctx, random, isReturned)
		} else {
			p = goClientPath
			for key, scanErr := range a.clientSet.store.ScanKeys(ctx, constantKeyPrefix+"*") {
				isReturned[key], err = true, scanErr
			}
		}
		if err != nil {
			continue
		}
		if a.report.addEvidence(promiseScan, 1); len(isReturned) != a.constantKeyCount {
			a.report.addViolation(promiseScan, "the iteration of %s that ended at %v returned %d of %d keys", p, getInstant(), len(isReturned), a.constantKeyCount)
		}
	}
}

func (a *audit) scanGateways(ctx context.Context, random *rand.Rand, isReturned map[string]bool) error {
	for cursor := uint64(0); sleepFor(ctx, 2*time.Millisecond); {
		keys, nextCursor, err := a.clientSet.getGatewayClient(random.IntN(maxMachineCount), false).Scan(ctx, cursor, constantKeyPrefix+"*", 1000).Result()
		if err != nil {
			if _, isRetryable := classifyError(err, false); !isRetryable {
				a.report.addViolation(promiseScan, "at %v: expected keys or a retryable error from a gateway, actual %v", getInstant(), err)
				return fmt.Errorf("SCAN %d: %w", cursor, err)
			}
			continue
		}
		for _, key := range keys {
			isReturned[key] = true
		}
		if cursor = nextCursor; cursor == 0 {
			return nil
		}
	}
	return ctx.Err()
}
