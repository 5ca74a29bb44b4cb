package main

import (
	"fmt"
	"math/rand/v2"
)

// This file adds the holds of docs/payment-commands.md to the model. Each charges a card and an account, which no other
// command writes. The card cannot bear all of them.
const (
	cardLimit, accountLimit = 10, 100
	holdAmount              = 4
	capturedAmount          = 3
)

// modelHold has the status "" until a command names it. The replies are those of the first attempts.
type modelHold struct{ status, authorizeReply, captureReply, voidReply string }

type modelCard struct {
	exists      bool
	spent, held int
	holds       [modelIDCount]modelHold
}

func (c *modelCard) listAvailable() []int {
	return []int{cardLimit - c.spent - c.held, accountLimit - c.spent - c.held}
}

func (keys modelKeys) getPaymentKeys() (card, account string) {
	return keys[0] + "card", keys[0] + "account"
}

func (keys modelKeys) newBalance() command {
	_, account := keys.getPaymentKeys()
	return command{request: []any{"BALANCE", account}, apply: func(s *modelState) string {
		if !s.card.exists {
			return nilReply
		}
		return fmt.Sprint([]int{accountLimit, s.card.spent, s.card.held, s.card.listAvailable()[1]})
	}}
}

func (keys modelKeys) drawPayment(random *rand.Rand) command {
	card, account := keys.getPaymentKeys()
	id := random.IntN(modelIDCount)
	newWrite := func(getReply func(*modelHold) *string, execute func(*modelCard, *modelHold) any, request ...any) command {
		return command{request: request, isWrite: true, hasRequestID: true, apply: func(s *modelState) string {
			reply := getReply(&s.card.holds[id])
			if *reply == "" {
				*reply = fmt.Sprint(execute(&s.card, &s.card.holds[id]))
			}
			return *reply
		}}
	}
	switch random.IntN(6) {
	case 0:
		return keys.newBalance()
	case 1:
		return newWrite(func(hold *modelHold) *string { return &hold.captureReply }, keys.captureHold, "CAPTURE", card, id, capturedAmount, fmt.Sprint("capture", id))
	case 2:
		return newWrite(func(hold *modelHold) *string { return &hold.voidReply }, keys.voidHold, "VOID", card, id, fmt.Sprint("void", id))
	default:
		return newWrite(func(hold *modelHold) *string { return &hold.authorizeReply }, keys.authorizeHold,
			"AUTHORIZE", 2, card, account, holdAmount, id, "HOLD", receiptTTLSeconds, "INIT", 1, cardLimit, 0, "INIT", 2, accountLimit, 0)
	}
}

func (keys modelKeys) authorizeHold(c *modelCard, hold *modelHold) any {
	if hold.status == "voided" {
		return []any{0, 0, "voided", nil, c.listAvailable()}
	}
	if card, _ := keys.getPaymentKeys(); c.listAvailable()[0] < holdAmount {
		hold.status = "declined"
		return []any{0, 0, "insufficient", card, c.listAvailable()}
	}
	hold.status, c.exists, c.held = "held", true, c.held+holdAmount
	return []any{1, holdAmount, "approved", nil, c.listAvailable()}
}

func (keys modelKeys) captureHold(c *modelCard, hold *modelHold) any {
	if hold.status != "held" {
		return "NOHOLD"
	}
	return keys.settleHold(c, hold, "captured", capturedAmount)
}

func (keys modelKeys) voidHold(c *modelCard, hold *modelHold) any {
	switch hold.status {
	case "held":
		return keys.settleHold(c, hold, "voided", 0)
	case "captured":
		return keys.describeSettlement(c, hold, 0, 0)
	case "":
		hold.status = "voided"
		return []any{"unknown", 0, 0, 0, []any{}}
	}
	return []any{hold.status, 0, 0, 0, []any{}}
}

func (keys modelKeys) settleHold(c *modelCard, hold *modelHold, status string, settled int) any {
	hold.status, c.spent, c.held = status, c.spent+settled, c.held-holdAmount
	return keys.describeSettlement(c, hold, settled, holdAmount)
}

func (keys modelKeys) describeSettlement(c *modelCard, hold *modelHold, settled, endedAmount int) any {
	card, account := keys.getPaymentKeys()
	available := c.listAvailable()
	return []any{hold.status, settled, endedAmount - settled, 0, [][]any{{card, settled, -endedAmount, available[0]}, {account, settled, -endedAmount, available[1]}}}
}
