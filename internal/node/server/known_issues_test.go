package server

import (
	"log/slog"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
	"github.com/bellhaven-pay/leasekv/internal/cluster/security/securitytest"
	"github.com/bellhaven-pay/leasekv/internal/protocol/credentials"
	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

// These tests assert that a bug of docs/known-issues.md still shows. Remove each with its row.

// Inside pipeline(), phpredis discards the error of EXEC. It would report an error in place of QUEUED, or a close.
func TestKnownIssuePipelineOfPhpredisGetsUncertainOnlyForExec(t *testing.T) {
	t.Run("a command follows, without WATCH", func(t *testing.T) {
		h := startHarness(t).trackChanges()
		client := h.connectClient()
		client.sendCommands("MULTI", "INCR b", "EXEC", "PING")
		h.waitForProposals(1)
		h.callOnLoop(func() { h.replica.completeWrites(1, replica.ErrUncertain) })
		client.expectReplies("+OK", "+QUEUED", "-UNCERTAIN ...", "+PONG")
	})
	t.Run("EXEC arrives separately", func(t *testing.T) {
		h := startHarness(t).trackChanges()
		client := h.connectClient()
		client.runScript("WATCH b => +OK")
		client.runScript("MULTI => +OK\nINCR b => +QUEUED")
		client.sendCommands("EXEC")
		h.waitForProposals(1)
		client.sendCommands("PING")
		h.callOnLoop(func() { h.replica.completeWrites(1, replica.ErrUncertain) })
		client.expectReplies("-UNCERTAIN ...", "+PONG")
	})
}

func TestKnownIssueWriteThatWaitsInANodeExecutesAfterALossOfAccess(t *testing.T) {
	directory := securitytest.CreateDirectory(t, "blue", "m1")
	require.NoError(t, directory.AddUser("payments", security.RoleReadWrite))
	store, h := securitytest.OpenStore(t, directory, "blue", "m1"), startCommittingHarness(t)
	_, releaseWorker := h.occupyWorker("return(0)")
	reloadUsers := func() {
		store.ReloadFiles(slog.New(slog.DiscardHandler))
		h.callOnLoop(func() { h.server.SetSecurity(store.GetState()) })
	}
	reloadUsers()
	executeScript := func() string {
		source := credentials.NewFileSource(directory.GetAuthorityFile(), "payments", directory.GetSecretFile("payments"))
		connection := respconn.Conn{Address: h.address, Dial: respconn.NewSecureDialer(respconn.DialTCP, source)}
		defer connection.Close()
		reply, err := connection.Execute(t.Context(), "EVAL", "return redis.call('set', KEYS[1], 0)", "1", "{b}card")
		if err != nil {
			return err.Error()
		}
		return string(reply.Bytes)
	}
	replies := make(chan string, 1)
	go func() { replies <- executeScript() }()
	h.waitUntil("a script that waits for the worker", func() bool {
		return slices.ContainsFunc(h.server.polled, func(c *connection) bool { return c.login.user == "payments" && !c.session.IsEmpty() })
	})

	require.NoError(t, directory.EditUsers(security.NewRoleChange("payments", security.RoleReadOnly)))
	reloadUsers()
	require.Contains(t, executeScript(), "NOPERM")
	releaseWorker()
	require.Equal(t, "OK", <-replies, "the correct reply is a refusal")
}
