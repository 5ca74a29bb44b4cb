package client

import (
	"context"
	"errors"
	"strconv"
	"time"
)

// Limit is a key that an Authorization charges.
type Limit struct {
	Key string
	// IsCount charges 1 instead of the amount, as for a number of payments a day (COUNT).
	IsCount bool
	// Initial, unless nil, applies if the key is missing (INIT).
	Initial *InitialBalance
}

// InitialBalance describes the key that the first charge of a missing Limit creates.
type InitialBalance struct {
	Value int64
	// TTL is rounded up to seconds. Zero means no expiry.
	TTL time.Duration
}

// Authorization is a payment that charges all of its limits or none. All keys must share a hash slot.
type Authorization struct {
	// RequestID is required, and belongs to the key of Limits[0]. A repeat must be equal in every field.
	RequestID string
	Limits    []Limit
	// BlockingKeys decline the payment if one of them exists (UNLESS).
	BlockingKeys []string
	// Amount 0 verifies the card.
	Amount int64
	// Hold, unless 0, is the time after which the amount returns if it is not captured. It is rounded up to seconds.
	Hold time.Duration
	// AllowsPartial approves as much as every limit allows (PARTIAL). IsForced ignores the balances and
	// BlockingKeys (FORCE). At most one of them may be set.
	AllowsPartial, IsForced bool
	// RaisedHoldID, unless empty, is the RequestID of an open hold on the same Limits, to which Amount is added (RAISE).
	RaisedHoldID string
}

// Reason explains an AuthorizationResult.
type Reason string

// The reasons. The first two are approvals.
const (
	ReasonApproved     Reason = "approved"
	ReasonPartial      Reason = "partial"      // Key limited the amount
	ReasonInsufficient Reason = "insufficient" // the balance of Key is too low
	ReasonBlocked      Reason = "blocked"      // Key is a blocking key that exists
	ReasonVoided       Reason = "voided"       // a Void of the request ID came first
)

// AuthorizationResult is the decision on an Authorization.
type AuthorizationResult struct {
	IsApproved bool
	// Amount is what was approved.
	Amount int64
	Reason Reason
	Key    string
	// Remaining holds the balance of each of Authorization.Limits.
	Remaining []int64
}

func (a *Authorization) buildArguments() []string {
	arguments := []string{"AUTHORIZE", strconv.Itoa(len(a.Limits) + len(a.BlockingKeys))}
	for _, limit := range a.Limits {
		arguments = append(arguments, limit.Key)
	}
	arguments = append(append(arguments, a.BlockingKeys...), strconv.FormatInt(a.Amount, 10), a.RequestID)
	if a.Hold != 0 {
		arguments = append(arguments, "HOLD", formatDuration(a.Hold, time.Second))
	}
	if a.AllowsPartial {
		arguments = append(arguments, "PARTIAL")
	}
	if a.IsForced {
		arguments = append(arguments, "FORCE")
	}
	if a.RaisedHoldID != "" {
		arguments = append(arguments, "RAISE", a.RaisedHoldID)
	}
	for index, limit := range a.Limits {
		if limit.IsCount {
			arguments = append(arguments, "COUNT", strconv.Itoa(index+1))
		}
		if initial := limit.Initial; initial != nil {
			arguments = append(arguments, "INIT", strconv.Itoa(index+1), strconv.FormatInt(initial.Value, 10), formatDuration(initial.TTL, time.Second))
		}
	}
	for index := range a.BlockingKeys {
		arguments = append(arguments, "UNLESS", strconv.Itoa(len(a.Limits)+index+1))
	}
	return arguments
}

// Authorize decides a payment in one atomic step. Every call with the same first key and request ID returns the
// first call's result and changes nothing more, even after a capture, void or expiry: GetOutcome has the present status.
// After ErrUnknownOutcome, repeat the call or call Void.
func (c *Client) Authorize(ctx context.Context, authorization Authorization) (AuthorizationResult, error) {
	if len(authorization.Limits) == 0 || authorization.RequestID == "" {
		return AuthorizationResult{}, newArgumentError("the authorization has %d Limits and the RequestID %q, and neither may be empty",
			len(authorization.Limits), authorization.RequestID)
	}
	reply, err := c.Execute(ctx, authorization.buildArguments()...)
	if err != nil {
		return AuthorizationResult{}, err
	}
	approval, amount, reason, key, balances := reply.PopElement(), reply.PopElement(), reply.PopElement(), reply.PopElement(), reply.PopElement()
	if approval.Kind != KindInteger || amount.Kind != KindInteger || balances.Count < len(authorization.Limits) {
		return AuthorizationResult{}, &UnknownOutcomeError{RequestID: authorization.RequestID, Cause: errors.New("the reply to AUTHORIZE is not a decision with a balance for each key")}
	}
	result := AuthorizationResult{IsApproved: approval.Integer == 1, Amount: amount.Integer, Reason: Reason(reason.Bytes), Key: string(key.Bytes)}
	for range authorization.Limits {
		result.Remaining = append(result.Remaining, balances.PopElement().Integer)
	}
	return result, nil
}
