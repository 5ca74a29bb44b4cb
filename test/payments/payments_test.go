// Package payments compares a running cluster with the guide and with the reference model, through the Go client.
package payments

import (
	"errors"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/client"
	"github.com/bellhaven-pay/leasekv/internal/check/ledger"
	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
)

func startStore(t *testing.T) *client.Client {
	return dialStore(t, testcluster.Start(t, testcluster.Options{}))
}

func dialStore(t *testing.T, cluster *testcluster.Cluster) *client.Client {
	store, err := client.Dial(testcluster.NewContext(t), client.Options{AllowAnyIncarnation: true, Addresses: cluster.GetAddresses()})
	require.NoError(t, err)
	t.Cleanup(func() { store.Close() })
	return store
}

func executeCommand(t *testing.T, store *client.Client, arguments []string, convert func(client.Reply) ledger.Reply) string {
	reply, err := store.Execute(t.Context(), arguments...)
	if serverError, isReply := errors.AsType[*client.ServerError](err); isReply {
		return string(ledger.ConvertError(serverError.Message))
	}
	assert.NoError(t, err, arguments)
	return string(convert(reply))
}

// ttlPattern matches about a week in milliseconds.
var ttlPattern = regexp.MustCompile(`\b604\d{6}\b`)

var exchangePattern = regexp.MustCompile(`(?m)^> ([^#\n]+)(# later)?\n(.+)$`)

func TestGuideShowsTheActualReplies(t *testing.T) {
	guide, err := os.ReadFile("../../docs/spending-limits.md")
	require.NoError(t, err)
	store, exchanges := startStore(t), exchangePattern.FindAllStringSubmatch(string(guide), -1)
	require.Len(t, exchanges, max(1, strings.Count(string(guide), "\n> ")))
	for _, exchange := range exchanges {
		getReply := func() string {
			return ttlPattern.ReplaceAllString(executeCommand(t, store, strings.Fields(exchange[1]), ledger.ConvertReply), "604800000")
		}
		if isDelayed, expected := exchange[2] != "", exchange[3]; isDelayed {
			testcluster.WaitForValue(t, expected, getReply)
		} else {
			require.Equal(t, expected, getReply(), exchange[1])
		}
	}
}

// account is the model of the keys of one generator.
type account struct {
	model     *ledger.State
	generator *ledger.Generator
}

func newAccounts(count int) (accounts []account) {
	for seed := range count {
		generator := ledger.NewGenerator(uint64(seed), "{"+strconv.Itoa(seed)+"}", func() time.Duration { return time.Hour })
		accounts = append(accounts, account{ledger.NewState(), generator})
	}
	return accounts
}

// compareAccounts sends the next writeCount writes of each account, and then reads all of its balances and holds.
func compareAccounts(t *testing.T, store *client.Client, accounts []account, writeCount int) {
	var workers sync.WaitGroup
	for _, current := range accounts {
		workers.Go(func() {
			var commands []ledger.Command
			for range writeCount {
				commands = append(commands, current.generator.DrawWrite(), current.generator.DrawRead())
			}
			for _, command := range append(commands, current.generator.ListAuditReads()...) {
				actual := executeCommand(t, store, command.ListArguments(), command.ConvertReply)
				if !assert.EqualValues(t, current.model.ExecuteCommand(&command, 0), actual, command.String()) {
					return
				}
			}
		})
	}
	workers.Wait()
}

// The simulator bypasses the parsing of commands and the encoding of replies, which this test covers.
func TestServerAgreesWithTheModel(t *testing.T) {
	const accountCount, writeCount = 100, 150
	compareAccounts(t, startStore(t), newAccounts(accountCount), writeCount)
}

func TestTypedMethodsSendEveryOption(t *testing.T) {
	store, ctx := startStore(t), testcluster.NewContext(t)
	expectResult := func(expected any) func(any, error) {
		return func(actual any, err error) {
			t.Helper()
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
	}
	const card, swipes, attempts, frozen = "{1}card", "{1}swipes", "{1}attempts", "{1}frozen"
	type result = client.AuthorizationResult
	authorize := func(authorization client.Authorization) (result, error) {
		initial := &client.InitialBalance{Limit: 5, TTL: time.Hour}
		authorization.Limits = []client.Limit{{Key: card}, {Key: swipes, Unit: client.UnitPayments, Initial: initial}, {Key: attempts, Unit: client.UnitAttempts, Initial: initial}}
		authorization.BlockingKeys = []string{frozen}
		return store.Authorize(ctx, authorization)
	}
	// The second pass repeats every request ID.
	for range 2 {
		expectResult(client.Balance{Limit: 100, Available: 100})(store.SetLimit(ctx, card, 100, "open"))
		expectResult(result{IsApproved: true, Amount: 60, Reason: client.ReasonApproved, Available: []int64{40, 4, 4}})(
			authorize(client.Authorization{RequestID: "hotel", Amount: 60, Hold: time.Hour}))
		expectResult(result{IsApproved: true, Amount: 40, Reason: client.ReasonPartial, Key: card, Available: []int64{0, 4, 3}})(
			authorize(client.Authorization{RequestID: "night", Amount: 60, RaisedHoldID: "hotel", AllowsPartial: true}))
		expectResult(client.Settlement{Status: client.StatusHeld, Settled: 90, Held: 10, Changes: []client.BalanceChange{
			{Key: card, SpentChange: 90, HeldChange: -90}, {Key: swipes, SpentChange: 1, HeldChange: -1, Available: 4},
		}})(store.Capture(ctx, client.Capture{Key: card, HoldID: "hotel", RequestID: "bill", Amount: 90, HasMore: true}))
		expectResult(true)(store.SetWithOptions(ctx, frozen, nil, client.SetOptions{RequestID: "freeze"}))
		expectResult(result{Reason: client.ReasonBlocked, Key: frozen, Available: []int64{0, 4, 2}})(authorize(client.Authorization{RequestID: "verify"}))
		expectResult(result{IsApproved: true, Amount: 30, Reason: client.ReasonApproved, Available: []int64{-30, 3, 1}})(
			authorize(client.Authorization{RequestID: "offline", Amount: 30, IsForced: true}))
		expectResult(client.Settlement{Status: client.StatusApproved, Released: 25, Changes: []client.BalanceChange{
			{Key: card, SpentChange: -25, Available: -5}, {Key: swipes, Available: 3},
		}})(store.Void(ctx, client.Void{Key: card, TargetID: "offline", RequestID: "correction", MaxAmount: 25}))
		expectResult(client.Outcome{Status: client.StatusHeld, Settled: 90, Held: 10, Amount: 60, Command: "authorize"})(store.GetOutcome(ctx, card, "hotel"))
		settlement, err := store.Capture(ctx, client.Capture{Key: card, HoldID: "verify", RequestID: "stray", Amount: 1})
		require.ErrorIs(t, err, client.ErrNoHold)
		require.Equal(t, client.StatusDeclined, settlement.Status)
	}
	require.ErrorIs(t, store.Set(ctx, card, nil), client.ErrHeld)
	balance, _, err := store.GetBalance(ctx, card)
	expectResult(client.Balance{Limit: 100, Spent: 95, Held: 10, Available: -5})(balance, err)
	ttl, _, err := store.GetTTL(ctx, swipes)
	require.NoError(t, err)
	require.InDelta(t, time.Hour, ttl, float64(testcluster.Timeout))
}

func TestListHoldsReadsEveryPage(t *testing.T) {
	const holdCount = 350
	store, ctx := startStore(t), testcluster.NewContext(t)
	var expected, actual []client.Hold
	var requests sync.WaitGroup
	for number := range int64(holdCount) {
		hold := client.Hold{ID: strconv.FormatInt(number, 10), Held: number, TTL: time.Hour, HeldByKey: map[string]int64{"card": number}}
		expected = append(expected, hold)
		requests.Go(func() {
			limits := []client.Limit{{Key: "card", Initial: &client.InitialBalance{Limit: holdCount * holdCount}}}
			_, err := store.Authorize(ctx, client.Authorization{RequestID: hold.ID, Amount: number, Hold: hold.TTL, Limits: limits})
			assert.NoError(t, err)
		})
	}
	requests.Wait()
	for hold, err := range store.ListHolds(ctx, "card") {
		require.NoError(t, err)
		hold.TTL = hold.TTL.Round(time.Hour)
		actual = append(actual, hold)
	}
	require.ElementsMatch(t, expected, actual)
}
