package security_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
)

func TestRecoverWithoutTheAdminRoleReportsOnlyThat(t *testing.T) {
	c := startCluster(t, 1)
	t.Setenv(security.UserVariable, "reader")
	output, err := c.tryCommand("recover")
	require.Error(t, err)
	require.Contains(t, output, "access denied")
	require.NotContains(t, output, "unreachable")
}
