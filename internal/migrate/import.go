package migrate

import (
	"context"
	"fmt"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/bellhaven-pay/leasekv/client"
)

// Outcome is the result of comparing a record with the cluster.
type Outcome uint8

// The outcomes from OutcomeDifferent on are passed to Options.OnMismatch.
const (
	OutcomeEqual Outcome = iota
	OutcomeExpired
	OutcomeDifferent
	OutcomeMissing
	OutcomeUnsupported
	outcomeCount
)

// Options configures RunImport. Only ExpectedCount and IsDryRun are optional.
type Options struct {
	Store          *client.Client
	ClusterID      string
	StateDirectory string
	// ExpectedCount, unless 0, is the number of records that the source must have.
	ExpectedCount int64
	// IsDryRun checks and compares, but writes no key and no state file.
	IsDryRun bool
	// Timeout limits the retries of one batch.
	Timeout time.Duration
	// BeginPhase returns the function that receives the progress of a phase. totalCount is 0 if it is unknown.
	BeginPhase func(name string, totalCount int64) (addProgress func(recordCount int))
	OnMismatch func(record Record, outcome Outcome)
}

// Result describes an import that has compared every record with the cluster.
type Result struct {
	// Counts is indexed by Outcome.
	Counts [outcomeCount]int64
	// CreatedCount is a lower bound of the keys that this run created, because a resent write finds its own key.
	CreatedCount int64
	StatePath    string
	// IsResumed is true if an earlier run has written some or all records.
	IsResumed bool
}

// RunImport checks source, creates the keys that no earlier run has written, and then reads all of them back.
func RunImport(ctx context.Context, source Source, options Options) (result Result, err error) {
	inventory, err := source.CheckRecords(ctx, options.BeginPhase("checked", 0))
	if expected := options.ExpectedCount; err == nil && expected != 0 && expected != inventory.RecordCount {
		err = fmt.Errorf("the source has %d keys, but --expect-count is %d", inventory.RecordCount, expected)
	}
	state := importState{StartTime: time.Now()}
	if result.StatePath = getStatePath(options.StateDirectory, options.ClusterID, inventory.Identity); err == nil {
		err = LoadState(result.StatePath, &state)
	}
	if result.IsResumed = state.Next != (Position{}); err == nil && !options.IsDryRun {
		if err = SaveState(result.StatePath, state); err != nil {
			err = fmt.Errorf("--state-dir must be a writable directory: %w", err)
		}
	}
	if err != nil {
		return result, fmt.Errorf("%w\nnothing was changed", err)
	}
	run := importRun{Options: options, source: source, state: state, result: result}
	if options.IsDryRun {
		err = run.compareKeys(ctx, inventory.RecordCount)
		return run.result, err
	}
	if err = run.createKeys(ctx, inventory.RecordCount); err == nil {
		err = run.compareKeys(ctx, inventory.RecordCount)
	}
	if err != nil {
		err = fmt.Errorf("%w\nthe import is incomplete; the same command resumes it", err)
	}
	return run.result, err
}

type importRun struct {
	Options
	source Source
	state  importState
	result Result
}

// computeTTL returns the milliseconds that remain for record, rounded up, or 0 if it never expires.
func (r *importRun) computeTTL(record *Record) (milliseconds int64, isExpired bool) {
	expiryTime := record.ExpiryTime
	if record.TTL != 0 {
		expiryTime = r.state.StartTime.Add(record.TTL)
	} else if expiryTime.IsZero() {
		return 0, false
	}
	ttl := time.Until(expiryTime)
	return (ttl + time.Millisecond - 1).Milliseconds(), ttl <= 0
}

var (
	wordSet, wordNX, wordPX, wordLimit = []byte("SET"), []byte("NX"), []byte("PX"), []byte("LIMIT")
	wordGet, wordBalance               = []byte("GET"), []byte("BALANCE")
)

func (r *importRun) createKeys(ctx context.Context, totalCount int64) error {
	name := "wrote"
	if r.state.Next != (Position{}) {
		name, totalCount = "resumed, and wrote", 0
	}
	addProgress := r.BeginPhase(name, totalCount)
	var createdCount atomic.Int64
	writer := executor{
		store: r.Store, timeout: r.Timeout,
		appendArguments: func(arguments [][]byte, record *Record) [][]byte {
			ttl, isExpired := r.computeTTL(record)
			if isExpired || record.Unsupported != "" {
				return arguments
			}
			if record.IsHash {
				return record.appendHashCreation(arguments, ttl)
			}
			if arguments = append(arguments, wordSet, []byte(record.Key), []byte(record.Value), wordNX); ttl > 0 {
				arguments = append(arguments, wordPX, strconv.AppendInt(nil, ttl, 10))
			}
			if record.hasOwnLimit() { // LIMIT needs feature version 4.
				arguments = append(arguments, wordLimit, []byte(record.Limit))
			}
			return arguments
		},
		handleReply: func(_ int, reply client.Reply) {
			if reply.Kind == client.KindSimpleString {
				createdCount.Add(1)
			}
		},
	}
	writeBatch := func(ctx context.Context, current *batch) error { return writer.executeAll(ctx, current.records) }
	return r.forEachBatch(ctx, r.state.Next, writeBatch, func(current *batch) error {
		addProgress(len(current.records))
		r.state.Next, r.result.CreatedCount = current.next, createdCount.Load()
		return SaveState(r.result.StatePath, r.state)
	})
}

func (r *importRun) compareKeys(ctx context.Context, totalCount int64) error {
	addProgress := r.BeginPhase("compared", totalCount)
	compareBatch := func(ctx context.Context, current *batch) error {
		current.outcomes = make([]Outcome, len(current.records))
		storesLimits := true
		reader := executor{
			store: r.Store, timeout: r.Timeout,
			appendArguments: func(arguments [][]byte, record *Record) [][]byte {
				if record.Unsupported != "" {
					return arguments
				}
				if record.IsHash {
					return append(arguments, []byte("HGETALL"), []byte(record.Key))
				}
				if record.hasOwnLimit() || record.Limit != "" && storesLimits {
					return append(arguments, wordBalance, []byte(record.Key))
				}
				return append(arguments, wordGet, []byte(record.Key))
			},
			handleReply: func(index int, reply client.Reply) {
				current.outcomes[index] = r.compareValue(&current.records[index], reply)
			},
		}
		err := reader.executeAll(ctx, current.records)
		// During an upgrade, a shard that lacks BALANCE has no limit that differs from its value.
		if storesLimits = !hasErrorPrefix(err, "ERR unknown command", "ERR unsupported feature version"); !storesLimits {
			err = reader.executeAll(ctx, current.records)
		}
		return err
	}
	return r.forEachBatch(ctx, Position{}, compareBatch, func(current *batch) error {
		for index, outcome := range current.outcomes {
			if current.records[index].Unsupported != "" {
				outcome = OutcomeUnsupported
			}
			if r.result.Counts[outcome]++; outcome >= OutcomeDifferent {
				r.OnMismatch(current.records[index], outcome)
			}
		}
		addProgress(len(current.records))
		return nil
	})
}

func (r *importRun) compareValue(record *Record, stored client.Reply) Outcome {
	switch _, isExpired := r.computeTTL(record); {
	case isExpired:
		return OutcomeExpired
	case stored.Kind == client.KindNull, record.IsHash && stored.Kind != 0 && stored.Count == 0:
		return OutcomeMissing
	case !record.matchesReply(stored):
		return OutcomeDifferent
	}
	return OutcomeEqual
}

// matchesReply reports whether the reply to a GET, a BALANCE or an HGETALL shows the value and the limit of r.
func (r *Record) matchesReply(reply client.Reply) bool {
	if r.IsHash {
		return r.matchesFields(reply)
	}
	if reply.Kind != client.KindArray {
		return reply.Kind == client.KindBulk && string(reply.Bytes) == r.Value
	}
	limit, _, _, available := reply.PopElement(), reply.PopElement(), reply.PopElement(), reply.PopElement()
	return strconv.FormatInt(limit.Integer, 10) == r.Limit && strconv.FormatInt(available.Integer, 10) == r.Value
}
