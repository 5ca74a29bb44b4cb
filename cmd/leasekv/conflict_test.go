package main_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/injector"
	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/faultapi"
)

// The write "erased" is the last batch of its holder, which is killed at once.
func TestOperatorChoosesOneOfConflictingHistories(t *testing.T) {
	runWithEachLog(t, testOperatorChoosesOneOfConflictingHistories)
}

func testOperatorChoosesOneOfConflictingHistories(t *testing.T) {
	for _, keptValue := range []string{"erased", "forked"} {
		t.Run(keptValue, func(t *testing.T) {
			cluster := testcluster.Start(t, testcluster.Options{})
			location, nodes, ctx := "--data-dir="+string(cluster.Directory), cluster.Topology.Nodes, testcluster.NewContext(t)
			holders, forked := nodes[:1], nodes[1:]
			writeKey(t, cluster.Admin, 0, "common")
			waitUntilHealthy(t, cluster.Admin)
			require.NoError(t, cluster.Faults.KillAndHold(ctx, nodes[2:]))
			rollBack := captureMachine(t, cluster, nodes[1])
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

func TestRedirectsNameTheIntactLeaderAfterAFork(t *testing.T) {
	runWithEachLog(t, testRedirectsNameTheIntactLeaderAfterAFork)
}

func testRedirectsNameTheIntactLeaderAfterAFork(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{ReplicaCount: 1})
	location, forked, ctx := "--data-dir="+string(cluster.Directory), cluster.Topology.Nodes[:1], testcluster.NewContext(t)
	writeKey(t, cluster.Admin, 0, "common")
	rollBack := captureMachine(t, cluster, forked[0])
	for _, machine := range []string{"m2=127.0.0.1", "m3=127.0.0.1"} {
		testcluster.RequireSuccess(t, "member", "add", location, "--shard=0", fmt.Sprint("--base-port=", testcluster.ReservePorts(t, 1)), machine)
	}
	grown, err := cluster.Admin.DiscoverCluster(ctx)
	require.NoError(t, err)
	admin, holders := cluster.Admin.WithCluster(grown), grown.Nodes[1:]
	faults := injector.New(admin, cluster.Directory)
	writeKey(t, admin, 0, "erased")
	waitUntilHealthy(t, admin)
	removeBootRecords(t, admin, forked...)
	require.NoError(t, faults.KillAndHold(ctx, forked))
	require.NoError(t, faults.ApplyChanges(ctx, holders, injector.IsolateNodes(grown, holders, faultapi.DirectionBoth)))
	rollBack()
	releaseNodes(t, cluster, forked...)
	testcluster.WaitUntil(t, func() error {
		_, err := sendCommandTo(t, forked[0], "SET", formatKey(0), "forked")
		return err
	})
	require.NoError(t, faults.HealNodes(ctx, holders))
	testcluster.WaitForValue(t, "true", func() string { return fmt.Sprint(getStatus(t, admin, forked[0]).Replica.LacksCommit) })

	for index, leader := range holders {
		testcluster.WaitUntil(t, func() error {
			_, err := testcluster.RunCommand(t, "transfer", location, "--shard=0", fmt.Sprint("--to-node=", leader.ID))
			return err
		})
		testcluster.WaitForValue(t, "MOVED 3300 "+leader.GetClientAddress(), func() string {
			_, err := sendCommandTo(t, holders[1-index], "SET", formatKey(1), "redirected")
			return fmt.Sprint(err)
		})
	}
	requireKey(t, admin, 0, "erased")
}
