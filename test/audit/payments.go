package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"
)

// This file checks P8 with concurrent payments on shared cards. Each payment charges one card and the total of all cards.
const (
	sharedCardCount  = 2
	sharedCardLimit  = 1_000_000_000
	maxOpenHoldCount = 40
	paymentInterval  = 200 * time.Millisecond
)

type balance struct{ Limit, Spent, Held, Available int64 }

type openHold struct {
	card   int
	id     string
	amount int64
}

// ledger holds what the replies to the payments of one shardRecord add up to.
type ledger struct {
	mutex sync.Mutex
	// keys are the cards, and then their total.
	keys      [sharedCardCount + 1]string
	spent     [sharedCardCount]int64
	openHolds []openHold
	// requestIDs are those of all answered requests. expiringIDs are the holds that were left to expire.
	requestIDs, expiringIDs []string
	// finalBalances are read after the last expiry.
	finalBalances []balance
}

func newLedger(tag string) *ledger {
	l := &ledger{}
	for i := range sharedCardCount {
		l.keys[i] = fmt.Sprintf("card:{%s}:%d", tag, i)
	}
	l.keys[sharedCardCount] = fmt.Sprintf("total:{%s}", tag)
	return l
}

func (l *ledger) updateLocked(update func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	update()
}

func (l *ledger) computeBalances() []balance {
	balances := make([]balance, len(l.keys))
	for card, spent := range l.spent {
		b := balance{Limit: sharedCardLimit, Spent: spent}
		for _, hold := range l.openHolds {
			if hold.card == card {
				b.Held += hold.amount
			}
		}
		b.Available = b.Limit - b.Spent - b.Held
		total := balances[sharedCardCount]
		balances[card], balances[sharedCardCount] = b, balance{total.Limit + b.Limit, total.Spent + b.Spent, total.Held + b.Held, total.Available + b.Available}
	}
	return balances
}

// payer sends the payments of one goroutine.
type payer struct {
	*audit
	ledger  *ledger
	random  *rand.Rand
	senders []sender
}

func (a *audit) newPayer(record *shardRecord, random *rand.Rand) *payer {
	p := &payer{audit: a, ledger: record.ledger, random: random}
	for _, loadPath := range loadPaths {
		p.senders = append(p.senders, a.clientSet.newWriter(loadPath, random))
	}
	return p
}

func (p *payer) newRequestID() string { return fmt.Sprint("payment-", p.requestCount.Add(1)) }

// sendPayment resolves request on two paths. Both replies must be equal, and begin with the expected elements.
func (p *payer) sendPayment(ctx context.Context, id string, expected []any, request ...any) error {
	var firstReply string
	for range 2 {
		s := p.senders[p.random.IntN(len(p.senders))]
		err := p.resolveRequests(ctx, s, [][]any{request}, func(_ int, reply *redis.Cmd) {
			elements, _ := reply.Slice()
			if len(elements) < len(expected) || fmt.Sprint(elements[:len(expected)]) != fmt.Sprint(expected) {
				p.report.addViolation(promiseConservation, "at %v: expected a reply that begins with %v, actual %v from %s", getInstant(), expected, reply, s.path)
			}
			if firstReply == "" {
				firstReply = formatReply(reply)
			} else if p.report.addEvidence(promiseSingleDebit, 1); formatReply(reply) != firstReply {
				p.report.addViolation(promiseSingleDebit, "at %v: expected the first reply %s, actual %v from %s", getInstant(), firstReply, reply, s.path)
			}
		})
		if err != nil {
			return err
		}
	}
	p.ledger.updateLocked(func() { p.ledger.requestIDs = append(p.ledger.requestIDs, id) })
	return nil
}

func (p *payer) createCards(ctx context.Context) error {
	for i, b := range p.ledger.computeBalances() {
		id := p.newRequestID()
		if err := p.sendPayment(ctx, id, []any{b.Limit, 0, 0, b.Limit}, "SETLIMIT", p.ledger.keys[i], b.Limit, id); err != nil {
			return err
		}
	}
	return nil
}

func (p *payer) authorizeHold(ctx context.Context, holdSeconds int) (openHold, error) {
	hold := openHold{p.random.IntN(sharedCardCount), p.newRequestID(), 1 + p.random.Int64N(100)}
	return hold, p.sendPayment(ctx, hold.id, []any{1, hold.amount, "approved"},
		"AUTHORIZE", 2, p.ledger.keys[hold.card], p.ledger.keys[sharedCardCount], hold.amount, hold.id, "HOLD", holdSeconds)
}

// runPayments keeps many holds open, so that they outlast failovers and moves before they are settled.
func (p *payer) runPayments(ctx, loadCtx context.Context) (err error) {
	for l := p.ledger; err == nil && sleepFor(loadCtx, paymentInterval); {
		var hold openHold
		switch p.random.IntN(6) {
		case 0:
			id := p.newRequestID()
			err = p.sendPayment(ctx, id, []any{0}, "DEBIT", l.keys[0], sharedCardLimit+1, id)
		case 1:
			hold, err = p.authorizeHold(ctx, 1)
			l.updateLocked(func() { l.expiringIDs = append(l.expiringIDs, hold.id) })
		default:
			if hold, err = p.authorizeHold(ctx, receiptTTLSeconds); err == nil {
				l.updateLocked(func() { l.openHolds = append(l.openHolds, hold) })
				err = p.settleRandomHold(ctx)
			}
		}
	}
	return err
}

func (p *payer) settleRandomHold(ctx context.Context) error {
	l, hold := p.ledger, openHold{}
	l.updateLocked(func() {
		if index := p.random.IntN(maxOpenHoldCount); index < len(l.openHolds) {
			hold = l.openHolds[index]
			l.openHolds = slices.Delete(l.openHolds, index, index+1)
		}
	})
	if hold.id == "" {
		return nil
	}
	id := p.newRequestID()
	if p.random.IntN(3) == 0 {
		return p.sendPayment(ctx, id, []any{"voided", 0, hold.amount, 0}, "VOID", l.keys[hold.card], hold.id, id)
	}
	settled := 1 + p.random.Int64N(hold.amount)
	l.updateLocked(func() { l.spent[hold.card] += settled })
	return p.sendPayment(ctx, id, []any{"captured", settled, hold.amount - settled, 0}, "CAPTURE", l.keys[hold.card], hold.id, settled, id)
}

// runLedgerReader expects that the cards add up to their total in each read.
func (a *audit) runLedgerReader(ctx context.Context, l *ledger, random *rand.Rand) {
	request := []any{"MGET"}
	for _, key := range l.keys {
		request = append(request, key)
	}
	for sleepFor(ctx, pollInterval) {
		reply := a.clientSet.newReader(loadPaths[random.IntN(len(loadPaths))], random).sendRequest(ctx, request...)
		if !isRetryableReply(reply) {
			checkCardSum(reply, a.report)
		}
	}
}

func checkCardSum(reply *redis.Cmd, result *report) {
	amounts, err := reply.Int64Slice()
	var sum int64
	for _, amount := range amounts[:min(len(amounts), sharedCardCount)] {
		sum += amount
	}
	if err != nil || len(amounts) != sharedCardCount+1 || sum != amounts[sharedCardCount] {
		result.addViolation(promiseConservation, "at %v: expected cards that add up to their total, actual %v", getInstant(), reply)
	}
	result.addEvidence(promiseConservation, 1)
}

// readFinalBalances waits for the holds that expire, and expects the balances that the replies add up to.
func (a *audit) readFinalBalances(ctx context.Context, l *ledger) error {
	var requests [][]any
	for _, key := range l.keys {
		requests = append(requests, []any{"BALANCE", key})
	}
	expected, actual := l.computeBalances(), make([]balance, len(l.keys))
	var err error
	// A hold that was applied twice never expires, so a violation of P7 ends the wait.
	timeoutErr := waitUntil(ctx, "the expiry of the holds on "+l.keys[0], func() bool {
		err = a.resolveRequests(ctx, newRedisSender(clusterPath, a.clientSet.reader), requests, func(i int, reply *redis.Cmd) {
			if amounts, _ := reply.Int64Slice(); len(amounts) == 4 {
				actual[i] = balance{amounts[0], amounts[1], amounts[2], amounts[3]}
			}
		})
		return err != nil || actual[sharedCardCount].Held <= expected[sharedCardCount].Held || a.report.hasViolationOf(promiseSingleDebit)
	})
	if err != nil {
		return err
	}
	if l.finalBalances = actual; !slices.Equal(actual, expected) {
		a.report.addViolation(promiseConservation, "%v: the replies add up to %+v, BALANCE returns %+v", l.keys, expected, actual)
	}
	a.report.addEvidence(promiseConservation, len(l.requestIDs))
	return timeoutErr
}
