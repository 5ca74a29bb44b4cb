package chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bellhaven-pay/leasekv/client"
	"github.com/bellhaven-pay/leasekv/internal/check/history"
	"github.com/bellhaven-pay/leasekv/internal/check/ledger"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

const (
	// A group of keys gets this many writes, unless maxUnknownCount or the retention of its request IDs ends it.
	maxPaymentCount       = 200
	maxConcurrentPayments = 3
	// shortHold is the shortest that HOLD accepts.
	shortHold = time.Second
	// expiryTimeout, with two election timeouts, bounds the wait for the last short holds.
	expiryTimeout = 10 * time.Second
)

// paymentGroup is one account with its cards.
type paymentGroup struct {
	keyPrefix string
	fullRead  ledger.Command
}

// paymentWorkload sends the commands of a ledger.Generator to one shard.
type paymentWorkload struct {
	*shardWorkload
	// Only runWriter modifies these.
	groups       []paymentGroup
	shortHolds   []ledger.Request
	unknownCount atomic.Int64

	drawMutex sync.Mutex // guards groups and the following fields
	random    *rand.Rand
	generator *ledger.Generator
	// groupEndTime keeps every command within the retention of the ID to which it refers.
	groupEndTime time.Duration
}

func newPaymentWorkload(shard *shardWorkload) *paymentWorkload {
	return &paymentWorkload{shardWorkload: shard, random: rand.New(rand.NewPCG(shard.session.options.Seed, ^uint64(shard.shard)))}
}

// waitForTurn reports whether to continue. All shards together send at most about 3,000 commands a second.
func (w *paymentWorkload) waitForTurn(ctx context.Context) bool {
	w.drawMutex.Lock()
	delay := time.Duration(w.random.Int64N(int64(max(60, 2*len(w.shards))) * int64(time.Millisecond)))
	w.drawMutex.Unlock()
	return clock.SleepUntilDone(ctx, delay)
}

// acceptsPayments reports whether the shard has the feature version that the model describes.
func (w *paymentWorkload) acceptsPayments(ctx context.Context) bool {
	if w.session.options.omitsPayments || w.areWritesPaused.Load() {
		return false
	}
	_, err := w.client.SetLimit(ctx, w.keyPrefix+"payments", 0, "probe")
	return err == nil
}

func (w *paymentWorkload) runWriter(ctx context.Context) {
	for !w.acceptsPayments(ctx) && w.waitForTurn(ctx) {
	}
	for w.waitForTurn(ctx) {
		var writes sync.WaitGroup
		for _, operation := range w.drawWrites() {
			writes.Go(func() {
				if w.executePayment(ctx, operation) == history.Unknown {
					w.unknownCount.Add(1)
				}
			})
		}
		writes.Wait()
	}
}

// runReader continues while writes wait for a leader.
func (w *paymentWorkload) runReader(ctx context.Context) {
	for w.waitForTurn(ctx) {
		if operation, isDrawn := w.drawRead(); isDrawn {
			w.executePayment(ctx, operation)
		}
	}
}

func (w *paymentWorkload) drawRead() (operation history.Operation, isDrawn bool) {
	w.drawMutex.Lock()
	defer w.drawMutex.Unlock()
	if w.session.readClock() >= w.groupEndTime {
		return operation, false
	}
	return w.groups[len(w.groups)-1].newOperation(w.generator.DrawRead()), true
}

func (w *paymentWorkload) drawWrites() (operations []history.Operation) {
	w.drawMutex.Lock()
	defer w.drawMutex.Unlock()
	if w.areWritesPaused.Load() {
		return nil
	}
	if now := w.session.readClock(); now >= w.groupEndTime || w.generator.CountWrites() >= cmp.Or(w.session.options.paymentGroupSize, maxPaymentCount) || w.unknownCount.Load() >= maxUnknownCount {
		keyPrefix := fmt.Sprintf("%sp%d:", w.keyPrefix, len(w.groups))
		w.generator = ledger.NewGenerator(w.random.Uint64(), keyPrefix, func() time.Duration { return shortHold })
		w.groups, w.groupEndTime = append(w.groups, paymentGroup{keyPrefix, w.generator.NewFullRead()}), now+w.session.cluster.RequestIDRetention/4
		w.unknownCount.Store(0)
	}
	for range 1 + w.random.IntN(maxConcurrentPayments) {
		command := w.generator.DrawWrite()
		if command.OpensShortHold() {
			w.shortHolds = append(w.shortHolds, command.GetRequest())
		}
		operations = append(operations, w.groups[len(w.groups)-1].newOperation(command))
	}
	return operations
}

func (g paymentGroup) newOperation(command ledger.Command) history.Operation {
	return history.Operation{Key: g.keyPrefix, Command: history.Pay, Payment: &command}
}

// executePayment records every final error as a reply, which the model must explain.
func (w *paymentWorkload) executePayment(ctx context.Context, operation history.Operation) history.Outcome {
	operation.Start = w.session.readClock()
	reply, err := w.sendOperation(ctx, &operation)
	operation.End, operation.Outcome = w.session.readClock(), history.Answered
	serverError, isServerError := errors.AsType[*client.ServerError](err)
	switch {
	case err == nil:
		operation.Reply = operation.Payment.ConvertReply(reply)
	case errors.Is(err, client.ErrUnknownOutcome):
		operation.Outcome = history.Unknown
	case isServerError && routing.ClassifyError([]byte(serverError.Message)) == routing.Final:
		operation.Reply = ledger.ConvertError(serverError.Message)
	default:
		operation.Outcome = history.Refused
	}
	w.recorder.Record(w.shard, operation)
	return operation.Outcome
}

// readFinalBalances first waits for the short holds to end. The checker reports one that has not.
func (w *paymentWorkload) readFinalBalances(ctx context.Context) {
	var heldDuration time.Duration
	for _, hold := range w.shortHolds {
		for ctx.Err() == nil && heldDuration < expiryTimeout+w.session.scaleTimeout(2) {
			outcome, err := w.client.GetOutcome(ctx, hold.Key, hold.ID)
			if err == nil && outcome.Status != client.StatusHeld {
				break
			}
			const pollInterval = shortHold / 20
			if clock.SleepUntilDone(ctx, pollInterval); err == nil {
				heldDuration += pollInterval
			}
		}
	}
	for _, group := range w.groups {
		operation := group.newOperation(group.fullRead)
		operation.IsFinal = true
		for w.executePayment(ctx, operation) != history.Answered && w.waitForTurn(ctx) {
		}
	}
}
