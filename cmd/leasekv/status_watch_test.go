package main_test

import (
	"fmt"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

func TestStatusWatchShowsLoadAndFailuresUntilStopped(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	arguments := []string{"status", "--data-dir", string(cluster.Directory), "--watch", "--interval"}
	testcluster.RequireSubstrings(t, testcluster.RequireFailure(t, append(arguments, "1ms")...), "--interval 1ms must be at least 100ms")
	watch := testcluster.StartCommand(t, append(arguments, "100ms")...)
	matchOutput := func(expected string) error {
		if actual := watch.GetOutput(); !regexp.MustCompile(expected).MatchString(actual) {
			return fmt.Errorf("expected output that matches %q, actual:\n%s", expected, actual)
		}
		return nil
	}
	testcluster.WaitUntil(t, func() error {
		writeKey(t, cluster.Admin, 0, "1")
		return matchOutput(` [1-9]\d* +ok\n`)
	})
	require.NoError(t, cluster.Faults.KillAndHold(testcluster.NewContext(t), []topology.Node{cluster.Topology.Nodes[1]}))
	testcluster.WaitUntil(t, func() error {
		return matchOutput(`(?s)degraded; at fault: [^;]*m2[^;]*; 2 of 3 nodes ready.*node 2 is unreachable`)
	})
	require.NoError(t, watch.Stop())
}
