// Package clients configures go-redis and rueidis to read and debit card limits through failovers.
// The directories node and python do the same for other libraries; see docs/clients.md.
package clients

import (
	"context"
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

func parseDecision(reply []int64) (Decision, error) {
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
// or ctx ends. In the last case the outcome of a debit is unknown.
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
			return result, fmt.Errorf("outcome unknown: %w; last attempt: %w", ctx.Err(), err)
		case <-time.After(retryDelay):
		}
	}
}
