package main

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/redis/go-redis/v9"
)

const (
	maxRepeatedDebits = 2000
	readBackBatchSize = 500
	// moveMarginSeconds is the time that docs/resizing.md adds to the TTL of a moved key, rounded up.
	moveMarginSeconds = 2
)

// readBalances reads every account of a shard.
func (a *audit) readBalances(ctx context.Context, s sender, record *shardRecord, p promise) (*readBatch, error) {
	var requests [][]any
	for _, key := range record.keys {
		requests = append(requests, []any{"GET", key})
	}
	batch := &readBatch{span: span{start: getInstant()}, observations: make([]observation, len(requests))}
	err := a.resolveRequests(ctx, s, requests, func(i int, reply *redis.Cmd) {
		version, err := parseBalance(reply)
		if err != nil {
			a.report.addViolation(p, "expected a balance, actual %v", reply)
		}
		batch.observations[i] = observation{int32(i), version}
	})
	batch.end = getInstant()
	return batch, err
}

// repeatDebits resends evenly spaced debits, and expects the original replies.
func (a *audit) repeatDebits(ctx context.Context, s sender, record *shardRecord, debits []debit, p promise) error {
	var requests [][]any
	stride := len(debits)/maxRepeatedDebits + 1
	for i := 0; i < len(debits); i += stride {
		requests = append(requests, record.buildDebitRequest(debits[i]))
	}
	a.report.addEvidence(p, len(requests))
	return a.resolveRequests(ctx, s, requests, func(i int, reply *redis.Cmd) {
		if actual, err := parseDebit(reply); err != nil || actual != debits[i*stride].version {
			a.report.addViolation(p, "expected balance %d for a repeated ID, actual %v", initialBalance-debits[i*stride].version, reply)
		}
	})
}

// readReceipts expects, with their TTLs, the receipts acknowledged before period, and none sent after it.
func (a *audit) readReceipts(ctx context.Context, s sender, record *shardRecord, period span, p promise) error {
	for receipts := range slices.Chunk(record.receipts, readBackBatchSize) {
		var requests [][]any
		for _, r := range receipts {
			requests = append(requests, []any{"GET", r.key}, []any{"TTL", r.key})
		}
		err := a.resolveRequests(ctx, s, requests, func(i int, reply *redis.Cmd) {
			r := receipts[i/2]
			isPresent, isAbsent := reply.Val() == getReceiptValue(r.key), errors.Is(reply.Err(), redis.Nil)
			if ttl, isTTL := reply.Val().(int64); isTTL {
				minTTL := receiptTTLSeconds - int64((getInstant() - r.start).Seconds()) - 2
				isPresent, isAbsent = ttl >= minTTL && ttl <= receiptTTLSeconds+moveMarginSeconds*a.moveCount.Load(), ttl == -2
			}
			isExpected := isPresent && r.start < period.end || isAbsent && r.end > period.start
			if !isExpected {
				a.report.addViolation(p, "written during %v, state of %v: unexpected %.200q", r.span, period, reply)
			}
		})
		if err != nil {
			return err
		}
		a.report.addEvidence(p, len(receipts))
	}
	return nil
}

func (a *audit) readFinalState(ctx context.Context, record *shardRecord) error {
	reader, writer := newRedisSender(clusterPath, a.clientSet.reader), a.getClusterWriter()
	finalRead, err := a.readBalances(ctx, reader, record, promiseDurability)
	if err != nil {
		return err
	}
	record.finalRead = finalRead
	return errors.Join(
		a.readFinalBalances(ctx, record.ledger),
		a.resolveRequests(ctx, reader, [][]any{{"GET", record.counter.key}}, func(_ int, reply *redis.Cmd) {
			if record.counter.finalVersion, err = parseBalance(reply); err != nil {
				a.report.addViolation(promiseDurability, "expected a balance, actual %v", reply)
			}
		}),
		a.readReceipts(ctx, reader, record, finalRead.span, promiseDurability),
		a.repeatDebits(ctx, writer, record, record.debits, promiseSingleDebit),
		a.readSequences(ctx, writer, record.sequences, func(s *sequence) promise {
			if s.refusedCount > 0 {
				return promiseRefusedWrite
			}
			return promiseDurability
		}))
}

// restoreBackup restores into a new cluster with another number of shards, and reads everything back.
func (a *audit) restoreBackup(ctx context.Context) error {
	target, err := createCluster(ctx, a.options, filepath.Join(a.directory, "restored"), a.shardCount/4+2)
	if err != nil {
		return err
	}
	defer target.stopSupervisor()
	if _, err := target.runCommand(ctx, "restore", "--input", a.getBackupDirectory(), "--timeout", settleTimeout.String()); err != nil {
		return err
	}
	status, err := target.waitUntilHealthy(ctx)
	if err != nil {
		return fmt.Errorf("restored cluster: %w", err)
	}
	client := target.newClusterClient(status.Shards)
	defer client.Close()
	s := newRedisSender(clusterPath, client)
	if err := a.readConstantKeys(ctx, s, promiseBackup); err != nil {
		return err
	}
	return a.visitRecords(func(record *shardRecord) error {
		restored, err := a.readBalances(ctx, s, record, promiseBackup)
		if err != nil {
			return err
		}
		restored.span = a.backupSpan
		record.restoredRead, record.hasMovedKeys = restored, a.moveCount.Load() > 0
		included := slices.DeleteFunc(slices.Clone(record.debits), func(d debit) bool {
			return d.version > restored.observations[d.account].version
		})
		earlierSequences := slices.DeleteFunc(slices.Clone(record.sequences), func(s *sequence) bool {
			return s.isUncertain || s.end > a.backupSpan.start
		})
		return errors.Join(
			a.readSequences(ctx, s, earlierSequences, func(*sequence) promise { return promiseBackup }),
			a.readReceipts(ctx, s, record, a.backupSpan, promiseBackup),
			a.repeatDebits(ctx, s, record, included, promiseBackup))
	})
}
