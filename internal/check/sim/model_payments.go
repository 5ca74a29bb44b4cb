package sim

import (
	"cmp"
	"fmt"

	"github.com/bellhaven-pay/leasekv/internal/check/ledger"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

// This file does the server's part between package ledger and package kv.

var (
	paymentOps = map[ledger.Name]kv.Op{
		ledger.Authorize: kv.OpAuthorize, ledger.Capture: kv.OpCapture, ledger.Void: kv.OpVoid, ledger.Debit: kv.OpDebit,
		ledger.Credit: kv.OpCredit, ledger.Set: kv.OpSetWithID, ledger.Delete: kv.OpDel,
	}
	paymentModes = map[ledger.Mode]kv.Mode{"": kv.ModeExact, ledger.Partial: kv.ModePartial, ledger.Force: kv.ModeForce}
	paymentRoles = map[ledger.Role]kv.Role{"": kv.RoleAmount, ledger.Count: kv.RoleCount, ledger.Unless: kv.RoleUnless}
)

func convertPayment(payment *ledger.Command) kv.Command {
	command := kv.Command{
		Op: paymentOps[payment.Name], Amount: payment.Amount, RequestID: []byte(payment.RequestID), Retention: requestIDRetention,
		Mode: paymentModes[payment.Mode], TTL: payment.Hold, HoldID: append([]byte(nil), payment.HoldID...),
	}
	for _, key := range payment.Keys {
		command.Keys = append(command.Keys, []byte(key.Name))
		command.KeyOptions = append(command.KeyOptions, kv.KeyOption{Role: paymentRoles[key.Role], HasInitial: key.HasInitial, InitialValue: key.Initial})
	}
	switch {
	case payment.Name == ledger.Set:
		command.Values = [][]byte{fmt.Append(nil, payment.Amount)}
		if payment.RequestID == "" {
			command.Op = kv.OpSet
		}
		if payment.Mode == ledger.IfAbsent {
			command.Condition = kv.ConditionIfAbsent
		}
	case payment.Name == ledger.Debit && payment.Mode == ledger.Force:
		command.Op = kv.OpForcedDebit
	}
	return command
}

func convertResult(result *kv.Result) ledger.Reply {
	approval := 0
	if result.IsApproved {
		approval = 1
	}
	switch result.Kind {
	case kv.ResultOK:
		return ledger.OK
	case kv.ResultNil:
		return ledger.Nil
	case kv.ResultInteger:
		return ledger.Reply(fmt.Sprint(result.Integer))
	case kv.ResultDecision:
		return ledger.FormatArray(approval, result.Integer)
	case kv.ResultAuthorization:
		return ledger.FormatArray(approval, result.Integer, result.Reason, cmp.Or(ledger.Reply(result.Value), ledger.Nil), result.Balances)
	case kv.ResultStatus:
		return ledger.FormatArray(result.Status, result.Integer)
	case kv.ResultNoHold:
		return ledger.FormatNoHold(result.Status.String())
	case kv.ResultNoKey:
		return ledger.NoKey
	case kv.ResultIDConflict, kv.ResultOtherKeys:
		return ledger.IDConflict
	}
	return ledger.Reply(fmt.Sprint("result kind ", result.Kind))
}

func executePaymentRead(state *kv.State, command *ledger.Command) ledger.Reply {
	if request := command.GetRequest(); command.Name == ledger.Outcome {
		return ledger.FormatArray(state.GetOutcome([]byte(request.Key), []byte(request.ID)))
	}
	var values []any
	for _, key := range command.Keys {
		value, _ := state.GetValue([]byte(key.Name))
		values = append(values, cmp.Or(ledger.Reply(value), ledger.Nil))
	}
	return ledger.FormatArray(values...)
}
