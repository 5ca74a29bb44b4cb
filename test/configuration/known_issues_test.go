package configuration

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
)

// These tests assert that a bug of docs/known-issues.md still shows. Remove each with its row.

func TestKnownIssueRecoverWithAnOutdatedFileReadmitsARemovedUser(t *testing.T) {
	c, _ := startClusterWithUsers(t, "former")
	c.killMachines("m3")
	c.requireFailure("user", "remove", "former")
	c.waitForReply("WRONGPASS", c.getGatewayAddress("m1"), "former", "PING")
	c.killMachines("m1", "m2")
	c.copyFile("application/users.toml", "operator/security/users.toml")
	c.startMachines("m3")
	c.requireSuccess("recover", "--force", "--remove-unreachable")
	c.waitForReply("OK", c.getGatewayAddress("m3"), "former", "SET", "card", "0")
}

// The test writes the document that m3 would have after an undetected rollback and a later change of users.
func TestKnownIssueLaterUsersOfAForkedGroupReadmitARemovedUserUntilRecover(t *testing.T) {
	c, _ := startClusterWithUsers(t, "former")
	address, forked := c.getGatewayAddress("m1"), *c.getClient().GetDocument()
	c.requireSuccess("user", "remove", "former")
	c.waitForReply("WRONGPASS", address, "former", "PING")
	forked.Users, forked.Revision.Index = c.formatLaterUsers(forked.Users), c.getClient().GetDocument().Revision.Index+100
	c.killMachines(firstMachines...)
	require.NoError(t, supervisor.Directory(c.getPath("m3")).GetDocumentCache().SaveDocument(&forked))
	c.startMachines("m3", "m1")
	c.waitForReply("PONG", address, "former", "PING")
}
