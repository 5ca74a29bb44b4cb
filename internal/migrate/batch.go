package migrate

import (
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

// A batch ends once it has reached either limit. That bounds the memory, and the records that a resumption repeats.
const (
	batchRecordCount = 16 << 10
	batchSize        = 2 << 20
	// Batches are submitted on goroutines of their own. Each waits for its slowest shard, so a larger cluster gets more.
	minConcurrentBatchCount, maxConcurrentBatchCount = 6, 32
)

type batch struct {
	records []Record
	next    Position
	// outcomes is parallel to records after a comparison.
	outcomes  []Outcome
	processed chan struct{}
}

// forEachBatch runs process for several batches of r.source at once, and then finish for each of them in order.
func (r *importRun) forEachBatch(ctx context.Context, start Position, process func(context.Context, *batch) error, finish func(*batch) error) error {
	group, ctx := errgroup.WithContext(ctx)
	// The goroutine of finish holds one more.
	batches := make(chan *batch, min(max(r.Store.CountShards()/2, minConcurrentBatchCount), maxConcurrentBatchCount)-1)
	group.Go(func() error {
		defer close(batches)
		current, size := batch{next: start}, 0
		sendBatch := func() error {
			full := &batch{records: current.records, next: current.next, processed: make(chan struct{})}
			select {
			case batches <- full:
				group.Go(func() (err error) {
					if err = process(ctx, full); err == nil {
						close(full.processed)
					}
					return err
				})
				current.records, size = make([]Record, 0, len(current.records)), 0
				return nil
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		}
		err := r.source.ReadRecords(ctx, start, func(records []Record, next Position) error {
			current.records, current.next = append(current.records, records...), next
			for _, record := range records {
				size += len(record.Key) + len(record.Value)
			}
			if len(current.records) < batchRecordCount && size < batchSize {
				return nil
			}
			return sendBatch()
		})
		if err != nil {
			return err
		}
		return sendBatch()
	})
	group.Go(func() error {
		for current := range batches {
			select {
			case <-current.processed:
			case <-ctx.Done():
				return context.Cause(ctx)
			}
			if err := finish(current); err != nil {
				return err
			}
		}
		return nil
	})
	return group.Wait()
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
