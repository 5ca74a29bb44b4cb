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
)

func TestWriteThatWaitsInANodeExecutesOnlyIfItsUserKeepsItsAccess(t *testing.T) {
	const refusal = "TRYAGAIN the request was not executed: the user's access has changed"
	readRules, err := security.ParseRules([]string{"@read"})
	require.NoError(t, err)
	for name, test := range map[string]struct {
		changeUsers func(security.Directory) error
		expected    string
	}{
		"set-role": {func(d security.Directory) error {
			return d.EditUsers(security.NewRoleChange("payments", security.RoleReadOnly))
		}, refusal},
		"set-rules": {func(d security.Directory) error { return d.EditUsers(security.NewRulesChange("payments", readRules)) }, refusal},
		"revoke-previous": {func(d security.Directory) error {
			require.NoError(t, d.EditUsers(d.NewSecretRotation("payments")))
			return d.EditUsers(security.NewSecretRevocation("payments"))
		}, refusal},
		"another user": {func(d security.Directory) error { return d.AddUser("other", security.RoleReadOnly) }, "OK"},
	} {
		for _, wait := range []string{"script worker", "admission"} {
			t.Run(name+"/"+wait, func(t *testing.T) {
				h := startHarness(t)
				request, endWait := h.makeNextWriteWait(wait)
				require.Contains(t, executeDuringUserChange(t, h, security.RoleReadWrite, request, test.changeUsers, endWait), test.expected)
				var isStored bool
				h.callOnLoop(func() { _, isStored = h.replica.state.GetValue([]byte("{b}card")) })
				require.Equal(t, test.expected == "OK", isStored)
			})
		}
	}
}

func TestWaitingReadOnlyScriptSurvivesTheChangeOfAnotherUser(t *testing.T) {
	h := startHarness(t)
	_, endWait := h.makeNextWriteWait("script worker")
	addUser := func(d security.Directory) error { return d.AddUser("other", security.RoleReadWrite) }
	require.Equal(t, "done", executeDuringUserChange(t, h, security.RoleReadOnly, []string{"EVAL_RO", "return 'done'", "1", "{b}card"}, addUser, endWait))
}

// executeDuringUserChange sends request as the user "payments", calls changeUsers while it waits, and returns the reply.
func executeDuringUserChange(t *testing.T, h *harness, role security.Role, request []string, changeUsers func(security.Directory) error, endWait func()) string {
	directory := securitytest.CreateDirectory(t, "blue", "m1")
	require.NoError(t, directory.AddUser("payments", role))
	store := securitytest.OpenStore(t, directory, "blue", "m1")
	reloadUsers := func() {
		store.ReloadFiles(slog.New(slog.DiscardHandler))
		h.callOnLoop(func() { h.server.SetSecurity(store.GetState()) })
		h.waitUntil("the users", func() bool { return h.server.GetUsersDigest() != "" })
	}
	reloadUsers()
	source, replies := credentials.NewFileSource(directory.GetAuthorityFile(), "payments", directory.GetSecretFile("payments")), make(chan string, 1)
	go func() {
		connection := respconn.Conn{Address: h.address, Dial: respconn.NewSecureDialer(respconn.DialTCP, source)}
		defer connection.Close()
		if reply, err := connection.Execute(t.Context(), request...); err != nil {
			replies <- err.Error()
		} else {
			replies <- string(reply.Bytes)
		}
	}()
	h.waitUntil("a waiting write", func() bool {
		return slices.ContainsFunc(h.server.polled, func(c *connection) bool { return c.login.user == "payments" && !c.session.IsEmpty() })
	})
	require.NoError(t, changeUsers(directory))
	reloadUsers()
	endWait()
	return <-replies
}

// makeNextWriteWait returns a request that sets "{b}card", which waits until endWait.
func (h *harness) makeNextWriteWait(cause string) (request []string, endWait func()) {
	if cause == "script worker" {
		h.callOnLoop(func() { h.replica.commitsAtOnce = true })
		_, releaseWorker := h.occupyWorker("return(0)")
		return []string{"EVAL", "return redis.call('set', KEYS[1], 0)", "1", "{b}card"}, func() { releaseWorker() }
	}
	h.callOnLoop(func() { h.replica.maxProposalCount = 1 })
	h.connectClient().sendCommands("SET b 1")
	h.waitForProposals(1)
	return []string{"SET", "{b}card", "0"}, func() { h.callOnLoop(func() { h.replica.commitsAtOnce = true }) }
}
