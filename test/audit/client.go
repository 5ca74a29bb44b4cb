package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/logging"
)

// The values of docs/clients.md.
const (
	attemptTimeout = 2 * time.Second
	retryInterval  = 100 * time.Millisecond
)

const connectionErrorClass, memoryErrorClass = "connection error", "OOM"

func init() { logging.Disable() }

func listAddresses(shard shardStatus) (addresses []string) {
	for _, member := range shard.Members {
		addresses = append(addresses, member.Address)
	}
	return addresses
}

func (c *cluster) getClusterOptions(shards []shardStatus) *redis.ClusterOptions {
	return &redis.ClusterOptions{
		Addrs: listAddresses(shards[0]), TLSConfig: c.tlsConfig, Username: c.user, Password: c.secret,
		DialTimeout: attemptTimeout, DialerRetries: 1, ReadTimeout: attemptTimeout,
		ContextTimeoutEnabled: true, ClusterStateReloadInterval: time.Second,
	}
}

func (c *cluster) newClusterClient(shards []shardStatus) *redis.ClusterClient {
	return redis.NewClusterClient(c.getClusterOptions(shards))
}

// getNodeOptions configures a client that sends each request once, to one node.
func (c *cluster) getNodeOptions(address string) *redis.Options {
	return &redis.Options{
		Addr: address, TLSConfig: c.tlsConfig, Username: c.user, Password: c.secret, MaxRetries: -1,
		DialTimeout: attemptTimeout, DialerRetries: 1, ReadTimeout: attemptTimeout, ContextTimeoutEnabled: true,
	}
}

// classifyError returns the first word of an error reply, and whether the documentation permits a retry.
func classifyError(err error, isWrite bool) (class string, isRetryable bool) {
	reply, isReply := errors.AsType[redis.Error](err)
	if !isReply {
		return connectionErrorClass, true
	}
	class, _, _ = strings.Cut(reply.Error(), " ")
	return class, slices.Contains([]string{"MOVED", "TRYAGAIN", "CLUSTERDOWN"}, class) || isWrite && (class == "UNCERTAIN" || class == memoryErrorClass)
}

// checkMemoryError reports OOM from a cluster whose memory limit has always exceeded its data.
func checkMemoryError(reply *redis.Cmd, result *report) {
	if reply.Err() == nil || result.hasLoweredMemoryLimit.Load() {
		return
	}
	if class, _ := classifyError(reply.Err(), false); class == memoryErrorClass {
		result.addViolation(promiseCommands, "at %v: expected no OOM below the memory limit, actual %.200v", getInstant(), reply)
	}
}

func isRetryableReply(reply *redis.Cmd) bool {
	if reply.Err() == nil {
		return false
	}
	_, isRetryable := classifyError(reply.Err(), !slices.Contains([]string{"get", "mget", "ttl", "balance", "dbsize"}, reply.Name()))
	return isRetryable
}

func sendPipeline(ctx context.Context, client redis.Cmdable, requests [][]any) []*redis.Cmd {
	pipeline := client.Pipeline()
	replies := make([]*redis.Cmd, len(requests))
	for i, request := range requests {
		if steps, isTransaction := request[0].(transactionRequest); isTransaction {
			for _, step := range append([][]any{{"MULTI"}}, steps...) {
				pipeline.Do(ctx, step...)
			}
			request = []any{"EXEC"}
		}
		replies[i] = pipeline.Do(ctx, request...)
	}
	if _, err := pipeline.Exec(ctx); err != nil {
		for _, reply := range replies {
			if reply.Err() == nil && reply.Val() == nil {
				reply.SetErr(err)
			}
		}
	}
	return replies
}

// resolveRequests resends each idempotent request until it has a final reply, and passes that to handleReply.
func (a *audit) resolveRequests(ctx context.Context, s sender, requests [][]any, handleReply func(index int, reply *redis.Cmd)) error {
	pendingIndexes := make([]int, len(requests))
	for i := range pendingIndexes {
		pendingIndexes[i] = i
	}
	for deadline := time.Now().Add(settleTimeout); ; {
		var retryIndexes []int
		var retryRequests [][]any
		var lastErr error
		for i, reply := range s.sendPipeline(ctx, requests) {
			if checkMemoryError(reply, a.report); isRetryableReply(reply) {
				class, _ := classifyError(reply.Err(), false)
				a.report.countError(fmt.Sprintf("%s resent after %s", s.path, class))
				retryIndexes, retryRequests, lastErr = append(retryIndexes, pendingIndexes[i]), append(retryRequests, requests[i]), reply.Err()
				continue
			}
			handleReply(pendingIndexes[i], reply)
		}
		if pendingIndexes, requests = retryIndexes, retryRequests; len(requests) == 0 {
			return nil
		}
		if time.Now().After(deadline) || !sleepFor(ctx, retryInterval) {
			return fmt.Errorf("%.100v of %s has no final reply: %w", fmt.Sprint(requests[0]), s.path, lastErr)
		}
	}
}

// parseBalance returns the version in a GET reply.
func parseBalance(reply *redis.Cmd) (int32, error) {
	text, err := reply.Text()
	if err != nil {
		return 0, err
	}
	balance, err := strconv.ParseInt(text, 10, 32)
	return initialBalance - int32(balance), err
}

// parseDebit returns the version in the reply to an approved DEBIT.
func parseDebit(reply *redis.Cmd) (int32, error) {
	if reply.Err() != nil {
		return 0, reply.Err()
	}
	values, err := reply.Int64Slice()
	if err != nil || len(values) != 2 || values[0] != 1 || values[1] < 0 || values[1] >= initialBalance {
		return 0, errorReply(fmt.Sprint("ERR expected an approval, actual ", reply))
	}
	return int32(initialBalance - values[1]), nil
}

func computeShard(key string, shardCount int) int {
	return ((computeSlot(key)+1)*shardCount - 1) / 16384
}

// computeSlot returns the slot of a key without a hash tag, from the CRC16 of Redis Cluster.
func computeSlot(key string) int {
	var checksum uint16
	for _, character := range []byte(key) {
		checksum ^= uint16(character) << 8
		for range 8 {
			checksum = checksum<<1 ^ 0x1021*(checksum>>15)
		}
	}
	return int(checksum % 16384)
}
