package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/client"
	"github.com/bellhaven-pay/leasekv/internal/check/injector"
	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/faultapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

const (
	// initialLimit applies to every key. It never runs out, so every answer is predictable.
	initialLimit     = 1_000_000_000
	cardCount        = 4
	paymentsPerFault = 60
)

// cardholder sends the messages of one card, and keeps its books from what it has sent alone.
type cardholder struct {
	t        *testing.T
	random   *rand.Rand
	process  serviceProcess
	template message
	// answerDuration is that of the last answer from a running process.
	answerDuration time.Duration

	capturedAmount, captureCount, limit, interruptionCount int64
}

func (c *cardholder) newMessage(messageType, id string, amount int64) message {
	m := c.template
	m.Type, m.ID, m.Amount = messageType, id, amount
	return m
}

func (c *cardholder) newFollowUp(messageType, targetID, suffix string, amount int64) message {
	m := c.newMessage(messageType, targetID+"-"+suffix, amount)
	m.TargetID = targetID
	return m
}

// trySending kills the service during a quarter of the messages, unless it answers sooner than the last time.
func (c *cardholder) trySending(ctx context.Context, m message) (answer string, isAnswered bool) {
	timeout, isRunning, startTime := testcluster.Timeout, c.process.command != nil, time.Now()
	if isRunning && c.random.IntN(4) == 0 {
		timeout = time.Duration(c.random.Float64() * float64(c.answerDuration))
	}
	answer, err := c.process.sendMessage(ctx, m, timeout)
	if err != nil {
		c.interruptionCount++
	} else if isRunning {
		c.answerDuration = time.Since(startTime)
	}
	return answer, err == nil
}

// deliverMessage repeats m until it is answered. The answer must match one of expectedPatterns.
func (c *cardholder) deliverMessage(ctx context.Context, m message, expectedPatterns ...string) {
	for deadline := time.Now().Add(testcluster.Timeout); time.Now().Before(deadline); {
		if actual, isAnswered := c.trySending(ctx, m); isAnswered {
			assert.Regexp(c.t, "^("+strings.Join(expectedPatterns, "|")+")$", actual, "%+v", m)
			return
		}
	}
	c.t.Errorf("%+v is unanswered after %v", m, testcluster.Timeout)
}

func (c *cardholder) runPayment(ctx context.Context, id string) {
	amount := 1 + c.random.Int64N(100)
	authorization, reversal := c.newMessage("authorize", id, amount), c.newFollowUp("reverse", id, "reversal", 0)
	approval, returned := fmt.Sprint("approved ", amount), fmt.Sprintf("voided, settled 0, released (0|%d)", amount)
	if _, isAnswered := c.trySending(ctx, authorization); !isAnswered && c.random.IntN(2) == 0 {
		c.deliverMessage(ctx, reversal, returned, "unknown, settled 0, released 0")
		c.deliverMessage(ctx, authorization, approval, "declined: already reversed")
		return
	}
	c.deliverMessage(ctx, authorization, approval)
	switch c.random.IntN(6) {
	case 0: // The hold expires.
	case 1:
		c.deliverMessage(ctx, reversal, returned)
	case 2:
		c.deliverMessage(ctx, c.newMessage("freeze", id, 0), "done")
		c.deliverMessage(ctx, c.newMessage("authorize", id+"-frozen", 1), "declined: blocked .*:frozen")
		c.deliverMessage(ctx, c.newFollowUp("unfreeze", id, "unfreeze", 0), "done")
	case 3:
		c.limit = initialLimit - amount
		c.deliverMessage(ctx, c.newMessage("set-limit", id+"-limit", c.limit), `available \d+`)
	case 4:
		shipment := c.newFollowUp("capture", id, "shipment", 1+amount/2)
		shipment.HasMore = true
		c.deliverCapture(ctx, shipment)
		if c.captureCount++; c.random.IntN(2) == 0 {
			c.deliverCapture(ctx, c.newFollowUp("capture", id, "rest", amount/3))
		}
		c.deliverMessage(ctx, reversal, fmt.Sprintf("(voided|captured), settled 0, released (0|%d)", amount-shipment.Amount))
	default:
		increment := c.newFollowUp("increment", id, "increment", 10)
		increment.TargetTime = authorization.Time
		c.deliverMessage(ctx, increment, "approved 10", "declined: the hold is not open")
		c.deliverCapture(ctx, c.newFollowUp("capture", id, "capture", 1+c.random.Int64N(120)))
		c.captureCount++
	}
}

func (c *cardholder) deliverCapture(ctx context.Context, capture message) {
	c.deliverMessage(ctx, capture, fmt.Sprintf(`(held|captured), settled %d, released \d+`, capture.Amount))
	c.capturedAmount += capture.Amount
}

// injectFaults applies each fault for paymentsPerFault payments.
func injectFaults(t *testing.T, cluster *testcluster.Cluster, paymentCount *atomic.Int64) {
	faults := cluster.Faults
	for _, inject := range []func(context.Context, []topology.Node) error{
		func(context.Context, []topology.Node) error { return nil },
		faults.KillAndHold,
		func(_ context.Context, leader []topology.Node) error { return faults.PauseNodes(leader) },
		func(ctx context.Context, leader []topology.Node) error {
			return faults.ApplyChanges(ctx, leader, injector.IsolateNodes(cluster.Topology, leader, faultapi.DirectionBoth))
		},
		func(ctx context.Context, _ []topology.Node) error {
			return faults.KillNodes(ctx, cluster.Topology.Nodes)
		},
	} {
		leader := []topology.Node{cluster.WaitForLeader(0)}
		require.NoError(t, inject(testcluster.NewContext(t), leader))
		expected := paymentCount.Load() + paymentsPerFault
		testcluster.WaitForValue(t, fmt.Sprint(expected), func() string { return fmt.Sprint(min(paymentCount.Load(), expected)) })
		require.NoError(t, faults.HealNodes(testcluster.NewContext(t), leader))
	}
}

func TestNoCardEndsUpWrongWhenTheServiceAndTheNodesFail(t *testing.T) {
	cluster, ctx, now := testcluster.Start(t, testcluster.Options{}), t.Context(), time.Now()
	arguments := strings.Fields(fmt.Sprintf("-allow-any-incarnation -hold 1s -daily-limit %[1]d -daily-swipes %[1]d -hourly-attempts %[1]d -addresses %s", initialLimit, strings.Join(cluster.GetAddresses(), ",")))
	var cardholders []*cardholder
	var workers sync.WaitGroup
	var paymentCount atomic.Int64
	var isStopping atomic.Bool
	stopWorkers := func() { isStopping.Store(true); workers.Wait() }
	defer stopWorkers()
	for index := range uint64(cardCount) {
		c := &cardholder{
			t: t, random: rand.New(rand.NewPCG(1, index)), process: serviceProcess{arguments: arguments},
			template: message{Time: now, Account: "7", Card: fmt.Sprint(index)}, limit: initialLimit,
		}
		cardholders = append(cardholders, c)
		workers.Go(func() {
			defer c.process.killProcess()
			c.deliverMessage(ctx, message{Type: "set-limit", ID: "open", Time: now, Account: "7", Amount: initialLimit}, fmt.Sprint("available ", initialLimit))
			c.deliverMessage(ctx, c.newMessage("set-limit", "open", initialLimit), fmt.Sprint("available ", initialLimit))
			for !isStopping.Load() || !t.Failed() && min(c.captureCount, c.interruptionCount) == 0 {
				c.runPayment(ctx, fmt.Sprint(paymentCount.Add(1)))
			}
		})
	}
	injectFaults(t, cluster, &paymentCount)
	stopWorkers()

	expected, accountAmount := map[string]client.Balance{}, int64(0)
	expectBalance := func(key string, limit, spent int64) {
		expected[key] = client.Balance{Limit: limit, Spent: spent, Available: limit - spent}
	}
	for _, c := range cardholders {
		t.Logf("card %s: %d captures, %d interrupted messages", c.template.Card, c.captureCount, c.interruptionCount)
		accountAmount += c.capturedAmount
		expectBalance(c.template.getAccountKey(), initialLimit, accountAmount)
		expectBalance(c.template.getLimitKey(), c.limit, c.capturedAmount)
		expectBalance(c.template.getDailyKey("spend"), initialLimit, c.capturedAmount)
		expectBalance(c.template.getDailyKey("swipes"), initialLimit, c.captureCount)
	}
	requireFinalBalances(t, cluster, expected)
}

// requireFinalBalances first waits for the expiry of a new hold, which follows that of all earlier ones.
func requireFinalBalances(t *testing.T, cluster *testcluster.Cluster, expected map[string]client.Balance) {
	ctx := testcluster.NewContext(t)
	store, err := client.Dial(ctx, client.Options{AllowAnyIncarnation: true, Addresses: cluster.GetAddresses()})
	require.NoError(t, err)
	defer store.Close()
	_, err = store.Authorize(ctx, client.Authorization{RequestID: "last", Limits: []client.Limit{{Key: "timer", Initial: &client.InitialBalance{}}}, Hold: 2 * time.Second})
	require.NoError(t, err)
	testcluster.WaitForValue(t, "{expired 0 0 0 0 authorize} <nil>", func() string { return fmt.Sprint(store.GetOutcome(ctx, "timer", "last")) })
	actual := map[string]client.Balance{}
	for key := range expected {
		actual[key], _, err = store.GetBalance(ctx, key)
		require.NoError(t, err)
	}
	require.Equal(t, expected, actual)
}
