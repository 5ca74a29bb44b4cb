package server

import (
	"bufio"
	"crypto/tls"
	"io"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/security/securitytest"
)

// node-redis sends its queued commands behind AUTH, and does not retry NOAUTH.
func TestCommandsAfterAnAuthWithUnconfirmedUsersGetItsError(t *testing.T) {
	directory := securitytest.CreateDirectory(t, "blue", "m1")
	store, h := securitytest.OpenStore(t, directory, "blue", "m1"), startHarness(t)
	confirmUsersUntil := func(deadline time.Time) {
		store.ConfirmUsersUntil(deadline)
		store.ReloadFiles(slog.New(slog.DiscardHandler))
		h.callOnLoop(func() { h.server.SetSecurity(store.GetState()) })
	}
	confirmUsersUntil(time.Time{})
	login, err := directory.GetOperatorSource()()
	require.NoError(t, err)
	socket, err := tls.Dial("tcp", h.address, login.ConfigureTLS(h.address))
	require.NoError(t, err)
	defer socket.Close()
	require.NoError(t, socket.SetDeadline(time.Now().Add(time.Minute)))
	replies := bufio.NewScanner(socket)
	requireReply := func(expected error, command string) {
		_, err := io.WriteString(socket, command+"\r\n")
		require.NoError(t, err)
		require.True(t, replies.Scan(), replies.Err())
		require.Equal(t, "-"+expected.Error(), replies.Text(), command)
	}

	requireReply(errNotAuthenticated, "GET a")
	requireReply(errUnconfirmedUsers, "AUTH "+login.User+" "+login.Secret)
	requireReply(errUnconfirmedUsers, "GET a")
	confirmUsersUntil(time.Now().Add(time.Hour))
	requireReply(errUnconfirmedUsers, "GET a")
	requireReply(errWrongSecret, "AUTH "+login.User+" wrong")
	requireReply(errNotAuthenticated, "GET a")
}
