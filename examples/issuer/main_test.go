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
{"type": "capture", "id": "late", "target_id": "lost", "time": "NOW", "account": "7", "card": "42", "amount": 1}
{"type": "reverse", "id": "incomplete", "time": "NOW", "account": "7", "card": "42"}
`

const expectedAnswers = `"l1": available 100000
"l2": available 60000
"hotel": approved 20000
"night2": approved 10000
"checkout": captured, settled 28000, released 2000
"laptop": declined: insufficient {7}card:42:spend:DATE
"order": approved 9000
"parcel1": held, settled 3000, released 0
"parcel2": held, settled 3000, released 0
"sold-out": voided, settled 0, released 3000
"timeout": unknown, settled 0, released 0
"delayed": declined: already reversed
"f1": done
"coffee": declined: blocked {7}card:42:frozen
"u1": done
"taxi": approved 1500
"eighth": declined: insufficient {7}card:42:attempts:DATETHOUR
"repayment": available 68500
"s1": limit 60000, posted 34000, pending 1500 ["taxi" 1500]
"s2": limit 100000, posted 30000, pending 1500 []
"old": reconcile: the message is older than 30m0s
"hotel": invalid: another message had this ID
"negative": invalid: amount -1 is negative
"other": declined: unknown card or account
"late": reconcile: the authorization is unknown
"incomplete": invalid: target_id "" or target_time is missing, or does not belong to type "reverse"
`

func TestRepeatedMessagesGetTheSameAnswers(t *testing.T) {
	addresses := testcluster.Start(t, testcluster.Options{ReplicaCount: 1}).GetAddresses()
	messages, err := os.ReadFile("messages.jsonl")
	require.NoError(t, err)
	now := time.Now().UTC()
	times := strings.NewReplacer("NOW", now.Format(time.RFC3339), "DATE", now.Format(time.DateOnly), "HOUR", now.Format("15"))
	for range 2 {
		var actual strings.Builder
		service := issuer{hold: time.Hour, dailyLimit: 50_000, dailySwipeCount: 20, hourlyAttemptCount: 7}
		require.NoError(t, service.serveMessages(addresses, strings.NewReader(times.Replace(string(messages)+badMessages)), &actual))
		require.Equal(t, times.Replace(expectedAnswers), actual.String())
	}
}
