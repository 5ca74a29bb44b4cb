package sim

import (
	"cmp"
	"fmt"
	"math"

	"github.com/bellhaven-pay/leasekv/internal/check/ledger"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

// This file does the server's part between package ledger and package kv.

var (
	paymentOps = map[ledger.Name]kv.Op{
		ledger.Authorize: kv.OpAuthorize, ledger.Capture: kv.OpCapture, ledger.Void: kv.OpVoid, ledger.Debit: kv.OpDebit,
		ledger.Credit: kv.OpCredit, ledger.Set: kv.OpSetOnce, ledger.Delete: kv.OpDel, ledger.SetLimit: kv.OpSetLimit, ledger.Decrement: kv.OpIncrBy,
	}
	paymentModes = map[ledger.Mode]kv.Mode{"": kv.ModeExact, ledger.Partial: kv.ModePartial, ledger.Force: kv.ModeForce}
	paymentRoles = map[ledger.Role]kv.Role{"": kv.RoleAmount, ledger.Count: kv.RoleCount, ledger.Unless: kv.RoleUnless, ledger.Attempt: kv.RoleAttempt}
)

func convertPayment(payment *ledger.Command) kv.Command {
	command := kv.Command{
		Op: paymentOps[payment.Name], Amount: payment.Amount, RequestID: []byte(payment.RequestID), Retention: requestIDRetention,
		Mode: paymentModes[payment.Mode], TTL: payment.Hold, TargetID: []byte(payment.TargetID), KeepsHold: payment.Mode == ledger.More,
	}
	for _, key := range payment.Keys {
		command.Keys = append(command.Keys, []byte(key.Name))
		command.KeyOptions = append(command.KeyOptions, kv.KeyOption{
			Role: paymentRoles[key.Role], HasInitial: key.HasInitial, InitialLimit: key.Initial, InitialTTL: key.InitialTTL,
		})
	}
	switch payment.Name {
	case ledger.Set:
		command.Values = [][]byte{fmt.Append(nil, payment.Amount)}
		if payment.RequestID == "" {
			command.Op = kv.OpSet
		}
		if payment.Mode == ledger.IfAbsent {
			command.Condition = kv.ConditionIfAbsent
		}
	case ledger.Decrement:
		command.Amount = -payment.Amount
	case ledger.Void:
		command.Amount = cmp.Or(payment.Amount, math.MaxInt64)
	}
	return command
}

var paymentReplies = map[kv.ResultKind]ledger.Reply{
	kv.ResultOK: ledger.OK, kv.ResultNil: ledger.Nil, kv.ResultNoKey: ledger.NoKey, kv.ResultIDConflict: ledger.IDConflict,
	kv.ResultOtherKeys: ledger.WrongKeys, kv.ResultHeld: ledger.Held, kv.ResultNotVoidable: ledger.NoVoid,
}

func convertResult(result *kv.Result) ledger.Reply {
	switch approval, payment := ledger.FormatFlag(result.IsApproved), result.Payment; result.Kind {
	case kv.ResultInteger:
		return ledger.Reply(fmt.Sprint(result.Integer))
	case kv.ResultDecision:
		return ledger.FormatArray(approval, result.Integer)
	case kv.ResultAuthorization:
		return ledger.FormatArray(approval, result.Integer, payment.Reason, cmp.Or(ledger.Reply(result.Value), ledger.Nil), payment.Available)
	case kv.ResultSettlement:
		return convertSettlement(payment)
	case kv.ResultBalance:
		return convertBalance(payment.Balance)
	case kv.ResultNoHold:
		return ledger.FormatNoHold(payment.Status.String())
	}
	return cmp.Or(paymentReplies[result.Kind], ledger.Reply(fmt.Sprint("result kind ", result.Kind)))
}

func convertSettlement(payment *kv.PaymentResult) ledger.Reply {
	var changes []ledger.Reply
	for _, change := range payment.Changes {
		var available any = change.Available
		if change.HasEnded {
			available = ledger.Nil
		}
		changes = append(changes, ledger.FormatArray(string(change.Key), change.SpentChange, change.HeldChange, available))
	}
	return ledger.FormatArray(payment.Status, payment.Settled, payment.Released, payment.Held, changes)
}

func convertBalance(balance kv.Balance) ledger.Reply {
	spent, _ := balance.ComputeSpent()
	return ledger.FormatArray(balance.Limit, spent, balance.Held, balance.Available)
}

func executePaymentRead(state *kv.State, command *ledger.Command) ledger.Reply {
	switch key := []byte(command.Keys[0].Name); command.Name {
	case ledger.Outcome:
		result := state.GetOutcome(key, []byte(command.RequestID))
		return ledger.FormatArray(result.Status, result.Settled, result.Released, result.Held, result.Amount, cmp.Or(ledger.Reply(result.Command), ledger.Nil))
	case ledger.Balance:
		if balance, kind := state.GetBalance(key); kind == kv.ResultBalance {
			return convertBalance(balance)
		}
		return ledger.Nil
	case ledger.Holds:
		return listHolds(state, key)
	}
	var values []any
	for _, key := range command.Keys {
		value, _ := state.GetValue([]byte(key.Name))
		values = append(values, cmp.Or(ledger.Reply(value), ledger.Nil))
	}
	return ledger.FormatArray(values...)
}

// listHolds reads the smallest possible pages.
func listHolds(state *kv.State, key []byte) ledger.Reply {
	var holds []ledger.Reply
	addHold := func(hold *kv.Hold) {
		var shares []ledger.Reply
		for _, share := range hold.Shares {
			shares = append(shares, ledger.FormatArray(string(share.Key), share.Held))
		}
		holds = append(holds, ledger.FormatArray(string(hold.ID), hold.Held, hold.Settled, shares))
	}
	for cursor := state.ListHolds(key, 0, 1, addHold); cursor != 0; {
		cursor = state.ListHolds(key, cursor, 1, addHold)
	}
	return ledger.FormatHolds(holds)
}
