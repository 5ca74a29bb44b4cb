package server

import (
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/session"
)

// holdsPerPage is the number of holds after which a reply to HOLDS ends.
const holdsPerPage = 100

const (
	rememberedSuffix = "; this outcome is remembered, so use a new request_id"
	heldMessage      = "HELD a key with open holds cannot be replaced or deleted: change its limit with SETLIMIT, or capture or void the holds"
)

// appendPaymentResult appends the reply to a result with a Payment.
func appendPaymentResult(output []byte, version resp.Version, result *kv.Result) []byte {
	switch result.Kind {
	case kv.ResultAuthorization:
		return appendAuthorization(output, version, result)
	case kv.ResultSettlement:
		return appendSettlement(output, version, result.Payment)
	case kv.ResultBalance:
		return appendBalance(output, &result.Payment.Balance)
	default:
		return resp.AppendError(output, describePaymentError(result)+rememberedSuffix)
	}
}

// describePaymentError names a key by its index, because keys may hold card numbers, and errors are logged.
func describePaymentError(result *kv.Result) string {
	switch result.Kind {
	case kv.ResultNoKey:
		return fmt.Sprintf("NOKEY key %d does not exist", result.Integer+1)
	case kv.ResultNotInteger:
		return fmt.Sprintf("BADVALUE key %d: %v", result.Integer+1, errNotInteger)
	case kv.ResultHeld:
		return heldMessage
	case kv.ResultWrongType:
		return errWrongType.Error()
	case kv.ResultNoHold:
		return fmt.Sprintf("NOHOLD %v is the status of hold_id", result.Payment.Status)
	case kv.ResultOtherKeys:
		return "WRONGKEYS the hold of hold_id has other keys, another order of keys or other COUNT options"
	case kv.ResultNotVoidable:
		return "NOVOID target_id is neither an authorization nor a debit"
	case kv.ResultUntrackedDebit:
		return "NOVOID the debit of target_id precedes feature version 4 or was restored by release 0.4.0, so its balance may have ended: refund it with CREDIT"
	default:
		return fmt.Sprintf("BADVALUE %v", errOverflow)
	}
}

func appendIntegers(output []byte, values ...int64) []byte {
	for _, value := range values {
		output = resp.AppendInteger(output, value)
	}
	return output
}

func appendAuthorization(output []byte, version resp.Version, result *kv.Result) []byte {
	payment := result.Payment
	output = resp.AppendInteger(appendFlag(resp.AppendArrayHeader(output, 5), result.IsApproved), result.Integer)
	output = appendValue(resp.AppendBulk(output, payment.Reason.String()), version, result.Value, payment.Reason.HasKey())
	return appendIntegers(resp.AppendArrayHeader(output, len(payment.Available)), payment.Available...)
}

func appendTotals(output []byte, totals *kv.Totals) []byte {
	return appendIntegers(resp.AppendBulk(output, totals.Status.String()), totals.Settled, totals.Released, totals.Held)
}

func appendSettlement(output []byte, version resp.Version, payment *kv.PaymentResult) []byte {
	output = resp.AppendArrayHeader(appendTotals(resp.AppendArrayHeader(output, 5), &payment.Totals), len(payment.Changes))
	for _, change := range payment.Changes {
		output = appendIntegers(resp.AppendBulk(resp.AppendArrayHeader(output, 4), change.Key), change.SpentChange, change.HeldChange)
		if change.HasEnded {
			output = resp.AppendNull(output, version)
		} else {
			output = resp.AppendInteger(output, change.Available)
		}
	}
	return output
}

func appendBalance(output []byte, balance *kv.Balance) []byte {
	spent, isValid := balance.ComputeSpent()
	if !isValid {
		return appendError(output, errors.New("the spent amount does not fit a 64-bit integer"))
	}
	return appendIntegers(resp.AppendArrayHeader(output, 4), balance.Limit, spent, balance.Held, balance.Available)
}

func readBalance(output []byte, state *kv.State, r *session.Request) []byte {
	balance, kind := state.GetBalance(r.Arguments[0])
	return appendBalanceReply(output, r.Version, &balance, kind)
}

func appendBalanceReply(output []byte, version resp.Version, balance *kv.Balance, kind kv.ResultKind) []byte {
	switch kind {
	case kv.ResultBalance:
		return appendBalance(output, balance)
	case kv.ResultNoKey:
		return resp.AppendNull(output, version)
	default:
		return appendError(output, errNotInteger)
	}
}

func readOutcome(output []byte, state *kv.State, r *session.Request) []byte {
	if err := checkRequestIDSize("request_id", r.Arguments[1]); err != nil {
		return appendError(output, err)
	}
	outcome := state.GetOutcome(r.Arguments[0], r.Arguments[1])
	output = resp.AppendInteger(appendTotals(resp.AppendArrayHeader(output, 6), &outcome.Totals), outcome.Amount)
	return appendValue(output, r.Version, []byte(outcome.Command), outcome.Command != "")
}

func readHolds(output []byte, state *kv.State, r *session.Request) []byte {
	output, _ = appendHolds(output, state, r, nil) // All keys are allowed.
	return output
}

// appendHolds reports whether access allows all keys in the reply.
func appendHolds(output []byte, state *kv.State, r *session.Request, access kv.KeyAccess) (extended []byte, isAllowed bool) {
	cursor, err := parseBoundedInteger("cursor", r.Arguments[1], 0, kv.HoldCursorLimit-1)
	if err != nil {
		return appendError(output, err), true
	}
	var holds []byte
	isAllowed = true
	holdCount, now := 0, state.GetTime()
	next := state.ListHolds(r.Arguments[0], uint64(cursor), holdsPerPage, func(hold *kv.Hold) {
		holdCount++
		ttl := max(time.Duration(hold.Deadline-now), 0)
		holds = appendIntegers(resp.AppendBulk(resp.AppendArrayHeader(holds, 5), hold.ID), hold.Held, hold.Settled, ttl.Milliseconds())
		holds = resp.AppendArrayHeader(holds, len(hold.Shares))
		for _, share := range hold.Shares {
			isAllowed = isAllowed && access.AllowsKey(share.Key)
			holds = resp.AppendInteger(resp.AppendBulk(resp.AppendArrayHeader(holds, 2), share.Key), share.Held)
		}
	})
	output = resp.AppendBulk(resp.AppendArrayHeader(output, 2), strconv.FormatUint(next, 10))
	return append(resp.AppendArrayHeader(output, holdCount), holds...), isAllowed
}
