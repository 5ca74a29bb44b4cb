package migrate

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bellhaven-pay/leasekv/client"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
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
	// OutcomeUncertain follows OutcomeMissing for a key that an earlier run may or may not have written.
	OutcomeUncertain
	outcomeCount
)

// Options configures RunImport. Only Incarnation, IsClusterRestored, ExpectedCount, IsDryRun and CreatesUncertain are optional.
type Options struct {
	Store          *client.Client
	ClusterID      string
	Incarnation    raft.HistoryID
	StateDirectory string
	// IsClusterRestored reports whether the cluster has loaded a backup. It is required with Incarnation.
	IsClusterRestored func() (bool, error)
	// ExpectedCount, unless 0, is the number of records that the source must have.
	ExpectedCount int64
	// IsDryRun checks and compares, but writes no key and no state file.
	IsDryRun bool
	// CreatesUncertain submits the records again that an earlier run may or may not have written.
	CreatesUncertain bool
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
	// UncertainCount is the number of missing keys with OutcomeUncertain, which Counts omits.
	UncertainCount int64
	// CreatedCount is a lower bound of the keys that this run created, because a resent write finds its own key.
	CreatedCount int64
	// StatePaths begins with the file that this run writes. The others are those of earlier runs of the same import.
	StatePaths []string
	// IsResumed is true if an earlier run has written some or all records.
	IsResumed bool
	// HasUnidentifiedState is true if StatePaths has files of release 0.4.0 that may also be of other imports.
	HasUnidentifiedState bool
}

// FormatStatePaths names the files whose deletion starts a new import.
func (r *Result) FormatStatePaths() string { return strings.Join(r.StatePaths, " and ") }

// RunImport checks source, creates the keys that no earlier run has submitted, and then reads all of them back.
func RunImport(ctx context.Context, source Source, options Options) (Result, error) {
	inventory, err := source.CheckRecords(ctx, options.BeginPhase("checked", 0))
	if expected := options.ExpectedCount; err == nil && expected != 0 && expected != inventory.RecordCount {
		err = fmt.Errorf("the source has %d keys, but --expect-count is %d", inventory.RecordCount, expected)
	}
	run := importRun{Options: options, source: source, result: Result{StatePaths: []string{options.getStatePath(0, inventory.Identity)}}}
	if err == nil && !options.IsDryRun {
		var lock *os.File
		if lock, err = lockState(run.result.StatePaths[0]); err == nil {
			defer lock.Close()
		}
	}
	if err == nil {
		err = run.loadImportState(ctx, inventory)
	}
	if err == nil && !options.IsDryRun {
		if run.keys != nil {
			err = run.logSourceKeys(inventory.Identity)
		}
		if err == nil {
			err = SaveState(run.result.StatePaths[0], run.state)
		}
		if err != nil {
			err = fmt.Errorf("--state-dir must be a writable directory: %w", err)
		}
	}
	if err != nil {
		return run.result, fmt.Errorf("%w\nnothing was changed", err)
	}
	run.result.IsResumed = run.state.Next != Position{} || len(run.state.UncertainRanges) > 0
	if options.IsDryRun {
		err = run.compareKeys(ctx, inventory.RecordCount)
		return run.result, err
	}
	if err = run.createKeys(ctx, inventory.RecordCount); err == nil {
		err = run.compareKeys(ctx, inventory.RecordCount)
	}
	if err == nil {
		err = run.reportUncertainKeys(ctx)
	}
	if hasErrorPrefix(err, "ERR unknown command", "ERR unsupported feature version") {
		err = fmt.Errorf("%w\nan import needs feature version %d: complete the upgrade of every node and gateway", err, raft.FeatureVersionImports)
	}
	if err != nil {
		err = fmt.Errorf("%w\nthe import is incomplete; the same command resumes it", err)
	}
	return run.result, err
}

type importRun struct {
	Options
	source     Source
	stateMutex sync.Mutex
	state      *importState
	result     Result
	// keys is Inventory.Keys.
	keys *KeySet
	// unsavedEntries have yet to be appended to the key log.
	unsavedEntries []keyEntry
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

var wordGet, wordBalance, wordPTTL = []byte("GET"), []byte("BALANCE"), []byte("PTTL")

func (r *importRun) createKeys(ctx context.Context, totalCount int64) error {
	name := "wrote"
	if r.result.IsResumed {
		name, totalCount = "resumed, and wrote", 0
	}
	addProgress := r.BeginPhase(name, totalCount)
	var createdCount atomic.Int64
	commands := newKeyWriter(r.Timeout)
	writer := executor{
		store: r.Store, timeout: r.Timeout,
		appendArguments: func(arguments [][]byte, record *Record) [][]byte {
			ttl, isExpired := r.computeTTL(record)
			if isExpired {
				ttl = 1 // It has expired since it got its sequence number.
			}
			return commands.appendCommand(arguments, record, ttl)
		},
		handleReply: func(_ int, reply client.Reply) {
			if reply.Kind == client.KindSimpleString {
				createdCount.Add(1)
			}
		},
	}
	// writeRange passes each batch to noteSubmitted before its writes, and to noteAcknowledged after them. Both edit r.state.
	// An acknowledgement is saved with the next submission, so that a batch costs one sync.
	writeRange := func(selected recordRange, noteSubmitted, noteAcknowledged func(*batch)) error {
		err := r.forEachBatch(ctx, selected, batchSteps{
			prepare: func(current *batch) error {
				current.records = r.selectUnsubmittedRecords(current.records)
				current.writes = make([]Record, 0, len(current.records))
				for _, record := range current.records {
					if _, isExpired := r.computeTTL(&record); !isExpired && record.Unsupported == "" {
						commands.assignSequence(&record)
						current.writes = append(current.writes, record)
					}
				}
				r.noteWrites(current.records, markerSubmitted, func(*importState) { noteSubmitted(current) })
				return r.saveProgress()
			},
			process: func(ctx context.Context, current *batch) error { return writer.executeAll(ctx, current.writes) },
			finish: func(current *batch) error {
				addProgress(len(current.records))
				r.result.CreatedCount = createdCount.Load()
				r.noteWrites(current.records, markerAcknowledged, func(*importState) { noteAcknowledged(current) })
				return nil
			},
		})
		return cmp.Or(err, r.saveProgress())
	}
	for r.CreatesUncertain && len(r.state.UncertainRanges) > 0 {
		if err := writeRange(r.state.UncertainRanges[0], func(*batch) {}, func(*batch) {}); err != nil {
			return err
		}
		if err := r.updateState(func(state *importState) { state.UncertainRanges = state.UncertainRanges[1:] }); err != nil {
			return err
		}
	}
	var submittedCount, acknowledgedCount int64
	return writeRange(recordRange{Start: r.state.Next, RecordCount: allRecords.RecordCount}, func(current *batch) {
		submittedCount = current.countAtEnd
		r.state.Submitted, r.state.PendingCount = new(current.end), submittedCount-acknowledgedCount
	}, func(current *batch) {
		acknowledgedCount = current.countAtNext
		r.state.Next, r.state.PendingCount = current.next, submittedCount-acknowledgedCount
	})
}

func (r *importRun) compareKeys(ctx context.Context, totalCount int64) error {
	addProgress := r.BeginPhase("compared", totalCount)
	err := r.forEachBatch(ctx, allRecords, batchSteps{process: r.compareBatch, finish: func(current *batch) error {
		for index, outcome := range current.outcomes {
			if r.keys != nil {
				r.keys.addFlags(computeKeyDigest(current.records[index].Key), flagCompared)
			}
			if current.records[index].Unsupported != "" {
				outcome = OutcomeUnsupported
			}
			if r.result.Counts[outcome]++; outcome >= OutcomeDifferent {
				r.OnMismatch(current.records[index], outcome)
			}
		}
		addProgress(len(current.records))
		return nil
	}})
	if err != nil || r.keys == nil {
		return err
	}
	if lostCount := r.keys.countUncomparedKeys(time.Now()); lostCount > 0 {
		return fmt.Errorf("the source has lost %d unexpired keys during the import; stop its writers and its eviction", lostCount)
	}
	return nil
}

// reportUncertainKeys follows a complete comparison. It keeps only the uncertain ranges that have a missing key.
func (r *importRun) reportUncertainKeys(ctx context.Context) error {
	var remainingRanges []recordRange
	for _, uncertain := range r.state.UncertainRanges {
		if r.result.Counts[OutcomeMissing] == 0 {
			break
		}
		previousCount := r.result.UncertainCount
		err := r.forEachBatch(ctx, uncertain, batchSteps{process: r.compareBatch, finish: func(current *batch) error {
			for index, outcome := range current.outcomes {
				if outcome == OutcomeMissing && (r.keys == nil || r.keys.getFlags(computeKeyDigest(current.records[index].Key))&flagAcknowledged == 0) {
					r.result.UncertainCount++
					r.OnMismatch(current.records[index], OutcomeUncertain)
				}
			}
			return nil
		}})
		if err != nil {
			return err
		}
		if r.result.UncertainCount > previousCount {
			remainingRanges = append(remainingRanges, uncertain)
		}
	}
	err := r.updateState(func(state *importState) { state.UncertainRanges, state.PersistentCount = remainingRanges, 0 })
	if err != nil || len(remainingRanges) > 0 {
		return err
	}
	return r.removeKeyLogs()
}

func (r *importRun) compareBatch(ctx context.Context, current *batch) error {
	current.outcomes = make([]Outcome, len(current.records))
	reader := executor{
		store: r.Store, timeout: r.Timeout,
		appendArguments: func(arguments [][]byte, record *Record) [][]byte {
			if record.Unsupported != "" {
				return arguments
			}
			if record.IsHash {
				return append(arguments, []byte("HGETALL"), []byte(record.Key))
			}
			if record.Limit != "" {
				return append(arguments, wordBalance, []byte(record.Key))
			}
			return append(arguments, wordGet, []byte(record.Key))
		},
		handleReply: func(index int, reply client.Reply) {
			current.outcomes[index] = r.compareValue(&current.records[index], reply)
		},
	}
	if err := reader.executeAll(ctx, current.records); err != nil {
		return err
	}
	reader.appendArguments = func(arguments [][]byte, record *Record) [][]byte {
		if record.Unsupported != "" {
			return arguments
		}
		return append(arguments, wordPTTL, []byte(record.Key))
	}
	reader.handleReply = func(index int, reply client.Reply) {
		if current.outcomes[index] == OutcomeEqual {
			current.outcomes[index] = r.compareExpiry(&current.records[index], reply.Integer)
		}
	}
	return reader.executeAll(ctx, current.records)
}

// earlyExpiryTolerance covers a leader with fast clocks, and the latency of reading a TTL from a server.
const earlyExpiryTolerance = time.Minute

// compareExpiry takes the reply to PTTL. A later expiry is equal, because the log's clock stops while a shard has no leader.
// So is an earlier one for Record.TTL, which an import with another start time may have written.
func (r *importRun) compareExpiry(record *Record, storedMilliseconds int64) Outcome {
	const persistentKeyTTL, missingKeyTTL = -1, -2
	switch expectedMilliseconds, isExpired := r.computeTTL(record); {
	case isExpired:
		return OutcomeExpired
	case storedMilliseconds == missingKeyTTL:
		return OutcomeMissing
	case (storedMilliseconds == persistentKeyTTL) != (expectedMilliseconds == 0),
		record.TTL == 0 && storedMilliseconds < expectedMilliseconds-earlyExpiryTolerance.Milliseconds():
		return OutcomeDifferent
	}
	return OutcomeEqual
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
