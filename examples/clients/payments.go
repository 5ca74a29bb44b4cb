package clients

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"time"
)

// command is a request that is safe to resend. Its key is at keyIndex.
type command struct {
	arguments []string
	keyIndex  int
	isRead    bool
}

func (c command) getHedgeDelay() time.Duration {
	if c.isRead {
		return readHedgeDelay
	}
	return attemptTimeout
}

// Payments offers the commands of docs/spending-limits.md. Each write takes effect at most once for each
// request ID. See ErrUnknownOutcome.
type Payments struct {
	// sendCommand retries through failovers.
	sendCommand func(context.Context, command) (any, error)
}

// Decision is the reply to DEBIT.
type Decision struct {
	IsApproved bool
	Remaining  int64
}

// Authorization is the reply to AUTHORIZE.
type Authorization struct {
	IsApproved bool
	Amount     int64
	// Key, unless empty, declined or limited the amount for Reason.
	Reason, Key string
	Balances    []int64
}

// Outcome is the reply to CAPTURE, VOID and OUTCOME.
type Outcome struct {
	Status string
	Amount int64
}

func (p Payments) fetchArray(ctx context.Context, request command, expectedCount int) ([]any, error) {
	reply, err := p.sendCommand(ctx, request)
	elements, _ := reply.([]any)
	if err == nil && len(elements) != expectedCount {
		err = fmt.Errorf("%s returned %v, expected %d elements", request.arguments[0], reply, expectedCount)
	}
	if !request.isRead {
		err = classifyWriteError(err)
	}
	return elements, err
}

// convertElement returns the zero value for nil.
func convertElement[T any](element any) T {
	value, _ := element.(T)
	return value
}

// Get returns the value of key, or the library's error Nil.
func (p Payments) Get(ctx context.Context, key string) (string, error) {
	value, err := p.sendCommand(ctx, command{arguments: []string{"GET", key}, keyIndex: 1, isRead: true})
	return convertElement[string](value), err
}

// Authorize charges all keys or none. The options are those of AUTHORIZE, such as "HOLD", "600".
func (p Payments) Authorize(ctx context.Context, keys []string, amount int64, requestID string, options ...string) (Authorization, error) {
	arguments := slices.Concat([]string{"AUTHORIZE", strconv.Itoa(len(keys))}, keys, []string{strconv.FormatInt(amount, 10), requestID}, options)
	reply, err := p.fetchArray(ctx, command{arguments: arguments, keyIndex: 2}, 5)
	if err != nil {
		return Authorization{}, err
	}
	result := Authorization{
		IsApproved: reply[0] == int64(1), Amount: convertElement[int64](reply[1]), Reason: convertElement[string](reply[2]), Key: convertElement[string](reply[3]),
	}
	for _, balance := range convertElement[[]any](reply[4]) {
		result.Balances = append(result.Balances, convertElement[int64](balance))
	}
	return result, nil
}

// Capture settles the hold whose first key is key.
func (p Payments) Capture(ctx context.Context, key string, amount int64, requestID string) (Outcome, error) {
	return p.fetchOutcome(ctx, "CAPTURE", key, strconv.FormatInt(amount, 10), requestID)
}

// Void reverses a debit or an authorization, or blocks it if it has not arrived.
func (p Payments) Void(ctx context.Context, key, requestID string) (Outcome, error) {
	return p.fetchOutcome(ctx, "VOID", key, requestID)
}

// GetOutcome reads the status of a request.
func (p Payments) GetOutcome(ctx context.Context, key, requestID string) (Outcome, error) {
	return p.fetchOutcome(ctx, "OUTCOME", key, requestID)
}

func (p Payments) fetchOutcome(ctx context.Context, arguments ...string) (Outcome, error) {
	reply, err := p.fetchArray(ctx, command{arguments: arguments, keyIndex: 1, isRead: arguments[0] == "OUTCOME"}, 2)
	if err != nil {
		return Outcome{}, err
	}
	return Outcome{convertElement[string](reply[0]), convertElement[int64](reply[1])}, nil
}

// SetOnce stores value. A resend cannot erase a later write.
func (p Payments) SetOnce(ctx context.Context, key, value, requestID string) error {
	_, err := p.sendCommand(ctx, command{arguments: []string{"SET", key, value, "ID", requestID}, keyIndex: 1})
	return classifyWriteError(err)
}

// Debit subtracts amount from key, unless the result would be negative.
func (p Payments) Debit(ctx context.Context, key string, amount int64, requestID string) (Decision, error) {
	return p.fetchDecision(ctx, "DEBIT", key, strconv.FormatInt(amount, 10), requestID)
}

// LowerLimit subtracts amount, even below 0, and returns the balance.
func (p Payments) LowerLimit(ctx context.Context, key string, amount int64, requestID string) (int64, error) {
	decision, err := p.fetchDecision(ctx, "DEBIT", key, strconv.FormatInt(amount, 10), requestID, "FORCE")
	return decision.Remaining, err
}

func (p Payments) fetchDecision(ctx context.Context, arguments ...string) (Decision, error) {
	reply, err := p.fetchArray(ctx, command{arguments: arguments, keyIndex: 1}, 2)
	if err != nil {
		return Decision{}, err
	}
	return Decision{reply[0] == int64(1), convertElement[int64](reply[1])}, nil
}
