// Package clients configures go-redis and rueidis to read and debit card limits through failovers.
// The directories node and python do the same for other libraries; see docs/clients.md.
package clients

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"
)

const (
	// attemptTimeout exceeds the cluster's request_timeout, so it expires only if a node is silent or slow.
	attemptTimeout = 2 * time.Second
	// slotMapInterval is the period of slot map refreshes, which find the successor of a silent leader.
	slotMapInterval = time.Second
	// readHedgeDelay is how long a read waits for a reply before it also asks a replica. Replicas confirm
	// each read with a majority, so they are never stale, and they answer while a shard has no leader.
	readHedgeDelay = 200 * time.Millisecond
	// The delay after a failed attempt grows by retryDelayStep for each attempt, up to maxRetryDelay.
	retryDelayStep = 10 * time.Millisecond
	maxRetryDelay  = 100 * time.Millisecond
)

// Decision is the reply to a debit.
type Decision struct {
	IsApproved bool
	Remaining  int64
}

// ErrUnknownOutcome means that a debit may have been applied. Repeating its request ID returns the outcome.
var ErrUnknownOutcome = errors.New("outcome unknown")

// parseDecision trusts only NOKEY and IDCONFLICT to mean "not applied". Any other error, such as
// OOM, describes the last attempt alone, and an earlier one may have succeeded.
func parseDecision(reply []int64, err error) (Decision, error) {
	if err != nil {
		if code, _, _ := strings.Cut(err.Error(), " "); code != "NOKEY" && code != "IDCONFLICT" {
			err = fmt.Errorf("%w: %w", ErrUnknownOutcome, err)
		}
		return Decision{}, err
	}
	if len(reply) != 2 {
		return Decision{}, fmt.Errorf("DEBIT returned %d integers, expected 2", len(reply))
	}
	return Decision{IsApproved: reply[0] == 1, Remaining: reply[1]}, nil
}

func isRetryableReply(message string) bool {
	code, _, _ := strings.Cut(message, " ")
	return code == "MOVED" || code == "TRYAGAIN" || code == "CLUSTERDOWN" || code == "UNCERTAIN"
}

// selectReplicaIndex advances once in each readHedgeDelay. So the attempts of one read ask different
// replicas, which the libraries' own rotations, shared by all reads, do not ensure.
func selectReplicaIndex(replicaCount int) int {
	return int(time.Now().UnixNano() / int64(readHedgeDelay) % int64(max(replicaCount, 1)))
}

type attemptResult[T any] struct {
	index int
	value T
	err   error
}

// retryCall repeats attempt, which must be idempotent, until it succeeds, isFinal accepts its error, or ctx
// ends. An attempt that takes longer than hedgeDelay continues beside the next one, so a slow reply is used too.
func retryCall[T any](ctx context.Context, hedgeDelay time.Duration, isFinal func(error) bool,
	attempt func(ctx context.Context, attemptIndex int) (T, error),
) (T, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan attemptResult[T])
	runAttempt := func(index int) {
		attemptContext, cancel := context.WithTimeout(ctx, attemptTimeout)
		defer cancel()
		value, err := attempt(attemptContext, index)
		select {
		case results <- attemptResult[T]{index, value, err}:
		case <-ctx.Done():
		}
	}
	newestIndex, last := 0, attemptResult[T]{err: errors.New("no reply")}
	go runAttempt(newestIndex)
	for timer := time.NewTimer(hedgeDelay); ; {
		select {
		case <-timer.C:
			newestIndex++
			go runAttempt(newestIndex)
			timer.Reset(hedgeDelay)
		case last = <-results:
			if last.err == nil || isFinal(last.err) {
				return last.value, last.err
			}
			if last.index == newestIndex {
				timer.Reset(min(time.Duration(newestIndex+1)*retryDelayStep, maxRetryDelay))
			}
		case <-ctx.Done():
			return last.value, fmt.Errorf("%w; last attempt: %w", ctx.Err(), last.err)
		}
	}
}
