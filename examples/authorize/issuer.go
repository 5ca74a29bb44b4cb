package main

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/bellhaven-pay/leasekv/client"
)

const (
	// maxMessageAge is half of the default request_id_retention. An older message may repeat a forgotten ID.
	maxMessageAge = 30 * time.Minute
	// dailyKeyMargin keeps a daily key for the rest of its day, and a further day for late increments.
	dailyKeyMargin = 48 * time.Hour
)

// issuer turns each message into one command, so no crash can leave a message half done.
type issuer struct {
	store                       *client.Client
	hold                        time.Duration
	dailyLimit, dailySwipeCount int64
}

var handlers = map[string]struct {
	handle func(*issuer, context.Context, *message) (answer string, err error)
	// createsID marks the messages that would take effect again after the retention of their ID.
	createsID bool
}{
	"open":         {(*issuer).openLimit, true},
	"change-limit": {(*issuer).changeLimit, true},
	"authorize":    {(*issuer).authorizePayment, true},
	"increment":    {(*issuer).authorizePayment, true},
	"freeze":       {(*issuer).freezeCard, true},
	"capture":      {(*issuer).capturePayment, false},
	"reverse":      {(*issuer).reversePayment, false},
	"unfreeze":     {(*issuer).unfreezeCard, false},
	"balance":      {(*issuer).readBalance, false},
}

func (s *issuer) answerMessage(m *message) (string, error) {
	handler, isKnown := handlers[m.Type]
	switch err := m.validateFields(); {
	case !isKnown:
		return "invalid: unknown type", nil
	case err != nil:
		return fmt.Sprint("invalid: ", err), nil
	case handler.createsID && time.Since(m.Time) > maxMessageAge:
		return fmt.Sprint("reconcile: the message is older than ", maxMessageAge), nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), messageTimeout)
	defer cancel()
	answer, err := handler.handle(s, ctx, m)
	switch {
	case errors.Is(err, client.ErrNoKey):
		return "declined: unknown card or account", nil
	case errors.Is(err, client.ErrIDConflict):
		return "invalid: another message had this ID", nil
	}
	return answer, err
}

func (s *issuer) openLimit(ctx context.Context, m *message) (string, error) {
	isSet, err := s.store.SetWithOptions(ctx, m.getLimitKey(), strconv.AppendInt(nil, m.Amount, 10), client.SetOptions{IfAbsent: true, RequestID: m.ID})
	if !isSet {
		return "declined: it exists", err
	}
	return "opened", nil
}

// changeLimit adds a difference. A SET would erase concurrent payments, and open holds could not return.
func (s *issuer) changeLimit(ctx context.Context, m *message) (string, error) {
	change, amount := s.store.CreditWithID, m.Amount
	if amount < 0 {
		change, amount = s.store.ForceDebit, -amount
	}
	decision, err := change(ctx, m.getLimitKey(), amount, m.ID)
	return fmt.Sprint("available ", decision.Remaining), err
}

func (s *issuer) authorizePayment(ctx context.Context, m *message) (string, error) {
	dailyTTL := s.hold + dailyKeyMargin
	result, err := s.store.Authorize(ctx, client.Authorization{
		RequestID: m.ID, Amount: m.Amount, Hold: s.hold, RaisedHoldID: m.HoldID,
		Limits: []client.Limit{
			{Key: m.getLimitKey()},
			{Key: m.getAccountKey()},
			{Key: m.getDailyKey("spend"), Initial: &client.InitialBalance{Value: s.dailyLimit, TTL: dailyTTL}},
			{Key: m.getDailyKey("swipes"), Initial: &client.InitialBalance{Value: s.dailySwipeCount, TTL: dailyTTL}, IsCount: true},
		},
		BlockingKeys: []string{m.getFreezeKey()},
	})
	switch {
	case errors.Is(err, client.ErrNoHold):
		return "declined: the hold is not open", nil
	case result.IsApproved:
		return fmt.Sprint("approved ", result.Amount), nil
	case result.Reason == client.ReasonVoided:
		return "declined: already reversed", nil
	}
	return fmt.Sprintf("declined: %s %s", result.Reason, result.Key), err
}

func (s *issuer) capturePayment(ctx context.Context, m *message) (string, error) {
	outcome, err := s.store.Capture(ctx, m.getLimitKey(), m.Amount, m.ID)
	if errors.Is(err, client.ErrNoHold) {
		// A forgotten hold may have been captured, so a forced charge could be the second one.
		return fmt.Sprint("reconcile: the authorization is ", outcome.Status), nil
	}
	return formatOutcome(outcome), err
}

// reversePayment is right whether the authorization has arrived, is still in transit, or is lost.
func (s *issuer) reversePayment(ctx context.Context, m *message) (string, error) {
	outcome, err := s.store.Void(ctx, m.getLimitKey(), m.ID)
	return formatOutcome(outcome), err
}

func formatOutcome(outcome client.Outcome) string {
	return fmt.Sprintf("%s %d", outcome.Status, outcome.Amount)
}

func (s *issuer) freezeCard(ctx context.Context, m *message) (string, error) {
	_, err := s.store.SetWithOptions(ctx, m.getFreezeKey(), []byte(m.ID), client.SetOptions{RequestID: m.ID})
	return "done", err
}

// unfreezeCard ends only the freeze that m names, so a repeat cannot end a later one.
func (s *issuer) unfreezeCard(ctx context.Context, m *message) (string, error) {
	_, err := s.store.DeleteIfEqual(ctx, m.getFreezeKey(), []byte(m.ID))
	return "done", err
}

func (s *issuer) readBalance(ctx context.Context, m *message) (string, error) {
	balance, found, err := s.store.GetInteger(ctx, m.getLimitKey())
	if err == nil && !found {
		err = client.ErrNoKey
	}
	return fmt.Sprint("available ", balance), err
}
