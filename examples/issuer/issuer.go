package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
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
	store                                           *client.Client
	hold                                            time.Duration
	dailyLimit, dailySwipeCount, hourlyAttemptCount int64
}

var malformedPattern = regexp.MustCompile(`^(ERR|WRONGTYPE) `)

type messageType struct {
	handle                    func(*issuer, context.Context, *message) (answer string, err error)
	hasTarget, acceptsAccount bool
}

var messageTypes = map[string]messageType{
	"set-limit": {handle: (*issuer).setLimit, acceptsAccount: true},
	"credit":    {handle: (*issuer).creditAmount, acceptsAccount: true},
	"statement": {handle: (*issuer).readStatement, acceptsAccount: true},
	"authorize": {handle: (*issuer).authorizePayment},
	"increment": {handle: (*issuer).authorizePayment, hasTarget: true},
	"capture":   {handle: (*issuer).capturePayment, hasTarget: true},
	"reverse":   {handle: (*issuer).reversePayment, hasTarget: true},
	"freeze":    {handle: (*issuer).freezeCard},
	"unfreeze":  {handle: (*issuer).unfreezeCard, hasTarget: true},
}

func (s *issuer) answerMessage(m *message) (string, error) {
	handler, isKnown := messageTypes[m.Type]
	switch err := m.validateFields(&handler); {
	case !isKnown:
		return "invalid: unknown type", nil
	case err != nil:
		return fmt.Sprint("invalid: ", err), nil
	case time.Since(m.Time) > maxMessageAge:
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
	case errors.Is(err, client.ErrBadValue):
		return "invalid: the amount is out of range", nil
	case errors.Is(err, client.ErrNoVoid), errors.Is(err, client.ErrWrongKeys):
		return "invalid: the message does not fit its target", nil
	case isMalformed(err):
		return fmt.Sprintf("invalid: %q", err), nil
	}
	return answer, err
}

// isMalformed reports whether the cluster has refused the arguments, as it would for every repeat.
func isMalformed(err error) bool {
	refusal, isReply := errors.AsType[*client.ServerError](err)
	isFinal := isReply && errors.Is(err, client.ErrNotExecuted) && !errors.Is(err, client.ErrRetryTimeout)
	return errors.Is(err, client.ErrInvalidArgument) || isFinal && malformedPattern.MatchString(refusal.Message) && !strings.Contains(refusal.Message, "feature version")
}

// setLimit opens a card or an account, or changes its limit while payments continue.
func (s *issuer) setLimit(ctx context.Context, m *message) (string, error) {
	balance, err := s.store.SetLimit(ctx, m.getLimitKey(), m.Amount, m.ID)
	return fmt.Sprint("available ", balance.Available), err
}

// creditAmount books a repayment or a refund.
func (s *issuer) creditAmount(ctx context.Context, m *message) (string, error) {
	if m.Amount == 0 {
		return "invalid: amount is 0", nil
	}
	decision, err := s.store.CreditWithID(ctx, m.getLimitKey(), m.Amount, m.ID)
	return fmt.Sprint("available ", decision.Remaining), err
}

func (s *issuer) authorizePayment(ctx context.Context, m *message) (string, error) {
	dailyTTL := s.hold + dailyKeyMargin
	result, err := s.store.Authorize(ctx, client.Authorization{
		RequestID: m.ID, Amount: m.Amount, Hold: s.hold, RaisedHoldID: m.TargetID,
		Limits: []client.Limit{
			{Key: m.getLimitKey()},
			{Key: m.getAccountKey()},
			{Key: m.getDailyKey("spend"), Initial: &client.InitialBalance{Limit: s.dailyLimit, TTL: dailyTTL}},
			{Key: m.getDailyKey("swipes"), Initial: &client.InitialBalance{Limit: s.dailySwipeCount, TTL: dailyTTL}, Unit: client.UnitPayments},
			{Key: m.getAttemptKey(), Initial: &client.InitialBalance{Limit: s.hourlyAttemptCount, TTL: time.Hour + maxMessageAge}, Unit: client.UnitAttempts},
		},
		BlockingKeys: []string{m.getFreezeKey()},
	})
	switch {
	case errors.Is(err, client.ErrNoHold):
		return "declined: the hold is not open", nil
	case errors.Is(err, client.ErrIDConflict):
		// The flags are arguments too, so this may be a repeat after a restart with other limits.
		outcome, outcomeErr := s.store.GetOutcome(ctx, m.getLimitKey(), m.ID)
		if outcomeErr == nil && (outcome.Command != "authorize" || outcome.Amount != m.Amount && outcome.Amount != 0) {
			return "", err
		}
		return fmt.Sprintf("reconcile: an authorization with this ID and other arguments is %s, with the amount %d", outcome.Status, outcome.Amount), outcomeErr
	case result.IsApproved:
		return fmt.Sprint("approved ", result.Amount), nil
	case result.Reason == client.ReasonVoided:
		return "declined: already reversed", nil
	}
	return fmt.Sprintf("declined: %s %s", result.Reason, result.Key), err
}

func (s *issuer) capturePayment(ctx context.Context, m *message) (string, error) {
	settlement, err := s.store.Capture(ctx, client.Capture{Key: m.getLimitKey(), HoldID: m.TargetID, RequestID: m.ID, Amount: m.Amount, HasMore: m.HasMore})
	if errors.Is(err, client.ErrNoHold) {
		// A forgotten hold may have been captured, so a forced charge could be the second one.
		return fmt.Sprint("reconcile: the authorization is ", settlement.Status), nil
	}
	return formatSettlement(&settlement), err
}

// reversePayment is right whether the authorization has arrived, is still in transit, or is lost.
func (s *issuer) reversePayment(ctx context.Context, m *message) (string, error) {
	settlement, err := s.store.Void(ctx, client.Void{Key: m.getLimitKey(), TargetID: m.TargetID, RequestID: m.ID, MaxAmount: m.Amount})
	return formatSettlement(&settlement), err
}

func formatSettlement(settlement *client.Settlement) string {
	return fmt.Sprintf("%s, settled %d, released %d", settlement.Status, settlement.Settled, settlement.Released)
}

// The freezes of a card are the fields of one hash. An ended one leaves a key, so that its repeat cannot begin it again.
// A marker that was created by SET holds the ID of one freeze, which becomes a field.
const (
	convertScript  = `if redis.call('type', KEYS[1]).ok == 'string' then redis.call('hset', KEYS[1], redis.call('getdel', KEYS[1]), 1) end `
	freezeScript   = `if redis.call('exists', KEYS[2]) == 0 then redis.call('hset', KEYS[1], ARGV[1], 1) end`
	unfreezeScript = `redis.call('hdel', KEYS[1], ARGV[1]) redis.call('set', KEYS[2], 1, 'ex', ARGV[2])`
)

func (s *issuer) freezeCard(ctx context.Context, m *message) (string, error) {
	return s.changeFreeze(ctx, m, freezeScript, m.ID)
}

// unfreezeCard ends only the freeze that m names.
func (s *issuer) unfreezeCard(ctx context.Context, m *message) (string, error) {
	return s.changeFreeze(ctx, m, unfreezeScript, m.TargetID)
}

// changeFreeze repeats script after a lost or uncertain reply, which the client does not. Both scripts are idempotent.
func (s *issuer) changeFreeze(ctx context.Context, m *message, script, freezeID string) (string, error) {
	endedKey := m.getFreezeKey() + ":ended:" + freezeID
	for {
		_, err := s.store.Execute(ctx, "EVAL", convertScript+script, "2", m.getFreezeKey(), endedKey, freezeID, fmt.Sprint((2 * maxMessageAge).Seconds()))
		reply, hasReply := errors.AsType[*client.ServerError](err)
		if !errors.Is(err, client.ErrUnknownOutcome) || ctx.Err() != nil || hasReply && !strings.HasPrefix(reply.Message, "UNCERTAIN") {
			return "done", err
		}
	}
}

// readStatement returns the posted and pending amounts, for the reconciliation at the end of a day. A payment
// that arrives between its reads appears only in the list.
func (s *issuer) readStatement(ctx context.Context, m *message) (string, error) {
	balance, found, err := s.store.GetBalance(ctx, m.getLimitKey())
	if err != nil || !found {
		return "", cmp.Or(err, client.ErrNoKey)
	}
	var holds []string
	for hold, err := range s.store.ListHolds(ctx, m.getLimitKey()) {
		if err != nil {
			return "", err
		}
		holds = append(holds, fmt.Sprintf("%q %d", hold.ID, hold.Held))
	}
	slices.Sort(holds)
	return fmt.Sprintf("limit %d, posted %d, pending %d [%s]", balance.Limit, balance.Spent, balance.Held, strings.Join(holds, ", ")), nil
}
