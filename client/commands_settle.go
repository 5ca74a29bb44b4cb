package client

import (
	"context"
	"errors"
	"strconv"
	"strings"
)

// Status says what has become of a request ID.
type Status string

// The statuses. docs/payment-commands.md lists what Capture and Void do with each.
const (
	StatusUnknown  Status = "unknown" // it has not arrived, or is forgotten
	StatusFailed   Status = "failed"  // its reply was an error
	StatusDeclined Status = "declined"
	StatusApproved Status = "approved" // without a hold
	StatusHeld     Status = "held"
	StatusExpired  Status = "expired"
	StatusCaptured Status = "captured"
	StatusVoided   Status = "voided"
)

// Capture settles an amount of a hold, on all of its limits.
type Capture struct {
	// Key is the first limit of the hold, and owns both IDs.
	Key, HoldID, RequestID string
	// The part of Amount that is not held is forced.
	Amount int64
	// HasMore keeps the rest of the hold for later captures (MORE). Otherwise the rest is released.
	HasMore bool
}

// Void releases what a hold still holds, or reverses a debit or an authorization without a hold.
type Void struct {
	// Key is the first limit of the payment, and owns both IDs.
	Key, TargetID, RequestID string
	// MaxAmount, unless 0, bounds the amount (AMOUNT).
	MaxAmount int64
}

// Settlement is the effect of one Capture or Void. It counts only money that has moved.
type Settlement struct {
	// Status is that of the payment afterwards.
	Status Status
	// Settled was added to the spent amount, Released became available again, and Held is still held.
	Settled, Released, Held int64
	// Changes has an element for each limit of the payment, except those with UnitAttempts.
	Changes []BalanceChange
}

// BalanceChange is the effect of a Settlement on one key.
type BalanceChange struct {
	Key                                string
	SpentChange, HeldChange, Available int64
	// HasEnded is true if the key was set, deleted or has expired since the payment. The amounts are then 0.
	HasEnded bool
}

// Capture executes capture at most once. With ErrNoHold, the Settlement has the status of HoldID.
func (c *Client) Capture(ctx context.Context, capture Capture) (Settlement, error) {
	arguments := []string{"CAPTURE", capture.Key, capture.HoldID, strconv.FormatInt(capture.Amount, 10), capture.RequestID}
	if capture.HasMore {
		arguments = append(arguments, "MORE")
	}
	settlement, err := c.settlePayment(ctx, capture.RequestID, arguments)
	if refusal, isReply := errors.AsType[*ServerError](err); isReply && errors.Is(refusal, ErrNoHold) {
		_, details, _ := strings.Cut(refusal.Message, " ")
		status, _, _ := strings.Cut(details, " ")
		settlement.Status = Status(status)
	}
	return settlement, err
}

// Void executes void at most once. With StatusUnknown, TargetID is now blocked, so that it is declined if it arrives later.
func (c *Client) Void(ctx context.Context, void Void) (Settlement, error) {
	arguments := []string{"VOID", void.Key, void.TargetID, void.RequestID}
	if void.MaxAmount != 0 {
		arguments = append(arguments, "AMOUNT", strconv.FormatInt(void.MaxAmount, 10))
	}
	return c.settlePayment(ctx, void.RequestID, arguments)
}

func (c *Client) settlePayment(ctx context.Context, requestID string, arguments []string) (Settlement, error) {
	reply, err := c.Execute(ctx, arguments...)
	if err != nil {
		return Settlement{}, err
	}
	fields := newFieldReader(reply)
	settlement := Settlement{Status: Status(fields.readString()), Settled: fields.readInteger(), Released: fields.readInteger(), Held: fields.readInteger()}
	for changes := fields.readArray(); changes.hasMore(); {
		fields := changes.readArray()
		change := BalanceChange{Key: fields.readString(), SpentChange: fields.readInteger(), HeldChange: fields.readInteger()}
		available := fields.readField(KindInteger, KindNull)
		change.Available, change.HasEnded = available.Integer, available.Kind == KindNull
		settlement.Changes = append(settlement.Changes, change)
	}
	return settlement, fields.getWriteError(requestID)
}
