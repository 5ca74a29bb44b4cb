package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"
)

// On each shard, each route pays with one card after another. An authorization charges the card, the route's
// total, and the account that all routes share. So the account has always lost as much as all totals together.
const (
	initialTotal    = 1_000_000_000
	commandsPerCard = 50
)

type cardKeys struct{ card, total, swipes, frozen, account string }

// paymentCommand is a request that is safe to resend, and its effect. apply returns the expected reply.
type paymentCommand struct {
	request []any
	apply   func(*cardState) string
}

// card is the history of one card. It has one client, which resolves each command before it sends the next.
type card struct {
	keys          cardKeys
	initialSwipes int
	// hasRaises excludes SET and a low swipe limit, because the manual does not say how they combine with a raise.
	hasRaises, hasFreeze bool
	usedIDCount          int
	commands             []paymentCommand
	// states are the states that the replies permit. They differ in which holds have expired.
	states     map[cardState]bool
	transcript []string
	end        instant
}

// getPaymentKey returns the total of a route, or the shared account for loadRouteCount.
func (r *shardRecord) getPaymentKey(index int) string {
	return fmt.Sprintf("total:{%s}:%d", r.keys[0], index)
}

func newCard(keys cardKeys, total int, hasRaises bool) *card {
	c := &card{keys: keys, hasRaises: hasRaises, initialSwipes: 3}
	if hasRaises {
		c.initialSwipes = paymentIDCount
	}
	c.states = map[cardState]bool{{total: total, swipes: c.initialSwipes}: true}
	return c
}

// drawID returns an unused ID with the given probability. The last ID always stays unused.
func (c *card) drawID(random *rand.Rand, unusedProbability float64) int {
	if c.usedIDCount < paymentIDCount-1 && random.Float64() < unusedProbability {
		c.usedIDCount++
		return c.usedIDCount - 1
	}
	return random.IntN(c.usedIDCount)
}

func newRememberedCommand(id int, kind paymentKind, request []any, execute func(*cardState, *payment) string) paymentCommand {
	return paymentCommand{request, func(s *cardState) string {
		return s.executeOnce(id, kind, request, func(p *payment) string { return execute(s, p) })
	}}
}

func (c *card) newSet(id, balance int) paymentCommand {
	return newRememberedCommand(id, irreversibleKind, []any{"SET", c.keys.card, balance, "GET", "ID", id},
		func(s *cardState, p *payment) string { return s.applySet(p, balance) })
}

func (c *card) newCreation(balance int) paymentCommand {
	c.usedIDCount = 1
	return newRememberedCommand(0, irreversibleKind, []any{"SET", c.keys.card, balance, "NX", "ID", 0},
		func(s *cardState, p *payment) string { s.applySet(p, balance); return "OK" })
}

func (c *card) newOutcome(id int) paymentCommand {
	return paymentCommand{[]any{"OUTCOME", c.keys.card, id}, func(s *cardState) string { return s.payments[id].formatOutcome() }}
}

func (c *card) newBalanceRead() paymentCommand {
	return paymentCommand{[]any{"MGET", c.keys.card, c.keys.total}, func(s *cardState) string { return fmt.Sprint([]int{s.balance, s.total}) }}
}

func (c *card) drawAuthorization(random *rand.Rand, amount int) paymentCommand {
	a, kind := authorization{amount: amount, mode: []string{"", "", "PARTIAL", "FORCE"}[random.IntN(4)]}, authorizationKind
	id := c.drawID(random, 0.85)
	options := []any{"INIT", 3, c.initialSwipes, receiptTTLSeconds, "COUNT", 3, "UNLESS", 4}
	switch choice := random.IntN(12); {
	case choice == 0:
		a = authorization{}
	case choice < 4:
		a.isHold, a.earliestExpiry, options = true, getInstant()+time.Second, append(options, "HOLD", 1)
	case choice < 7:
		a.isHold, options = true, append(options, "HOLD", receiptTTLSeconds)
	case choice < 11 && c.hasRaises && id > 0:
		a.isRaise, a.raisedID, kind = true, max(0, id-1-random.IntN(3)), raiseKind
		options = append(options, "RAISE", a.raisedID)
		if a.isHold = choice < 9; a.isHold {
			options = append(options, "HOLD", receiptTTLSeconds)
		}
	}
	if a.mode != "" {
		options = append(options, a.mode)
	}
	request := append([]any{"AUTHORIZE", 5, c.keys.card, c.keys.total, c.keys.swipes, c.keys.frozen, c.keys.account, a.amount, id}, options...)
	command := newRememberedCommand(id, kind, request, func(s *cardState, p *payment) string { return s.applyAuthorization(p, a, c.keys) })
	if random.IntN(4) == 0 {
		command.request = append([]any{"FCALL", "authorize"}, request[1:]...)
	}
	return command
}

// drawFreeze freezes the card the first time, and ends that freeze afterwards.
func (c *card) drawFreeze() paymentCommand {
	if c.hasFreeze {
		return paymentCommand{[]any{"DELIFEQ", c.keys.frozen, 1}, func(s *cardState) string { s.isFrozen = false; return "OK" }}
	}
	c.hasFreeze = true
	return paymentCommand{[]any{"SET", c.keys.frozen, 1, "ID", 1}, func(s *cardState) string {
		s.isFrozen, s.wasFrozen = s.isFrozen || !s.wasFrozen, true
		return "OK"
	}}
}

func (c *card) drawCommand(random *rand.Rand) paymentCommand {
	switch choice, amount := random.IntN(30), 1+random.IntN(50); {
	case choice < 10:
		return c.drawAuthorization(random, amount)
	case choice < 15:
		// A CAPTURE of an ID that is used later could be executed again by a delayed duplicate.
		id := c.drawID(random, 0)
		if random.IntN(10) == 0 {
			id = paymentIDCount - 1
		}
		amount -= amount % 10
		return paymentCommand{[]any{"CAPTURE", c.keys.card, amount, id}, func(s *cardState) string { return s.applyCapture(id, amount) }}
	case choice < 19:
		id := c.drawID(random, 0.25)
		return paymentCommand{[]any{"VOID", c.keys.card, id}, func(s *cardState) string { return s.applyVoid(id) }}
	case choice < 21:
		id, isForced := c.drawID(random, 0.7), choice == 20
		request := []any{"DEBIT", c.keys.card, amount, id}
		if isForced {
			request = append(request, "FORCE")
		}
		return newRememberedCommand(id, debitKind, request, func(s *cardState, p *payment) string { return s.applyDebit(p, amount, isForced) })
	case choice == 21:
		id := c.drawID(random, 0.7)
		return newRememberedCommand(id, irreversibleKind, []any{"CREDIT", c.keys.card, amount, id},
			func(s *cardState, p *payment) string { return s.applyCredit(p, amount) })
	case choice == 22 && !c.hasRaises:
		return c.newSet(c.drawID(random, 0.7), 4*amount)
	case choice == 23 && len(c.commands) > commandsPerCard/3:
		return c.drawFreeze()
	case choice < 26:
		return c.newOutcome(random.IntN(c.usedIDCount + 1))
	case choice < 28:
		return c.newBalanceRead()
	}
	return c.commands[random.IntN(len(c.commands))]
}

// formatPaymentReply omits what the model cannot know: the shared account, and whether a resent DELIFEQ found its key.
func formatPaymentReply(reply *redis.Cmd) string {
	text := formatReply(reply)
	if reply.Name() == "delifeq" && reply.Err() == nil {
		return "OK"
	}
	if strings.HasSuffix(text, "]]") {
		return text[:strings.LastIndex(text, " ")] + "]]"
	}
	return text
}

// acceptReply keeps the states that explain a final reply, and reports a violation of p if none does.
func (c *card) acceptReply(command paymentCommand, reply *redis.Cmd, p promise, result *report) {
	actual, successors := formatPaymentReply(reply), map[cardState]bool{}
	var expected []string
	for earlierState := range c.states {
		for _, state := range earlierState.listExpiries(getInstant()) {
			if expected = append(expected, command.apply(&state)); expected[len(expected)-1] == actual {
				successors[state] = true
			}
		}
	}
	if len(successors) > 0 {
		result.addEvidence(p, 1)
	} else if len(c.states) > 0 {
		result.addViolation(p, "at %v: expected one of %q, actual %v, after %q", getInstant(), expected, reply, c.transcript)
	}
	c.states = successors
}

// findExpiringHold returns the ID of a short hold that may still be open, or -1.
func (c *card) findExpiringHold() int {
	for state := range c.states {
		if id := slices.IndexFunc(state.payments[:], payment.isExpiring); id >= 0 {
			return id
		}
	}
	return -1
}

func (a *audit) createTotals(ctx context.Context, record *shardRecord) error {
	var requests [][]any
	for i := range loadRouteCount + 1 {
		requests = append(requests, []any{"SET", record.getPaymentKey(i), initialTotal, "NX"})
	}
	if err := a.resolveRequests(ctx, a.writer, requests, func(int, *redis.Cmd) {}); err != nil {
		return err
	}
	return waitUntil(ctx, fmt.Sprint("feature version 3 of shard ", record.index), func() bool {
		return a.writer.Do(ctx, "VOID", record.getPaymentKey(0), "feature").Err() == nil
	})
}

// runPayments uses cards until loadCtx ends, or a reply contradicts the model.
func (a *audit) runPayments(ctx, loadCtx context.Context, record *shardRecord, source readSource, random *rand.Rand) error {
	for total := initialTotal; loadCtx.Err() == nil; {
		key := fmt.Sprintf("card:{%s}:%d", record.keys[0], a.requestCount.Add(1))
		keys := cardKeys{key, record.getPaymentKey(int(source.route)), key + ":swipes", key + ":frozen", record.getPaymentKey(loadRouteCount)}
		c := newCard(keys, total, random.IntN(2) == 0)
		if err := a.useCard(ctx, loadCtx, record, source, c, random); err != nil || len(c.states) == 0 {
			return err
		}
		for state := range c.states {
			total = state.total
		}
		c.end, c.commands, c.transcript = getInstant(), nil, nil
		record.updateLocked(func() { record.cards = append(record.cards, c) })
	}
	return nil
}

// useCard sends random commands, waits until the short holds have expired, and reads the balances.
func (a *audit) useCard(ctx, loadCtx context.Context, record *shardRecord, source readSource, c *card, random *rand.Rand) (err error) {
	sendCommand := func(command paymentCommand, p promise) {
		if err != nil {
			return
		}
		record.waitForBoundedClocks(source.route)
		c.commands = append(c.commands, command)
		err = a.resolveRequests(ctx, source, [][]any{command.request}, func(_ int, reply *redis.Cmd) {
			c.acceptReply(command, reply, p, a.report)
			c.transcript = append(c.transcript, reply.String())
		})
	}
	sendCommand(c.newCreation(50+random.IntN(200)), promisePayments)
	for err == nil && len(c.commands) < commandsPerCard && sleepFor(loadCtx, pollInterval) {
		sendCommand(c.drawCommand(random), promisePayments)
	}
	deadline := getInstant() + settleTimeout
	for id := c.findExpiringHold(); err == nil && id >= 0 && sleepFor(ctx, pollInterval); id = c.findExpiringHold() {
		if sendCommand(c.newOutcome(id), promisePayments); getInstant() > deadline {
			a.report.addViolation(promiseConservation, "%s: the hold %d of 1 s was still open after %v", c.keys.card, id, settleTimeout)
			break
		}
	}
	sendCommand(c.newBalanceRead(), promiseConservation)
	return err
}

func (r *shardRecord) buildTotalsRequest() []any {
	request := []any{"MGET"}
	for i := range loadRouteCount + 1 {
		request = append(request, r.getPaymentKey(i))
	}
	return request
}

func (a *audit) runTotalsReader(ctx context.Context, record *shardRecord, client sender) {
	for sleepFor(ctx, pollInterval) {
		if reply := client.sendPipeline(ctx, [][]any{record.buildTotalsRequest()})[0]; reply.Err() == nil {
			checkConservation(reply, promiseConservation, a.report)
		}
	}
}

// checkConservation takes the reply to buildTotalsRequest.
func checkConservation(reply *redis.Cmd, p promise, result *report) {
	values, _ := reply.Slice()
	expected := initialTotal
	for _, value := range values[:min(len(values), loadRouteCount)] {
		total, _ := strconv.Atoi(fmt.Sprint(value)) // Any other value counts as 0, which fails the comparison.
		expected -= initialTotal - total
	}
	if len(values) != loadRouteCount+1 || values[loadRouteCount] != strconv.Itoa(expected) {
		result.addViolation(p, "at %v: expected the balance %d in the last key, actual %v", getInstant(), expected, reply)
	} else if expected != initialTotal {
		result.addEvidence(p, 1)
	}
}

// readCards compares the totals, and the balance and outcomes of each card that was last used before end.
func (a *audit) readCards(ctx context.Context, client sender, record *shardRecord, end instant, p promise) error {
	for _, c := range record.cards {
		if c.end > end {
			continue
		}
		commands := []paymentCommand{{[]any{"GET", c.keys.card}, func(s *cardState) string { return fmt.Sprint(s.balance) }}}
		requests := [][]any{commands[0].request}
		for id := range paymentIDCount {
			commands = append(commands, c.newOutcome(id))
			requests = append(requests, commands[id+1].request)
		}
		if err := a.resolveRequests(ctx, client, requests, func(i int, reply *redis.Cmd) { c.acceptReply(commands[i], reply, p, a.report) }); err != nil {
			return err
		}
	}
	return a.resolveRequests(ctx, client, [][]any{record.buildTotalsRequest()}, func(_ int, reply *redis.Cmd) { checkConservation(reply, p, a.report) })
}
