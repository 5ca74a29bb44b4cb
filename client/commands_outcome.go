package client

import (
	"context"
	"errors"
	"strconv"
	"strings"
)

// Status says what has become of a request ID.
type Status string

// The statuses. docs/commands.md lists what Capture and Void do with each.
const (
	StatusUnknown  Status = "unknown" // it has not arrived, or is forgotten
	StatusDeclined Status = "declined"
	StatusApproved Status = "approved" // without a hold
	StatusHeld     Status = "held"
	StatusExpired  Status = "expired"
	StatusCaptured Status = "captured"
	StatusVoided   Status = "voided"
)

// Outcome is the status of a request, with the amount that is charged or, for StatusExpired and StatusVoided, has returned.
type Outcome struct {
	Status Status
	Amount int64
}

var errMalformedOutcome = errors.New("the reply is not a status and an amount")

// Capture settles the hold that has key as its first limit, on all of its limits. A lower amount returns the rest.
// A higher one, or any after the expiry, is forced. It is applied at most once. With ErrNoHold, the Outcome has the status of the ID.
func (c *Client) Capture(ctx context.Context, key string, amount int64, requestID string) (Outcome, error) {
	outcome, err := c.settleRequest(ctx, requestID, "CAPTURE", key, strconv.FormatInt(amount, 10), requestID)
	if refusal, isReply := errors.AsType[*ServerError](err); isReply && errors.Is(refusal, ErrNoHold) {
		_, details, _ := strings.Cut(refusal.Message, " ")
		status, _, _ := strings.Cut(details, " ")
		outcome.Status = Status(status)
	}
	return outcome, err
}

// Void reverses a debit, authorization or hold at most once. Money has moved only if the result has StatusVoided.
// With StatusUnknown the ID is now blocked, so that the request is declined if it arrives later.
func (c *Client) Void(ctx context.Context, key, requestID string) (Outcome, error) {
	return c.settleRequest(ctx, requestID, "VOID", key, requestID)
}

func (c *Client) settleRequest(ctx context.Context, requestID string, arguments ...string) (Outcome, error) {
	reply, err := c.Execute(ctx, arguments...)
	outcome, isValid := parseOutcome(reply)
	if err == nil && !isValid {
		err = &UnknownOutcomeError{RequestID: requestID, Cause: errMalformedOutcome}
	}
	return outcome, err
}

// GetOutcome reads the status of a request, and changes nothing. A request with StatusUnknown may still arrive.
func (c *Client) GetOutcome(ctx context.Context, key, requestID string) (Outcome, error) {
	reply, err := c.Execute(ctx, "OUTCOME", key, requestID)
	outcome, isValid := parseOutcome(reply)
	if err == nil && !isValid {
		err = notExecutedError{errMalformedOutcome}
	}
	return outcome, err
}

func parseOutcome(reply Reply) (outcome Outcome, isValid bool) {
	status, amount := reply.PopElement(), reply.PopElement()
	if status.Kind != KindBulk || amount.Kind != KindInteger {
		return Outcome{}, false
	}
	return Outcome{Status(status.Bytes), amount.Integer}, true
}
