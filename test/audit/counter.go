package main

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"
)

// This file lets debits, scripts and WATCH transactions decrement one key concurrently. The last two read it and
// write it back, so a lost update shows as a repeated version. They run in bursts, because a script suspends sequencing.
const (
	counterBurstDuration = 200 * time.Millisecond
	counterBurstInterval = 3 * time.Second
	decrementScript      = "local value = redis.call('get', KEYS[1]) - 1; redis.call('set', KEYS[1], value); return value"
)

type decrement struct {
	span
	version int32
	command string
}

type counterRecord struct {
	mutex          sync.Mutex
	key            string
	decrements     []decrement
	uncertainCount int
	// finalVersion is -1 until it has been read.
	finalVersion int32
}

// runCounterBursts omits scripts from every second burst.
func (a *audit) runCounterBursts(ctx, loadCtx context.Context, counter *counterRecord, random *rand.Rand) {
	for hasScripts := true; sleepFor(loadCtx, time.Duration(random.Int64N(int64(counterBurstInterval)))); hasScripts = !hasScripts {
		var burst sync.WaitGroup
		end := getInstant() + counterBurstDuration
		startDecrements := func(command string, send func(sender) (int32, error)) {
			s := a.clientSet.newWriter([]path{gatewayPath, goClientPath}[random.IntN(2)], deriveRandom(random))
			burst.Go(func() {
				for start := getInstant(); start < end; start = getInstant() {
					version, err := send(s)
					if !counter.recordDecrement(decrement{span{start, getInstant()}, version, command}, err, a.report) {
						break
					}
				}
			})
		}
		startDecrements("DEBIT", func(s sender) (int32, error) {
			return parseDebit(s.sendRequest(ctx, "DEBIT", counter.key, 1, a.requestCount.Add(1)))
		})
		gatewayClient := a.clientSet.getGatewayClient(random.IntN(maxMachineCount), false)
		startDecrements("EXEC", func(sender) (int32, error) { return decrementByTransaction(ctx, gatewayClient, counter.key) })
		if hasScripts {
			startDecrements("EVAL", func(s sender) (int32, error) {
				value, err := s.sendRequest(ctx, "EVAL", decrementScript, 1, counter.key).Int64()
				return int32(initialBalance - value), err
			})
		}
		burst.Wait()
	}
}

func decrementByTransaction(ctx context.Context, gatewayClient *redis.Client, key string) (version int32, err error) {
	err = gatewayClient.Watch(ctx, func(transaction *redis.Tx) error {
		if err := transaction.Watch(ctx, key).Err(); err != nil {
			// go-redis omits this, and the failed WATCH would abort the next transaction on the pooled connection.
			transaction.Unwatch(ctx)
			return err
		}
		value, err := transaction.Get(ctx, key).Int64()
		if err != nil {
			return err
		}
		version = int32(initialBalance - value + 1)
		_, err = transaction.TxPipelined(ctx, func(pipeline redis.Pipeliner) error {
			return pipeline.Set(ctx, key, strconv.FormatInt(value-1, 10), 0).Err()
		})
		return err
	})
	return version, err
}

// recordDecrement reports whether the burst may continue.
func (c *counterRecord) recordDecrement(d decrement, err error, result *report) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err == nil {
		c.decrements = append(c.decrements, d)
		return true
	}
	if errors.Is(err, redis.TxFailedErr) {
		return true
	}
	if class, isRetryable := classifyError(err, true); class == "UNCERTAIN" || class == connectionErrorClass {
		c.uncertainCount++
	} else if !isRetryable {
		result.addViolation(promiseIsolation, "at %v: %s on %s: expected a retryable error, actual %v", d.end, d.command, c.key, err)
	}
	return false
}

func checkCounter(c *counterRecord, result *report) {
	slices.SortFunc(c.decrements, func(a, b decrement) int { return cmp.Compare(b.version, a.version) })
	// firstLater is the decrement that ended first, of those with higher versions.
	firstLater := decrement{span: span{never, never}}
	for i, d := range c.decrements {
		if i > 0 && d.version == c.decrements[i-1].version {
			result.addViolation(promiseIsolation, "%s: %+v and %+v returned one version", c.key, d, c.decrements[i-1])
		} else if firstLater.end < d.start {
			result.addViolation(promiseIsolation, "%s: %+v returned a lower version than the earlier %+v", c.key, d, firstLater)
		}
		if d.end < firstLater.end {
			firstLater = d
		}
		if d.command != "DEBIT" {
			result.addEvidence(promiseIsolation, 1)
		}
	}
	if extraCount := int(c.finalVersion) - len(c.decrements); c.finalVersion >= 0 && (extraCount < 0 || extraCount > c.uncertainCount) {
		result.addViolation(promiseIsolation, "%s: %d decrements were acknowledged and %d uncertain, %d applied", c.key, len(c.decrements), c.uncertainCount, c.finalVersion)
	}
}
