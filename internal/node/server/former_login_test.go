package server

import (
	"log/slog"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
	"github.com/bellhaven-pay/leasekv/internal/cluster/security/securitytest"
)

func TestChangeOfAnotherUserCancelsNoWriteOnceThoseOfAFormerLoginHaveEnded(t *testing.T) {
	directory := securitytest.CreateDirectory(t, "blue", "m1")
	require.NoError(t, directory.AddUser("payments", security.RoleReadWrite))
	secret, err := os.ReadFile(directory.GetSecretFile("payments"))
	require.NoError(t, err)
	store, h := securitytest.OpenStore(t, directory, "blue", "m1"), startHarness(t)
	reloadUsers := func() {
		store.ReloadFiles(slog.New(slog.DiscardHandler))
		h.callOnLoop(func() { h.server.SetSecurity(store.GetState()) })
		h.waitUntil("the users", func() bool { return h.server.GetUsersDigest() != "" })
	}
	reloadUsers()
	client := h.connectSecureClient(directory.GetOperatorSource())
	var handler *connection
	h.callOnLoop(func() { handler = h.lastHandler.(*connection) })
	client.sendCommands("SET b 1", "AUTH payments "+strings.TrimSpace(string(secret)))
	h.waitUntil("the new login", func() bool { return handler.login.user == "payments" && len(h.replica.proposals) == 1 })
	h.callOnLoop(func() {
		h.replica.completeWrites(1, nil)
		h.replica.maxProposalCount = 1
	})
	client.expectReplies("+OK", "+OK")

	client.sendCommands("INCR b", "INCR b")
	h.waitUntil("a held write", func() bool { return handler.session.CountRequests() == 2 })
	require.NoError(t, directory.AddUser("other", security.RoleReadOnly))
	reloadUsers()
	h.callOnLoop(func() { h.replica.commitsAtOnce = true })
	client.expectReplies(":2", ":3")
}
