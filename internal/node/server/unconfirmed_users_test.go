package server

import (
	"context"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/security/securitytest"
	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
)

func TestOpenConnectionHasNoPermissionWhileUsersAreUnconfirmed(t *testing.T) {
	directory := securitytest.CreateDirectory(t, "blue", "m1")
	store, h := securitytest.OpenStore(t, directory, "blue", "m1"), startCommittingHarness(t)
	dialCount := 0
	dial := respconn.NewSecureDialer(respconn.DialTCP, directory.GetOperatorSource())
	connection := respconn.Conn{Address: h.address, Dial: func(ctx context.Context, address string) (net.Conn, error) {
		dialCount++
		return dial(ctx, address)
	}}
	defer connection.Close()
	for _, step := range []struct {
		remaining time.Duration
		expected  string
	}{{time.Hour, "OK"}, {-time.Second, errUnconfirmedUsers.Error()}, {time.Hour, "OK"}} {
		store.ConfirmUsersUntil(time.Now().Add(step.remaining))
		store.ReloadFiles(slog.New(slog.DiscardHandler))
		h.callOnLoop(func() { h.server.SetSecurity(store.GetState()) })
		reply, err := connection.Execute(t.Context(), "SET", "b", "0")
		require.NoError(t, err)
		require.Equal(t, step.expected, string(reply.Bytes))
	}
	require.Equal(t, 1, dialCount)
}
