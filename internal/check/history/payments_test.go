package history

import (
	"testing"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/check/ledger"
)

func TestCheckAttributesEachAnomalyOfAPayment(t *testing.T) {
	type step struct {
		command ledger.Command
		reply   ledger.Reply // empty for an unknown outcome
	}
	keys, request := []ledger.Key{{Name: "card"}, {Name: "account"}}, ledger.Request{Key: "card", ID: "swipe"}
	newHold := func(duration time.Duration, reply ledger.Reply) step {
		return step{ledger.Command{Name: ledger.Authorize, Keys: keys, Amount: 30, RequestID: request.ID, Hold: duration}, reply}
	}
	const approval = "[1 30 approved nil [70 70]]"
	shortHold, longHold := newHold(time.Second, approval), newHold(ledger.LongHold, approval)
	void := ledger.Command{Name: ledger.Void, Keys: keys[:1], TargetID: request.ID, RequestID: "reversal"}
	capture := ledger.Command{Name: ledger.Capture, Keys: keys[:1], TargetID: request.ID, RequestID: "clearing", Amount: 20}
	outcome := request.NewOutcome()
	const (
		captured = "[captured 20 10 0 [[card 20 -30 80] [account 20 -30 80]]]"
		voided   = "[voided 0 30 0 [[card 0 -30 100] [account 0 -30 100]]]"
		blocked  = "[unknown 0 0 0 []]"
	)
	read := ledger.Command{Name: ledger.GetValues, Keys: keys}
	for name, test := range map[string]struct {
		steps      []step
		finalReply ledger.Reply
		expected   failures
	}{
		"partial capture":            {[]step{longHold, {capture, captured}}, "[80 80]", failures{}},
		"unobserved expiry":          {[]step{shortHold, {read, "[70 70]"}}, "[100 100]", failures{}},
		"capture after the expiry":   {[]step{shortHold, {outcome, "[expired 0 30 0 30 authorize]"}, {read, "[100 100]"}, {capture, "[captured 20 0 0 [[card 20 0 80] [account 20 0 80]]]"}}, "[80 80]", failures{}},
		"void before the expiry":     {[]step{shortHold, {void, voided}}, "[100 100]", failures{}},
		"void of a lost request":     {[]step{newHold(time.Second, ""), {void, blocked}}, "[100 100]", failures{}},
		"hold that never expires":    {[]step{shortHold}, "[70 70]", failures{P8: Violated}},
		"long hold that expires":     {[]step{longHold}, "[100 100]", failures{P8: Violated}},
		"expiry of a captured hold":  {[]step{shortHold, {capture, captured}}, "[100 100]", failures{P8: Violated}},
		"void that states a refund":  {[]step{longHold, {capture, captured}, {void, voided}}, "[80 80]", failures{P8: Violated}},
		"void that misses a key":     {[]step{longHold, {void, voided}}, "[100 70]", failures{P8: Violated}},
		"void that returns twice":    {[]step{longHold, {void, voided}, {void, voided}}, "[130 130]", failures{P8: Violated}},
		"void that does not block":   {[]step{newHold(ledger.LongHold, ""), {void, blocked}}, "[70 70]", failures{P8: Violated}},
		"read of half of a payment":  {[]step{longHold, {read, "[70 100]"}}, "[70 70]", failures{P2: Violated}},
		"stale outcome after expiry": {[]step{shortHold, {read, "[100 100]"}, {outcome, "[held 0 0 30 30 authorize]"}}, "[100 100]", failures{P2: Violated}},
		"late unanswered hold":       {[]step{newHold(ledger.LongHold, ""), {outcome, "[unknown 0 0 0 0 nil]"}}, "[70 70]", failures{}},
		"stale unknown outcome":      {[]step{newHold(ledger.LongHold, ""), {read, "[70 70]"}, {outcome, "[unknown 0 0 0 0 nil]"}}, "[70 70]", failures{P2: Violated}},
		"expiry after an outcome":    {[]step{shortHold, {outcome, "[held 0 0 30 30 authorize]"}}, "[100 100]", failures{}},
		"unanswered final read":      {[]step{longHold}, "", failures{P8: Inconclusive}},
	} {
		t.Run(name, func(t *testing.T) {
			var steps []step
			for _, key := range keys {
				steps = append(steps, step{ledger.Command{Name: ledger.Set, Keys: []ledger.Key{key}, Amount: 100}, ledger.OK})
			}
			steps = append(append(steps, test.steps...), step{read, test.finalReply})
			s := newValidSample()
			for index, current := range steps {
				operation := Operation{Key: "group", Command: Pay, Payment: &current.command, Reply: current.reply, IsFinal: index == len(steps)-1}
				if current.reply == "" {
					operation.Outcome = Unknown
				}
				s.addOperation(float64(index), float64(index)+0.5, operation)
			}
			checkFailures(t, s.checkHistory(t, DefaultTimeout), test.expected)
		})
	}
}
