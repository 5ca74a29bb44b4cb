package main_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
)

// The write "erased" is the last batch of its holder, which is killed at once.
func TestOperatorChoosesOneOfConflictingHistories(t *testing.T) {
	for _, keptValue := range []string{"erased", "forked"} {
		t.Run(keptValue, func(t *testing.T) {
			cluster := testcluster.Start(t, testcluster.Options{})
			location, nodes, ctx := "--data-dir="+string(cluster.Directory), cluster.Topology.Nodes, testcluster.NewContext(t)
			holders, forked := nodes[:1], nodes[1:]
			writeKey(t, cluster.Admin, 0, "common")
			waitUntilHealthy(t, cluster.Admin)
			require.NoError(t, cluster.Faults.KillAndHold(ctx, nodes[2:]))
			rollBack := captureSegments(t, cluster.Directory.GetNodeDirectory(nodes[1].ID))
			writeKey(t, cluster.Admin, 0, "erased")
			removeBootRecords(t, cluster.Admin, nodes[1])
			require.NoError(t, cluster.Faults.KillAndHold(ctx, nodes[:2]))
			rollBack()
			releaseNodes(t, cluster, forked...)
			writeKey(t, cluster.Admin, 0, "forked")

			releaseNodes(t, cluster, holders...)
			for _, node := range forked {
				testcluster.WaitUntil(t, func() error {
					if status := getStatus(t, cluster.Admin, node).Replica; !status.LacksCommit {
						return fmt.Errorf("expected node %d to stop, actual status %+v", node.ID, status)
					}
					return nil
				})
			}
			testcluster.RequireSubstrings(t, testcluster.RequireFailure(t, "status", location), "conflicting histories")
			testcluster.RequireSubstrings(t, testcluster.RequireFailure(t, "recover", location, "--force"), "each may hold acknowledged writes")

			if keptValue == "erased" {
				wipeNodes(t, cluster, forked...)
			} else {
				wipeNodes(t, cluster, holders...)
			}
			testcluster.RequireSuccess(t, "recover", location, "--force")
			requireKey(t, cluster.Admin, 0, keptValue)
			waitUntilHealthy(t, cluster.Admin)
		})
	}
}
