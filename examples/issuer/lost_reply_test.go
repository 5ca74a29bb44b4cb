package main

import (
	"bytes"
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/client"
	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
)

// lossyConnection closes instead of sending the next request for an account, once isArmed is set.
type lossyConnection struct {
	net.Conn
	isArmed *atomic.Bool
}

func (c lossyConnection) Write(data []byte) (int, error) {
	if bytes.Contains(data, []byte("{7}")) && c.isArmed.CompareAndSwap(true, false) {
		return len(data), c.Close()
	}
	return c.Conn.Write(data)
}

func TestEveryMessageTypeIsAnsweredAfterALostConnection(t *testing.T) {
	var isArmed atomic.Bool
	store, err := client.Dial(testcluster.NewContext(t), client.Options{
		AllowAnyIncarnation: true,
		Addresses:           testcluster.Start(t, testcluster.Options{ReplicaCount: 1}).GetAddresses(),
		DialConnection: func(ctx context.Context, address string) (net.Conn, error) {
			connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
			if err != nil {
				return nil, err
			}
			return lossyConnection{connection, &isArmed}, nil
		},
	})
	require.NoError(t, err)
	defer store.Close()
	service, now := issuer{store: store, hold: time.Hour, dailyLimit: 1000, dailySwipeCount: 20, hourlyAttemptCount: 20}, time.Now()
	testedTypes := map[string]bool{}
	for _, step := range []struct {
		message
		expected string
	}{
		{message{Type: "set-limit", ID: "account", Amount: 100}, "available 100"},
		{message{Type: "set-limit", ID: "card", Card: "42", Amount: 100}, "available 100"},
		{message{Type: "freeze", ID: "fraud", Card: "42"}, "done"},
		{message{Type: "authorize", ID: "blocked", Card: "42", Amount: 1}, "declined: blocked {7}card:42:frozen"},
		{message{Type: "unfreeze", ID: "cleared", Card: "42", TargetID: "fraud"}, "done"},
		{message{Type: "authorize", ID: "hotel", Card: "42", Amount: 10}, "approved 10"},
		{message{Type: "increment", ID: "night", Card: "42", Amount: 5, TargetID: "hotel", TargetTime: now}, "approved 5"},
		{message{Type: "capture", ID: "part", Card: "42", Amount: 4, TargetID: "hotel", HasMore: true}, "held, settled 4, released 0"},
		{message{Type: "reverse", ID: "rest", Card: "42", TargetID: "hotel"}, "voided, settled 0, released 11"},
		{message{Type: "credit", ID: "refund", Card: "42", Amount: 1}, "available 97"},
		{message{Type: "statement", ID: "day", Card: "42"}, "limit 100, posted 3, pending 0 []"},
	} {
		step.Account, step.Time, testedTypes[step.Type] = "7", now, true
		isArmed.Store(true)
		actual, err := service.answerMessage(&step.message)
		require.NoError(t, err, step.Type)
		require.Equal(t, step.expected, actual)
		require.False(t, isArmed.Load(), "%s has lost no connection", step.Type)
	}
	require.Len(t, testedTypes, len(messageTypes))
}
