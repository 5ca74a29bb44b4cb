// Package clients reads and debits card limits through failovers with go-redis and rueidis.
// The directories node and python do the same for other libraries; see docs/clients.md.
package clients

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	slotMapInterval = time.Second
	slotMapTimeout  = 10 * time.Second
	// maxDebitDuration and writeDeadline add up to less than the least request_id_retention, one minute, so no attempt executes
	// after the ID of an earlier one has expired. A node without CLIENT DEADLINE relies on attemptTimeout and closeDelay instead.
	maxDebitDuration = 30 * time.Second
	// A node refuses the debits of a connection that is older than writeDeadline, so it is replaced after writerLifetime.
	writeDeadline  = 25 * time.Second
	writerLifetime = 20 * time.Second
	closeDelay     = 20 * time.Second
)

// Decision is the reply to a debit.
type Decision struct {
	IsApproved bool
	Remaining  int64
}

// ErrUnknownOutcome means that a debit may have been applied. Repeating its request ID returns the outcome.
var ErrUnknownOutcome = errors.New("outcome unknown")

var (
	errClosed    = errors.New("the store is closed")
	errCallEnded = fmt.Errorf("%w before the command was sent", context.DeadlineExceeded)
)

type store struct {
	seeds   []string
	library library
	ctx     context.Context // ends on Close
	cancel  context.CancelFunc
	// readers and writers are separate, so that a read never waits for the commit of a write.
	readers, writers *connectionSet
	slotMap          atomic.Pointer[slotMap]
	debitQueues      sync.Map // from the firstSlot of a shard to a *debitQueue
	// slotMapLoaded is closed once slotMap has shards.
	slotMapLoaded chan struct{}
}

func newStore(seeds []string, library library) *store {
	s := &store{seeds: slices.Clone(seeds), library: library, slotMapLoaded: make(chan struct{})}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	resolver := &hostResolver{hosts: map[string]*hostEntry{}}
	s.readers = &connectionSet{ctx: s.ctx, library: library, isReader: true, resolver: resolver, slotMap: &s.slotMap, connections: map[string]*connection{}}
	s.writers = &connectionSet{ctx: s.ctx, library: library, resolver: resolver, slotMap: &s.slotMap, connections: map[string]*connection{}}
	s.slotMap.Store(&slotMap{})
	return s
}

// Get returns the value of key.
func (s *store) Get(ctx context.Context, key string) (string, error) {
	reply, err := s.executeCommand(ctx, s.readers, "GET", key)
	value, _ := reply.(string)
	return value, err
}

// Debit subtracts amount from key at most once for each requestID. See ErrUnknownOutcome.
func (s *store) Debit(ctx context.Context, key string, amount int64, requestID string) (Decision, error) {
	ctx, cancel := context.WithTimeout(ctx, maxDebitDuration)
	defer cancel()
	if err := s.waitForSlotMap(ctx); err != nil {
		return parseDecision(nil, err)
	}
	queue := s.getDebitQueue(key)
	if err := queue.beginDebit(ctx); err != nil {
		return parseDecision(nil, fmt.Errorf("wait for the earlier debits of the shard: %w", err))
	}
	reply, err := s.executeCommand(ctx, s.writers, "DEBIT", key, strconv.FormatInt(amount, 10), requestID)
	queue.endDebit(err == nil || ctx.Err() == nil && s.library.isErrorReply(err))
	return parseDecision(reply, err)
}

func (s *store) waitForSlotMap(ctx context.Context) error {
	if len(s.slotMap.Load().shards) > 0 {
		return nil
	}
	select {
	case <-s.slotMapLoaded:
		return nil
	case <-s.ctx.Done():
		return errClosed
	case <-ctx.Done():
		return fmt.Errorf("wait for the first slot map: %w", ctx.Err())
	}
}

func (s *store) getDebitQueue(key string) *debitQueue {
	queue, _ := s.debitQueues.LoadOrStore(s.slotMap.Load().findShard(key).firstSlot, &debitQueue{})
	return queue.(*debitQueue)
}

// Close closes all connections.
func (s *store) Close() error {
	s.cancel()
	return nil
}

// parseDecision trusts only NOKEY, BADVALUE and IDCONFLICT to mean "not applied". Any other error, such as
// OOM, describes the last attempt alone, and an earlier one may have succeeded.
func parseDecision(reply any, err error) (Decision, error) {
	if err != nil {
		if code, _, _ := strings.Cut(err.Error(), " "); code != "NOKEY" && code != "BADVALUE" && code != "IDCONFLICT" {
			err = fmt.Errorf("%w: %w", ErrUnknownOutcome, err)
		}
		return Decision{}, err
	}
	if fields, _ := reply.([]any); len(fields) == 2 {
		if remaining, isInteger := fields[1].(int64); isInteger {
			return Decision{IsApproved: fields[0] == int64(1), Remaining: remaining}, nil
		}
	}
	return Decision{}, fmt.Errorf("%w: DEBIT returned %v, expected two integers", ErrUnknownOutcome, reply)
}

func (s *store) executeCommand(ctx context.Context, connections *connectionSet, command ...string) (any, error) {
	listNodes := func() []string { return s.slotMap.Load().findShard(command[1]).addresses }
	return retryCall(ctx, listNodes, s.isFinalError, func(ctx context.Context, address string) (any, error) {
		return connections.executeCommand(ctx, address, command...)
	})
}

func (s *store) isFinalError(err error) bool {
	return s.ctx.Err() != nil || errors.Is(err, errCallEnded) || s.library.isErrorReply(err) && !isRetryableReply(err.Error())
}

// refreshSlotMap asks the nodes of the last map before the seeds, whose machines may have been replaced.
func (s *store) refreshSlotMap() error {
	ctx, cancel := context.WithTimeout(s.ctx, slotMapTimeout)
	defer cancel()
	previous, comparison := s.slotMap.Load(), newSeedComparison(s.seeds)
	addresses := previous.listAddresses()
	rand.Shuffle(len(addresses), func(left, right int) { addresses[left], addresses[right] = addresses[right], addresses[left] })
	addresses = append(addresses, s.seeds...)
	current, err := retryCall(ctx, func() []string { return addresses }, func(error) bool { return false },
		func(ctx context.Context, address string) (*slotMap, error) {
			fetched, err := fetchSlotMap(ctx, s.readers, address, comparison)
			if err == nil && len(previous.shards) == 0 {
				err = comparison.checkSlotMap(ctx, s.readers, address, fetched)
			} else if err == nil && !fetched.canReplace(previous) {
				err = fmt.Errorf("%s has the identity %q, expected %q", address, fetched.identity, previous.identity)
			}
			return fetched, err
		})
	if err != nil {
		return fmt.Errorf("fetch the slot map: %w", err)
	}
	if replaced := s.slotMap.Swap(current); len(replaced.shards) == 0 {
		close(s.slotMapLoaded)
	}
	return nil
}

func (s *store) refreshPeriodically() {
	for s.ctx.Err() == nil {
		if err := s.refreshSlotMap(); err != nil && s.ctx.Err() == nil {
			log.Print("leasekv: ", err)
		}
		select {
		case <-s.ctx.Done():
		case <-time.After(slotMapInterval):
		}
	}
}
