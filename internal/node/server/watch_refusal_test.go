package server

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/security/securitytest"
	"github.com/bellhaven-pay/leasekv/internal/protocol/credentials"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

func TestRedirectedWatchAbortsOnlyATransactionThatItCouldHaveGuarded(t *testing.T) {
	const aborted = "-EXECABORT ..."
	for _, test := range []struct{ failedKeys, watchedKey, command, expected string }{
		{"b", "c", "INCR c", "*[:1]"},
		{"b", "", "INCR c", "*[:1]"},
		{"b", "c", "PING", "*[+PONG]"},
		{"b", "", "INCR {b}other", aborted},
		{"b", "{b}other", "PING", aborted},
		{"b", "c", "INCR b", aborted},
		{"b", "", "PING", aborted},
		{"b", "", "EVAL return(1) 0", aborted},
		{"b c", "", "INCR c", aborted},
		{"a", "", "INCR c", aborted}, // Another shard has that key, so the WATCH fails without an outage too.
	} {
		h, _ := startFollowerHarness(t)
		client := h.trackChanges().connectClient()
		for key := range strings.FieldsSeq(test.failedKeys) {
			client.runScript("WATCH " + key + " => -MOVED ...")
		}
		h.callOnLoop(func() {
			h.replica.commitsAtOnce = true
			h.changeRoute(replica.Route{Leader: selfID, Term: 3})
		})
		if test.watchedKey != "" {
			client.runScript("WATCH " + test.watchedKey + " => +OK")
		}
		client.sendCommands("MULTI", test.command, "EXEC")
		client.expectReplies("+OK", "+QUEUED")
		actual := client.readReply()
		require.True(t, matchReply(test.expected, actual), "%+v: %s", test, actual)
	}
}

func TestOversizedRequestAbortsTheNextTransactionOnlyAsAWatchAtAnySplit(t *testing.T) {
	h := startHarness(t).trackChanges()
	client, handler := h.connectWithHandler()
	for name, expected := range map[string]string{"WATCH": "-EXECABORT ...", "MGET": "*[nil]", "WATCHES": "*[nil]"} {
		request := encodeCommands(name + strings.Repeat(" b", resp.MaxArgumentCount))
		for splitOffset := len("*4097\r\n"); splitOffset < 24; splitOffset++ {
			client.sendBytes(request[:splitOffset])
			client.expectReplies("-ERR limit exceeded...")
			client.sendBytes(request[splitOffset:])
			client.runScript("MULTI => +OK\nGET b => +QUEUED\nEXEC => " + expected)
			h.callOnLoop(func() { require.Nil(t, handler.transaction) })
		}
	}
}

// A library resends a transaction after CLUSTERDOWN or TRYAGAIN, and omits its WATCH.
func TestRefusalForUnconfirmedUsersFailsAWatch(t *testing.T) {
	for name, steps := range map[string][]string{
		"read":           {"unconfirm", "GET b => -TRYAGAIN ...", "confirm", "GET b => nil"},
		"queued command": {"unconfirm", "MULTI => +OK\nINCR b => +QUEUED\nEXEC => nil"},
		"early command":  {"unconfirm", "MULTI => +OK\nINCR b => +QUEUED", "confirm", "INCR b => +QUEUED\nEXEC => nil"},
		"EXEC":           {"MULTI => +OK\nINCR b => +QUEUED", "unconfirm", "EXEC => nil"},
		"no watch":       {"UNWATCH => +OK", "unconfirm", "MULTI => +OK\nINCR b => -CLUSTERDOWN ...\nEXEC => -EXECABORT ..."},
	} {
		t.Run(name, func(t *testing.T) {
			directory := securitytest.CreateDirectory(t, "blue", "m1")
			store, h := securitytest.OpenStore(t, directory, "blue", "m1"), startCommittingHarness(t).trackChanges()
			confirmUsers := func(remaining time.Duration) {
				store.ConfirmUsersUntil(time.Now().Add(remaining))
				store.ReloadFiles(slog.New(slog.DiscardHandler))
				h.callOnLoop(func() { h.server.SetSecurity(store.GetState()) })
			}
			confirmUsers(time.Hour)
			client := h.connectSecureClient(directory.GetOperatorSource())
			client.runScript("WATCH b => +OK")
			for _, step := range steps {
				if remaining, isChange := map[string]time.Duration{"confirm": time.Hour, "unconfirm": -time.Second}[step]; isChange {
					confirmUsers(remaining)
				} else {
					client.runScript(step)
				}
			}
			confirmUsers(time.Hour)
			client.runScript("GET b => nil")
		})
	}
}

// connectSecureClient returns a client that has authenticated.
func (h *harness) connectSecureClient(source credentials.Source) *testClient {
	socket, err := respconn.NewSecureDialer(respconn.DialTCP, source)(h.t.Context(), h.address)
	require.NoError(h.t, err)
	h.t.Cleanup(func() { socket.Close() })
	require.NoError(h.t, socket.SetDeadline(time.Now().Add(testTimeout)))
	return &testClient{t: h.t, stream: socket}
}
