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

	capturedAmount, captureCount, limitChange, interruptionCount int64
}

func (c *cardholder) newMessage(messageType, id string, amount int64) message {
	m := c.template
	m.Type, m.ID, m.Amount = messageType, id, amount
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
	authorization, reversal := c.newMessage("authorize", id, amount), c.newMessage("reverse", id, 0)
	approval, returned := fmt.Sprint("approved ", amount), fmt.Sprint("voided ", amount)
	if _, isAnswered := c.trySending(ctx, authorization); !isAnswered && c.random.IntN(2) == 0 {
		c.deliverMessage(ctx, reversal, returned, "voided 0", "unknown 0")
		c.deliverMessage(ctx, authorization, approval, "declined: already reversed")
		return
	}
	c.deliverMessage(ctx, authorization, approval)
	switch c.random.IntN(6) {
	case 0: // The hold expires.
	case 1:
		c.deliverMessage(ctx, reversal, returned, "voided 0")
	case 2:
		c.deliverMessage(ctx, c.newMessage("freeze", id, 0), "done")
		c.deliverMessage(ctx, c.newMessage("authorize", id+"-frozen", 1), "declined: blocked .*:frozen")
		c.deliverMessage(ctx, c.newMessage("unfreeze", id, 0), "done")
	case 3:
		change := 2*amount - 101
		c.deliverMessage(ctx, c.newMessage("change-limit", id+"-limit", change), `available \d+`)
		c.limitChange += change
	default:
		increment := c.newMessage("increment", id+"-increment", 10)
		increment.HoldID, increment.HoldTime = id, authorization.Time
		c.deliverMessage(ctx, increment, "approved 10", "declined: the hold is not open")
		amount = 1 + c.random.Int64N(120)
		c.deliverMessage(ctx, c.newMessage("capture", id, amount), fmt.Sprint("captured ", amount))
		c.capturedAmount, c.captureCount = c.capturedAmount+amount, c.captureCount+1
	}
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
	arguments := strings.Fields(fmt.Sprintf("-hold 1s -daily-limit %[1]d -daily-swipes %[1]d -addresses %s", initialLimit, strings.Join(cluster.GetAddresses(), ",")))
	var cardholders []*cardholder
	var workers sync.WaitGroup
	var paymentCount atomic.Int64
	var isStopping atomic.Bool
	stopWorkers := func() { isStopping.Store(true); workers.Wait() }
	defer stopWorkers()
	for index := range uint64(cardCount) {
		c := &cardholder{
			t: t, random: rand.New(rand.NewPCG(1, index)), process: serviceProcess{arguments: arguments},
			template: message{Time: now, Account: "7", Card: fmt.Sprint(index)},
		}
		cardholders = append(cardholders, c)
		workers.Go(func() {
			defer c.process.killProcess()
			c.deliverMessage(ctx, message{Type: "open", ID: "open", Time: now, Account: "7", Amount: initialLimit}, "opened")
			c.deliverMessage(ctx, c.newMessage("open", "open", initialLimit), "opened")
			for !isStopping.Load() || !t.Failed() && min(c.captureCount, c.interruptionCount) == 0 {
				c.runPayment(ctx, fmt.Sprint(paymentCount.Add(1)))
			}
		})
	}
	injectFaults(t, cluster, &paymentCount)
	stopWorkers()

	expected := map[string]int64{cardholders[0].template.getAccountKey(): initialLimit}
	for _, c := range cardholders {
		t.Logf("card %s: %d captures, %d interrupted messages", c.template.Card, c.captureCount, c.interruptionCount)
		expected[c.template.getAccountKey()] -= c.capturedAmount
		expected[c.template.getLimitKey()] = initialLimit + c.limitChange - c.capturedAmount
		expected[c.template.getDailyKey("spend")] = initialLimit - c.capturedAmount
		expected[c.template.getDailyKey("swipes")] = initialLimit - c.captureCount
	}
	requireFinalBalances(t, cluster, expected)
}

// requireFinalBalances first waits for the expiry of a new hold, which follows that of all earlier ones.
func requireFinalBalances(t *testing.T, cluster *testcluster.Cluster, expected map[string]int64) {
	ctx := testcluster.NewContext(t)
	store, err := client.Dial(ctx, client.Options{Addresses: cluster.GetAddresses()})
	require.NoError(t, err)
	defer store.Close()
	_, err = store.Authorize(ctx, client.Authorization{RequestID: "last", Limits: []client.Limit{{Key: "timer", Initial: &client.InitialBalance{}}}, Hold: 2 * time.Second})
	require.NoError(t, err)
	testcluster.WaitForValue(t, "{expired 0} <nil>", func() string { return fmt.Sprint(store.GetOutcome(ctx, "timer", "last")) })
	actual := map[string]int64{}
	for key := range expected {
		actual[key], _, err = store.GetInteger(ctx, key)
		require.NoError(t, err)
	}
	require.Equal(t, expected, actual)
}
