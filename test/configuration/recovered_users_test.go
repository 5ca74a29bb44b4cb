package configuration

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
)

func TestRecoverRefusesUsersThatAreOlderThanThoseOfAGateway(t *testing.T) {
	for _, hasNewestFile := range []bool{true, false} {
		t.Run(fmt.Sprint("hasNewestFile=", hasNewestFile), func(t *testing.T) {
			c, seeds := startClusterWithUsers(t, "former")
			gateway := c.startApplicationGateway(seeds)
			c.killMachines("m3")
			c.requireFailure("user", "remove", "former")
			c.waitForReply("WRONGPASS", gateway, "former", "PING")
			c.killMachines("m1", "m2")
			c.copyFile("operator/security/users.toml", "newest.toml")
			c.copyFile("application/users.toml", "operator/security/users.toml")
			c.startMachines("m3")

			c.waitForOutput("a gateway has those of revision", "recover")
			assert.Contains(t, c.requireFailure("recover", "--force", "--remove-unreachable"), "nothing was modified")
			assert.NotEqual(t, "OK", c.sendCommand(seeds[0], "former", "SET", "{b}card", "0"))
			arguments := []string{"recover", "--force", "--remove-unreachable"}
			if hasNewestFile {
				c.copyFile("newest.toml", "operator/security/users.toml")
			} else {
				require.NoError(t, security.Directory(c.getPath("application")).EditUsers(security.NewUserRemoval("former")))
				arguments = append(arguments, "--users", c.getPath("application/users.toml"))
			}
			c.requireSuccess(arguments...)
			c.waitForReply("WRONGPASS", seeds[0], "former", "PING")
		})
	}
}

// The test writes the document that m3 would have after an undetected rollback and further changes.
func TestRecoverEndsAForkOfTheGroupWithoutReadmittingAUser(t *testing.T) {
	for _, extraIndex := range []uint64{0, 100} {
		t.Run(fmt.Sprint("extraIndex=", extraIndex), func(t *testing.T) {
			c, seeds := startClusterWithUsers(t, "former", "other", "kept")
			forked := c.openStore().GetClient().GetDocument().Clone()
			c.requireSuccess("user", "remove", "former")
			users, err := security.ParseUsers([]byte(forked.Users))
			require.NoError(t, err)
			require.NoError(t, users.ApplyEdit(security.NewUserRemoval("other")))
			users.AdvanceRevision()
			forked.Users, forked.Revision.Index = string(users.Format()), c.openStore().GetClient().GetDocument().Revision.Index+extraIndex
			assert.Contains(t, c.requireSuccess("recover"), "no shard needs recovery")
			c.killMachines("m3")
			require.NoError(t, supervisor.Directory(c.getPath("m3")).GetDocumentCache().SaveDocument(forked))
			c.startMachines("m3")

			assert.Contains(t, c.requireFailure("recover"), "are removed (former, other)")
			c.requireSuccess("recover", "--force")
			for _, address := range append(seeds, c.getGatewayAddress("m3")) {
				c.waitForReply("WRONGPASS", address, "former", "PING")
				c.waitForReply("WRONGPASS", address, "other", "PING")
				c.waitForReply("PONG", address, "kept", "PING")
			}
			c.requireSuccess("setting", "set", "memory_limit_mib=77")
			assert.Contains(t, c.requireSuccess("recover"), "no shard needs recovery")
		})
	}
}
