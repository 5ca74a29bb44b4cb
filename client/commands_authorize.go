package client

import (
	"context"
	"strconv"
	"time"
)

// Unit is what a Limit counts. The zero value is the amount.
type Unit string

// The other units.
const (
	// UnitPayments charges 1 for each approved payment, which returns if the whole amount does.
	UnitPayments Unit = "COUNT"
	// UnitAttempts charges 1 for each approval or decline, which never returns.
	UnitAttempts Unit = "ATTEMPT"
)

// Limit is a key that an Authorization charges.
type Limit struct {
	Key string
	// Unit must be zero for the first Limit.
	Unit Unit
	// Initial, unless nil, creates the key if it is missing (INIT).
	Initial *InitialBalance
}

// InitialBalance describes the key that the first charge of a missing Limit creates.
type InitialBalance struct {
	// An existing key is judged by the lower of Limit and its own limit.
	Limit int64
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
	// Available holds the available amount of each of Authorization.Limits.
	Available []int64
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
		if limit.Unit != "" {
			arguments = append(arguments, string(limit.Unit), strconv.Itoa(index+1))
		}
		if initial := limit.Initial; initial != nil {
			arguments = append(arguments, "INIT", strconv.Itoa(index+1), strconv.FormatInt(initial.Limit, 10), formatDuration(initial.TTL, time.Second))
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
	fields := newFieldReader(reply)
	result := AuthorizationResult{IsApproved: fields.readInteger() == 1, Amount: fields.readInteger(), Reason: Reason(fields.readString()), Key: fields.readString()}
	amounts := fields.readArray()
	for range authorization.Limits {
		result.Available = append(result.Available, amounts.readInteger())
	}
	return result, fields.getWriteError(authorization.RequestID)
}
