package main

import "fmt"

// This file is the section "Authorizations" of docs/commands.md as a sequential model of one card.

const paymentIDCount = 20

type paymentKind int

const (
	unusedKind paymentKind = iota
	blockedKind
	authorizationKind
	raiseKind
	debitKind
	// irreversibleKind is a CREDIT or SET.
	irreversibleKind
)

// payment is what is remembered of one request ID.
type payment struct {
	kind                             paymentKind
	status                           string
	arguments, firstReply, voidReply string
	captureReply                     string
	// cardCharge is the part of amount that was taken from the card's present balance.
	amount, cardCharge int
	raisedID           int
	// earliestExpiry is 0 for a hold that outlasts the audit.
	earliestExpiry instant
}

func (p payment) formatOutcome() string {
	if p.kind == unusedKind {
		return "[unknown 0]"
	}
	return fmt.Sprint([]any{p.status, p.amount})
}

func (p payment) isExpiring() bool { return p.status == "held" && p.earliestExpiry != 0 }

type cardState struct {
	// Only authorizations change total, which never declines. swipes has the options INIT and COUNT.
	balance, total, swipes            int
	hasSwipesKey, isFrozen, wasFrozen bool
	payments                          [paymentIDCount]payment
}

// authorization has the arguments of AUTHORIZE. mode is PARTIAL, FORCE or empty.
type authorization struct {
	amount, raisedID int
	mode             string
	isHold, isRaise  bool
	earliestExpiry   instant
}

// executeOnce returns the remembered reply of an ID, or else that of execute.
func (s *cardState) executeOnce(id int, kind paymentKind, request []any, execute func(*payment) string) string {
	switch p := &s.payments[id]; {
	case p.kind == unusedKind:
		p.kind, p.arguments, p.status = kind, fmt.Sprint(request), "declined"
		p.firstReply = execute(p)
		return p.firstReply
	case p.kind == blockedKind && kind != irreversibleKind:
		return execute(p)
	case p.arguments == fmt.Sprint(request):
		return p.firstReply
	}
	return "IDCONFLICT"
}

// changeCharge changes what p has charged from oldAmount to newAmount.
func (s *cardState) changeCharge(p *payment, oldAmount, newAmount int) {
	cardChange := max(newAmount-oldAmount, -p.cardCharge)
	s.balance, p.cardCharge = s.balance-cardChange, p.cardCharge+cardChange
	if p.kind == authorizationKind {
		s.hasSwipesKey = s.hasSwipesKey || newAmount > 0
		s.total -= newAmount - oldAmount
		s.swipes -= min(newAmount, 1) - min(oldAmount, 1)
	}
}

func (s *cardState) changeAmount(p *payment, change int) {
	s.changeCharge(p, p.amount, p.amount+change)
	p.amount += change
}

func (s *cardState) applyAuthorization(p *payment, a authorization, keys cardKeys) string {
	formatDecision := func(approval, amount int, reason string, key any) string {
		swipes := s.swipes
		if p.kind == blockedKind && !s.hasSwipesKey {
			swipes = 0
		}
		return fmt.Sprint([]any{approval, amount, reason, key, []int{s.balance, s.total, swipes, 0}})
	}
	minBalance := a.amount
	if a.mode == "PARTIAL" {
		minBalance = 1
	}
	switch {
	case p.kind == blockedKind:
		return formatDecision(0, 0, "voided", nil)
	case a.isRaise && s.payments[a.raisedID].status != "held":
		return "NOHOLD"
	case a.mode == "FORCE":
	case s.isFrozen:
		return formatDecision(0, 0, "blocked", keys.frozen)
	case s.balance < minBalance:
		return formatDecision(0, 0, "insufficient", keys.card)
	case s.swipes < min(a.amount, 1):
		return formatDecision(0, 0, "insufficient", keys.swipes)
	}
	amount, reason, limitingKey := a.amount, "approved", any(nil)
	if a.mode == "PARTIAL" && s.balance < amount {
		amount, reason, limitingKey = s.balance, "partial", keys.card
	}
	if p.status = "approved"; a.isRaise {
		p.amount, p.raisedID = amount, a.raisedID
		p = &s.payments[a.raisedID]
	}
	if a.isHold {
		p.status, p.earliestExpiry = "held", a.earliestExpiry
	}
	s.changeAmount(p, amount)
	return formatDecision(1, amount, reason, limitingKey)
}

func (s *cardState) applyDebit(p *payment, amount int, isForced bool) string {
	if p.kind == blockedKind || s.balance < amount && !isForced {
		return fmt.Sprint([]int{0, s.balance})
	}
	p.status = "approved"
	s.changeAmount(p, amount)
	return fmt.Sprint([]int{1, s.balance})
}

func (s *cardState) applyCredit(p *payment, amount int) string {
	p.status, p.amount, s.balance = "approved", amount, s.balance+amount
	return fmt.Sprint([]int{1, s.balance})
}

// applySet is SET with GET and ID.
func (s *cardState) applySet(p *payment, balance int) string {
	for i := range s.payments {
		s.payments[i].cardCharge = 0
	}
	previousBalance := s.balance
	p.status, s.balance = "approved", balance
	return fmt.Sprint(previousBalance)
}

func (s *cardState) applyCapture(id, amount int) string {
	p, reply := &s.payments[id], fmt.Sprint([]any{"captured", amount})
	switch {
	case p.captureReply == reply:
		return reply
	case p.status == "captured":
		return "IDCONFLICT"
	case p.status == "held":
		s.changeCharge(p, p.amount, amount)
	case p.status == "expired":
		s.changeCharge(p, 0, amount)
	default:
		return "NOHOLD"
	}
	p.status, p.amount, p.captureReply = "captured", amount, reply
	return reply
}

func (s *cardState) applyVoid(id int) string {
	p := &s.payments[id]
	switch {
	case p.kind == unusedKind:
		*p = payment{kind: blockedKind, status: "voided", voidReply: p.formatOutcome()}
		return p.voidReply
	case p.kind == irreversibleKind:
		return "IDCONFLICT"
	case p.status == "voided":
		return p.voidReply
	case p.status == "declined":
		return p.formatOutcome()
	case p.kind == raiseKind && s.payments[p.raisedID].status == "held":
		s.changeAmount(&s.payments[p.raisedID], -p.amount)
	case p.kind == raiseKind, p.status == "expired":
		p.amount = 0
	default:
		s.changeCharge(p, p.amount, 0)
	}
	p.status = "voided"
	p.voidReply = p.formatOutcome()
	return p.voidReply
}

// listExpiries returns s after each subset of the expiries that may have happened by now.
func (s cardState) listExpiries(now instant) []cardState {
	states := []cardState{s}
	for id, p := range s.payments {
		if !p.isExpiring() || now < p.earliestExpiry {
			continue
		}
		for _, state := range states {
			state.changeCharge(&state.payments[id], p.amount, 0)
			state.payments[id].status = "expired"
			states = append(states, state)
		}
	}
	return states
}
