package main

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/client"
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
		require.NoError(t, service.serveMessages(client.Options{Addresses: addresses, AllowAnyIncarnation: true}, strings.NewReader(times.Replace(string(messages)+badMessages)), &actual))
		require.Equal(t, times.Replace(expectedAnswers), actual.String())
	}
}

func TestDocumentedCommandAnswersEveryMessage(t *testing.T) {
	addresses := testcluster.Start(t, testcluster.Options{ReplicaCount: 1}).GetAddresses()
	source, err := os.ReadFile("main.go")
	require.NoError(t, err)
	command := exec.Command("sh", "-c", string(regexp.MustCompile(`sed .*issuer -allow-any-incarnation`).Find(source))+" -addresses "+addresses[0])
	command.Dir = "../.."
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), `"s2": limit 100000`)
	require.NotContains(t, string(output), "invalid")
}

func TestAnswersAfterOverlappingFreezesRefusalsAndChangedLimits(t *testing.T) {
	addresses, now := testcluster.Start(t, testcluster.Options{ReplicaCount: 1}).GetAddresses(), time.Now().UTC()
	yesterday := now.AddDate(0, 0, -1).Format(time.RFC3339)
	for index, step := range []struct{ messageType, id, fields, expected string }{
		{"set-limit", "l1", `"card": "", "amount": 9000`, "available"},
		{"set-limit", "l2", `"amount": 9000`, "available"},
		{"authorize", "order", `"amount": 900`, "approved 900"},
		{"authorize", "order", `"amount": 900`, "reconcile: an authorization with this ID and other arguments is held, with the amount 900"},
		{"capture", "parcel", `"amount": 300, "target_id": "order", "has_more": true`, "held"},
		{"credit", "refund", `"amount": 100`, "available"},
		{"reverse", "r1", `"target_id": "refund"`, "invalid"},
		{"reverse", "r2", `"target_id": "parcel"`, "invalid"},
		{"reverse", "order", `"target_id": "order"`, "invalid"},
		{"increment", "i1", `"amount": 1, "target_id": "order", "target_time": "` + yesterday + `"`, "invalid"},
		{"authorize", "hold", `"amount": 1`, "invalid"},
		{"authorize", "clock", `"time": "noon"`, "invalid"},
		{"freeze", "fraud", `"amount": 0`, "done"},
		{"freeze", "holder", `"amount": 0`, "done"},
		{"unfreeze", "u1", `"target_id": "holder"`, "done"},
		{"authorize", "a1", `"amount": 1`, "declined: blocked"},
		{"unfreeze", "u2", `"target_id": "fraud"`, "done"},
		{"freeze", "holder", `"amount": 0`, "done"},
		{"authorize", "a2", `"amount": 1`, "approved 1"},
	} {
		var actual strings.Builder
		// Each message meets a restarted service with another limit.
		service := issuer{hold: time.Hour, dailyLimit: 50_000 + int64(index), dailySwipeCount: 20, hourlyAttemptCount: 20}
		line := fmt.Sprintf(`{"type": %q, "id": %q, "time": %q, "account": "7", "card": "42", %s}`, step.messageType, step.id, now.Format(time.RFC3339), step.fields)
		require.NoError(t, service.serveMessages(client.Options{Addresses: addresses, AllowAnyIncarnation: true}, strings.NewReader(line), &actual), line)
		require.Contains(t, actual.String(), ": "+step.expected, line)
	}
}

func TestFreezeThatSetHasStoredCanEnd(t *testing.T) {
	addresses := testcluster.Start(t, testcluster.Options{ReplicaCount: 1}).GetAddresses()
	store, err := client.Dial(t.Context(), client.Options{AllowAnyIncarnation: true, Addresses: addresses})
	require.NoError(t, err)
	defer store.Close()
	m := message{Account: "7", Card: "42"}
	_, err = store.Execute(t.Context(), "SET", m.getFreezeKey(), "fraud")
	require.NoError(t, err)
	for _, step := range []struct {
		fields        string
		expectedCount int64
	}{
		{`"type": "freeze", "id": "holder"`, 1},
		{`"type": "unfreeze", "id": "u1", "target_id": "holder"`, 1},
		{`"type": "unfreeze", "id": "u2", "target_id": "fraud"`, 0},
	} {
		var actual strings.Builder
		line := fmt.Sprintf(`{%s, "time": %q, "account": "7", "card": "42"}`, step.fields, time.Now().Format(time.RFC3339))
		require.NoError(t, (&issuer{hold: time.Hour}).serveMessages(client.Options{Addresses: addresses, AllowAnyIncarnation: true}, strings.NewReader(line+line+"\n"+line), &actual))
		require.Regexp(t, `^"\w+": invalid: the line has text.*\n"\w+": done\n$`, actual.String())
		reply, err := store.Execute(t.Context(), "EXISTS", m.getFreezeKey())
		require.NoError(t, err)
		require.Equal(t, step.expectedCount, reply.Integer, line)
	}
}
