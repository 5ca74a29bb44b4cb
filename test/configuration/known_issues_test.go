package configuration

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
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

func TestKnownIssueAdminPortOfAWipedMachineAdmitsARevokedSecret(t *testing.T) {
	c, _ := startClusterWithUsers(t)
	client := c.getClient()
	c.copyFile("operator/security/admin.secret", "previous.secret")
	c.requireSuccess("user", "rotate", "admin")
	c.requireSuccess("user", "revoke-previous", "admin")
	c.killMachines(firstMachines...)
	c.removePath("", "m3")
	c.startMachines("m3")
	c.copyFile("previous.secret", "operator/security/admin.secret")
	_, err := adminclient.NewClient(client.GetCluster()).GetStatus(t.Context(), client.GetCluster().GetMachineNodes("m3")[0])
	require.NoError(t, err)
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

// journal/bugs/lost-configuration-readmits-removed-user.md
func TestKnownIssueResetMachinesThatHaveAllLostTheConfigurationAdmitARemovedUser(t *testing.T) {
	c, _ := startClusterWithUsers(t, "former")
	address := c.getGatewayAddress("m1")
	c.requireSuccess("user", "remove", "former")
	c.waitForReply("WRONGPASS", address, "former", "PING")
	c.removePath("configuration", firstMachines...)
	c.startMachines(firstMachines...)
	c.waitForReply("TRYAGAIN", address, "former", "SET", "card", "0")
	c.resetMachines(firstMachines...)
	c.startMachines(firstMachines...)
	c.waitForReply("OK", address, "former", "SET", "card", "0")
}

// It shows two rows: the admin ports admit a revoked secret, and status succeeds while the gateways admit nobody.
func TestKnownIssueStatusSucceedsWithARevokedSecretAfterTheLossOfTheConfiguration(t *testing.T) {
	c, _ := startClusterWithUsers(t, "payments")
	address := c.getGatewayAddress("m1")
	c.copyFile("operator/security/admin.secret", "previous.secret")
	c.requireSuccess("user", "rotate", "admin")
	c.requireSuccess("user", "revoke-previous", "admin")
	c.removePath("configuration", firstMachines...)
	c.startMachines(firstMachines...)
	c.copyFile("previous.secret", "operator/security/admin.secret")
	testcluster.WaitUntil(t, func() error {
		_, err := testcluster.RunCommand(t, c.addFile([]string{"status"})...)
		return err
	})
	c.waitForReply("cannot fetch the current users", address, "payments", "GET", "card")
}
