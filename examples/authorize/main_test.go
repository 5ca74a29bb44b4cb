package main

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
)

const badMessages = `
{"type": "authorize", "id": "old", "time": "2020-01-01T00:00:00Z", "account": "7", "card": "42", "amount": 1}
{"type": "authorize", "id": "hotel", "time": "NOW", "account": "7", "card": "42", "amount": 1}
{"type": "authorize", "id": "negative", "time": "NOW", "account": "7", "card": "42", "amount": -1}
{"type": "authorize", "id": "other", "time": "NOW", "account": "7", "card": "43", "amount": 1}
{"type": "capture", "id": "lost", "time": "NOW", "account": "7", "card": "42", "amount": 1}
{"type": "balance", "id": "b2", "time": "NOW", "account": "7", "card": "42"}
`

const expectedAnswers = `open o1: opened
open o2: opened
authorize hotel: approved 20000
increment night2: approved 10000
capture hotel: captured 28000
authorize laptop: declined: insufficient {7}card:42:spend:DATE
authorize taxi: approved 1500
reverse taxi: voided 1500
reverse delayed: unknown 0
authorize delayed: declined: already reversed
freeze f1: done
authorize coffee: declined: blocked {7}card:42:frozen
unfreeze f1: done
change-limit c1: available 30000
balance b1: available 72000
authorize old: reconcile: the message is older than 30m0s
authorize hotel: invalid: another message had this ID
authorize negative: invalid: amount -1 is out of range for type "authorize"
authorize other: declined: unknown card or account
capture lost: reconcile: the authorization is unknown
balance b2: available 30000
`

func TestRepeatedMessagesGetTheSameAnswers(t *testing.T) {
	addresses := testcluster.Start(t, testcluster.Options{ReplicaCount: 1}).GetAddresses()
	messages, err := os.ReadFile("messages.jsonl")
	require.NoError(t, err)
	now := time.Now().UTC()
	times := strings.NewReplacer("NOW", now.Format(time.RFC3339), "DATE", now.Format(time.DateOnly))
	for range 2 {
		var actual strings.Builder
		service := issuer{hold: time.Hour, dailyLimit: 50_000, dailySwipeCount: 20}
		require.NoError(t, service.serveMessages(addresses, strings.NewReader(times.Replace(string(messages)+badMessages)), &actual))
		require.Equal(t, times.Replace(expectedAnswers), actual.String())
	}
}
