package migrate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bellhaven-pay/leasekv/client"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
)

// A batch ends once it has reached either limit. That bounds the memory, and the records that a kill leaves uncertain.
const (
	batchRecordCount = 16 << 10
	batchSize        = 2 << 20
	// Batches are submitted on goroutines of their own. Each waits for its slowest shard, so a larger cluster gets more.
	minConcurrentBatchCount, maxConcurrentBatchCount = 6, 32
)

// drainTimeout limits the wait for the submitted batches after an interruption.
const drainTimeout = 5 * time.Second

type batch struct {
	records []Record
	// writes holds the records that get a command.
	writes []Record
	// next and end are those of the last call of the Visitor.
	next, end Position
	// countAtNext and countAtEnd are the numbers of records from the start of the range to next, and to the end of records.
	countAtNext, countAtEnd int64
	// outcomes is parallel to records after a comparison.
	outcomes  []Outcome
	processed chan struct{}
}

// batchSteps are the functions for each batch. process runs for several at once, and the others in order.
type batchSteps struct {
	// prepare may be nil.
	prepare func(*batch) error
	process func(context.Context, *batch) error
	finish  func(*batch) error
}

var errRangeEnd = errors.New("the range of records has ended")

// forEachBatch runs steps for the records of r.source in selected. If ctx ends or the source fails, it still finishes the prepared batches.
func (r *importRun) forEachBatch(ctx context.Context, selected recordRange, steps batchSteps) error {
	drainContext, cancelDrain := context.WithCancelCause(context.WithoutCancel(ctx))
	defer cancelDrain(nil)
	defer context.AfterFunc(ctx, func() { time.AfterFunc(drainTimeout, func() { cancelDrain(context.Cause(ctx)) }) })()
	group, groupContext := errgroup.WithContext(drainContext)
	readContext, cancelRead := context.WithCancel(ctx)
	defer cancelRead()
	defer context.AfterFunc(groupContext, cancelRead)()
	// The goroutine of finish holds one more.
	batches := make(chan *batch, min(max(r.Store.CountShards()/2, minConcurrentBatchCount), maxConcurrentBatchCount)-1)
	group.Go(func() error {
		for current := range batches {
			select {
			case <-current.processed:
			case <-groupContext.Done():
				return context.Cause(groupContext)
			}
			if err := steps.finish(current); err != nil {
				return err
			}
		}
		return nil
	})
	readErr := r.readBatches(readContext, selected, func(full *batch) error {
		select {
		case batches <- full:
		case <-readContext.Done():
			return context.Cause(readContext)
		}
		var prepareErr error
		if steps.prepare != nil {
			prepareErr = steps.prepare(full)
		}
		group.Go(func() error {
			if prepareErr != nil {
				return prepareErr
			}
			err := steps.process(groupContext, full)
			if err == nil {
				close(full.processed)
			}
			return err
		})
		return prepareErr
	})
	close(batches)
	return cmp.Or(group.Wait(), readErr)
}

// readBatches passes the records of selected to sendBatch. The last batch can be empty.
func (r *importRun) readBatches(ctx context.Context, selected recordRange, sendBatch func(*batch) error) error {
	current, size := batch{next: selected.Start, end: selected.Start}, 0
	flushBatch := func() error {
		full := current
		full.processed = make(chan struct{})
		current.records, size = make([]Record, 0, len(current.records)), 0
		return sendBatch(&full)
	}
	if selected.Start == endPosition {
		return nil
	}
	err := r.source.ReadRecords(ctx, selected.Start, func(records []Record, next, end Position) error {
		current.records, current.next, current.end = append(current.records, records...), next, end
		if current.countAtEnd += int64(len(records)); next == end {
			current.countAtNext = current.countAtEnd
		}
		for _, record := range records {
			size += len(record.Key) + len(record.Value)
		}
		switch {
		case current.countAtNext >= selected.RecordCount:
			return errRangeEnd
		case len(current.records) < batchRecordCount && size < batchSize:
			return nil
		}
		return flushBatch()
	})
	if err != nil && !errors.Is(err, errRangeEnd) {
		return err
	}
	return flushBatch()
}

// executor runs one idempotent command for each record of a batch.
type executor struct {
	store   *client.Client
	timeout time.Duration
	// appendArguments appends the command for record, or nothing to skip it.
	appendArguments func(arguments [][]byte, record *Record) [][]byte
	// handleReply runs concurrently for different indexes. The reply is zero if the key has another type, or is no integer for BALANCE.
	handleReply func(index int, reply client.Reply)
}

// executeAll repeats the commands that fail during an outage, until timeout.
func (e executor) executeAll(ctx context.Context, records []Record) error {
	ctx, cancel := context.WithTimeoutCause(ctx, e.timeout, fmt.Errorf("the cluster did not complete a batch within %v", e.timeout))
	defer cancel()
	failures := make([]error, len(records))
	isRetry := false
	return adminclient.RetryUntilSuccess(ctx, func() error {
		var pending sync.WaitGroup
		var arguments [][]byte
		for index := range records {
			if isRetry && failures[index] == nil {
				continue
			}
			if arguments, failures[index] = e.appendArguments(arguments[:0], &records[index]), nil; len(arguments) == 0 {
				continue
			}
			pending.Add(1)
			finishCommand := client.HandlerFunc(func(reply client.Reply, err error) {
				if isOtherType(err) {
					err = nil
				}
				if failures[index] = err; err == nil {
					e.handleReply(index, reply)
				}
				pending.Done()
			})
			if err := e.store.Submit(finishCommand, arguments...); err != nil {
				finishCommand(client.Reply{}, err)
			}
		}
		isRetry = true
		done := make(chan struct{})
		go func() {
			pending.Wait()
			close(done)
		}()
		select {
		case <-done:
			return selectFailure(failures)
		case <-ctx.Done():
			return adminclient.MarkPermanent(context.Cause(ctx))
		}
	})
}

// isOtherType reports whether err describes the stored value.
func isOtherType(err error) bool {
	return hasErrorPrefix(err, "ERR value is not an integer", "WRONGTYPE", "ERR the spent amount does not fit")
}

func hasErrorPrefix(err error, prefixes ...string) bool {
	refusal, isReply := errors.AsType[*client.ServerError](err)
	return isReply && slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(refusal.Message, prefix) })
}

// selectFailure prefers an error that a retry does not change, such as OOM or NOPERM.
func selectFailure(failures []error) (retryable error) {
	for _, err := range failures {
		if errors.Is(err, client.ErrUnknownOutcome) || errors.Is(err, client.ErrRetryTimeout) || errors.Is(err, client.ErrOverloaded) {
			retryable = err
		} else if err != nil {
			return adminclient.MarkPermanent(err)
		}
	}
	return retryable
}
