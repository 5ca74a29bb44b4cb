// Package clients reads and debits card limits through gateways, with go-redis or rueidis.
// The directories node and python do the same for other libraries; see README.md.
package clients

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"time"
)

const (
	minAttemptTimeout = 500 * time.Millisecond
	// maxCallDuration and connectionLifetime keep every attempt of a debit within the retention of its request ID.
	maxCallDuration    = 30 * time.Second
	connectionLifetime = 25 * time.Second
)

var (
	// ErrUnknownOutcome means that a debit may have been applied. Repeating its request ID returns the outcome.
	ErrUnknownOutcome = errors.New("outcome unknown")
	retryablePattern  = regexp.MustCompile(`^(TRYAGAIN|UNCERTAIN|(ERR )?max number of clients) `)
	// Any other error, such as OOM, describes only the last attempt of a debit.
	settledPattern = regexp.MustCompile(`^(NOKEY|BADVALUE|IDCONFLICT) `)
)

// Decision is the reply to a debit.
type Decision struct {
	IsApproved bool
	Remaining  int64
}

// Store is safe for concurrent use.
type Store struct{ *pool }

// Get returns the value of key, or the library's Nil error.
func (s Store) Get(ctx context.Context, key string) (string, error) {
	reply, err := s.retryCommand(ctx, "GET", key)
	value, _ := reply.(string)
	return value, err
}

// Debit subtracts amount from key at most once for each requestID.
func (s Store) Debit(ctx context.Context, key string, amount int64, requestID string) (Decision, error) {
	reply, err := s.retryCommand(ctx, "DEBIT", key, fmt.Sprint(amount), requestID)
	if fields, _ := reply.([]any); len(fields) == 2 {
		return Decision{IsApproved: fields[0] == int64(1), Remaining: fields[1].(int64)}, nil
	}
	if !settledPattern.MatchString(fmt.Sprint(err)) {
		err = errors.Join(ErrUnknownOutcome, err)
	}
	return Decision{}, err
}

// retryCommand repeats an idempotent command. An attempt may take as long as all before it, so a slow reply is used too.
func (s Store) retryCommand(ctx context.Context, command ...string) (any, error) {
	ctx, cancel := context.WithTimeout(ctx, maxCallDuration)
	defer cancel()
	for startTime := time.Now(); ; time.Sleep(min(time.Since(startTime), 50*time.Millisecond)) {
		reply, err := s.attemptCommand(ctx, max(time.Since(startTime), minAttemptTimeout), command)
		if s.isAnswer(err) || ctx.Err() != nil || s.isClosed.Load() {
			return reply, err
		}
	}
}
