package endpoint_test

import (
	"fmt"
	"os"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

// Each process reads the cluster file at its own start, so an endpoint and its nodes may differ in read_mode.
func TestReadModeOfTheNodeAppliesOnTheEndpoint(t *testing.T) {
	f := startFixture(t, topology.ProfileDefault, "--read-mode", topology.ReadModeClientLease)
	text, err := os.ReadFile(f.Directory.GetClusterFile())
	require.NoError(t, err)
	text = regexp.MustCompile(`(?m)^read_mode = .*`).ReplaceAll(text, fmt.Appendf(nil, "read_mode = %q", topology.ReadModeLease))
	require.NoError(t, os.WriteFile(f.Directory.GetClusterFile(), text, 0o600))
	require.NoError(t, f.Faults.KillService(testcluster.NewContext(t), f.getInstance()))
	untimed := f.waitForEndpoint(t)
	f.pauseLeader()
	untimed.expectReplies("GET KEY", "TRYAGAIN")
}
