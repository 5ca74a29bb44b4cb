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
	cluster := testcluster.Start(t, testcluster.Options{})
	store, err := client.Dial(testcluster.NewContext(t), client.Options{Addresses: cluster.GetAddresses()})
	require.NoError(t, err)
	t.Cleanup(func() { store.Close() })
	return store
}

func executeCommand(t *testing.T, store *client.Client, arguments []string) string {
	reply, err := store.Execute(t.Context(), arguments...)
	if serverError, isReply := errors.AsType[*client.ServerError](err); isReply {
		return string(ledger.ConvertError(serverError.Message))
	}
	assert.NoError(t, err, arguments)
	return string(ledger.ConvertReply(reply))
}

var exchangePattern = regexp.MustCompile(`(?m)^> ([^#\n]+)(# later)?\n(.+)$`)

func TestGuideShowsTheActualReplies(t *testing.T) {
	guide, err := os.ReadFile("../../docs/spending-limits.md")
	require.NoError(t, err)
	store, exchanges := startStore(t), exchangePattern.FindAllStringSubmatch(string(guide), -1)
	require.Len(t, exchanges, max(1, strings.Count(string(guide), "\n> ")))
	for _, exchange := range exchanges {
		getReply := func() string { return executeCommand(t, store, strings.Fields(exchange[1])) }
		if isDelayed, expected := exchange[2] != "", exchange[3]; isDelayed {
			testcluster.WaitForValue(t, expected, getReply)
		} else {
			require.Equal(t, expected, getReply(), exchange[1])
		}
	}
}

// The simulator bypasses the parsing of commands and the encoding of replies, which this test covers.
func TestServerAgreesWithTheModel(t *testing.T) {
	const seedCount, writeCount = 100, 150
	store := startStore(t)
	var seeds sync.WaitGroup
	for seed := range seedCount {
		seeds.Go(func() {
			model := ledger.NewState()
			generator := ledger.NewGenerator(uint64(seed), "{"+strconv.Itoa(seed)+"}", func() time.Duration { return time.Hour })
			for range writeCount {
				for _, command := range []ledger.Command{generator.DrawWrite(), generator.DrawRead()} {
					if !assert.EqualValues(t, model.ExecuteCommand(&command, 0), executeCommand(t, store, command.ListArguments()), command.String()) {
						return
					}
				}
			}
		})
	}
	seeds.Wait()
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
	const card, swipes, frozen = "{1}card", "{1}swipes", "{1}frozen"
	type result = client.AuthorizationResult
	authorize := func(authorization client.Authorization) (result, error) {
		authorization.Limits = []client.Limit{{Key: card}, {Key: swipes, IsCount: true, Initial: &client.InitialBalance{Value: 5, TTL: time.Hour}}}
		authorization.BlockingKeys = []string{frozen}
		return store.Authorize(ctx, authorization)
	}
	// The second pass repeats every request ID.
	for range 2 {
		expectResult(true)(store.SetWithOptions(ctx, card, []byte("100"), client.SetOptions{IfAbsent: true, RequestID: "open"}))
		expectResult(result{IsApproved: true, Amount: 60, Reason: client.ReasonApproved, Remaining: []int64{40, 4}})(
			authorize(client.Authorization{RequestID: "hotel", Amount: 60, Hold: time.Hour}))
		expectResult(result{IsApproved: true, Amount: 40, Reason: client.ReasonPartial, Key: card, Remaining: []int64{0, 4}})(
			authorize(client.Authorization{RequestID: "night", Amount: 60, RaisedHoldID: "hotel", AllowsPartial: true}))
		expectResult(client.Outcome{Status: client.StatusCaptured, Amount: 90})(store.Capture(ctx, card, 90, "hotel"))
		expectResult(true)(store.SetWithOptions(ctx, frozen, nil, client.SetOptions{RequestID: "freeze"}))
		expectResult(result{Reason: client.ReasonBlocked, Key: frozen, Remaining: []int64{10, 4}})(authorize(client.Authorization{RequestID: "verify"}))
		expectResult(result{IsApproved: true, Amount: 30, Reason: client.ReasonApproved, Remaining: []int64{-20, 3}})(
			authorize(client.Authorization{RequestID: "offline", Amount: 30, IsForced: true}))
		expectResult(client.Outcome{Status: client.StatusVoided, Amount: 30})(store.Void(ctx, card, "offline"))
		expectResult(client.Decision{IsApproved: true, Remaining: -5})(store.ForceDebit(ctx, card, 15, "lower"))
		expectResult(client.Outcome{Status: client.StatusDeclined})(store.GetOutcome(ctx, card, "verify"))
	}
	ttl, _, err := store.GetTTL(ctx, swipes)
	require.NoError(t, err)
	require.InDelta(t, time.Hour, ttl, float64(testcluster.Timeout))
}
