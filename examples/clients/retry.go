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
	// attemptTimeout exceeds the cluster's request_timeout, so it expires only if a node is silent.
	attemptTimeout = 2 * time.Second
	// slotMapInterval is the period of slot map refreshes, which find the successor of a silent leader.
	slotMapInterval = time.Second
	retryDelay      = 100 * time.Millisecond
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

// retryCall repeats attempt, which must be idempotent, until it succeeds, isFinal accepts its error,
// or ctx ends.
func retryCall[T any](ctx context.Context, isFinal func(error) bool, attempt func(context.Context) (T, error)) (T, error) {
	for {
		attemptContext, cancel := context.WithTimeout(ctx, attemptTimeout)
		result, err := attempt(attemptContext)
		cancel()
		if err == nil || isFinal(err) {
			return result, err
		}
		select {
		case <-ctx.Done():
			return result, fmt.Errorf("%w; last attempt: %w", ctx.Err(), err)
		case <-time.After(retryDelay):
		}
	}
}
