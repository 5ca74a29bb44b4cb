package timing

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
)

// BenchmarkSmallSessionCommands times the commands that change or end the state of a connection, which a
// client's pool would hide. It uses TLS, without which a node refuses AUTH.
func BenchmarkSmallSessionCommands(b *testing.B) {
	f := startFixtureWithOptions(b, testcluster.Options{UsesTLS: true})
	current, err := f.getCredentials()
	require.NoError(b, err)
	connection := &respconn.Conn{Address: f.leaderAddress, Dial: f.getDialer()}
	defer connection.Close()
	// newCall returns a function that sends line and checks that the reply contains expected.
	newCall := func(line, expected string) func() error {
		arguments := strings.Fields(line)
		return func() error {
			reply, err := connection.Execute(b.Context(), arguments...)
			if err == nil && !strings.Contains(string(reply.Bytes), expected) {
				return fmt.Errorf("%s: expected a reply with %q, actual %q", arguments[0], expected, reply.Bytes)
			}
			return err
		}
	}
	reconnect := func() error {
		connection.Close()
		return connection.Connect(b.Context())
	}
	login := current.User + " " + current.Secret
	authenticate, beginTransaction := newCall("AUTH "+login, "OK"), newCall("MULTI", "OK")
	for _, c := range []struct {
		name          string
		prepare, call func() error
	}{
		{"handshake and AUTH", nil, reconnect},
		{"AUTH", nil, authenticate},
		{"HELLO 3 AUTH", nil, newCall("HELLO 3 AUTH "+login, "leasekv")},
		{"RESET", authenticate, newCall("RESET", "RESET")},
		{"QUIT", reconnect, newCall("QUIT", "OK")},
		{"MULTI", newCall("DISCARD", ""), beginTransaction},
		{"EXEC", beginTransaction, newCall("EXEC", "")},
		{"DISCARD", beginTransaction, newCall("DISCARD", "OK")},
		{"CLIENT CACHING YES", nil, newCall("CLIENT CACHING YES", "not supported")},
	} {
		b.Run(c.name+"/tls", func(b *testing.B) {
			require.NoError(b, reconnect())
			f.measureCalls(b, c.prepare, c.call)
		})
	}
}
