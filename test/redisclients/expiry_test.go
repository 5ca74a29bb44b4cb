package redisclients_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/injector"
	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

// runOnLeader returns the reply of the present leader of shard 0, and retries errors.
func runOnLeader(t *testing.T, cluster *testcluster.Cluster, arguments ...any) (command *redis.Cmd) {
	t.Helper()
	testcluster.WaitForValue(t, "no error", func() string {
		client := newNodeClient(t, cluster.WaitForLeader(0))
		defer client.Close()
		if command = client.Do(t.Context(), arguments...); command.Err() != nil {
			return command.Err().Error()
		}
		return "no error"
	})

	return command
}

// replaceLeader kills the leader of shard 0, and restarts it after another node has taken over.
func replaceLeader(t *testing.T, cluster *testcluster.Cluster) {
	t.Helper()
	ctx, leader := testcluster.NewContext(t), []topology.Node{cluster.WaitForLeader(0)}
	require.NoError(t, cluster.Faults.KillAndHold(ctx, leader))
	cluster.WaitForLeader(0)
	require.NoError(t, cluster.Faults.HealNodes(ctx, leader))
}

func restartCluster(_ *testing.T, cluster *testcluster.Cluster) {
	cluster.Process.Kill()
	cluster.Reopen()
}

func TestTTLContinuesAfterFailoverAndRestart(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	// The next leader's clocks are a day ahead of the first one's, and the restart sets them back.
	leader := cluster.WaitForLeader(0)
	for _, node := range cluster.Topology.Nodes {
		if node.ID != leader.ID {
			require.NoError(t, cluster.Faults.ApplyChanges(t.Context(), []topology.Node{node}, injector.StepClock(injector.BothClocks, 24*time.Hour)))
		}
	}
	startTime, previous := time.Now(), time.Hour
	runOnLeader(t, cluster, "SET", "long", "value", "PX", previous.Milliseconds())
	checkTTL := func(event string) {
		milliseconds, err := runOnLeader(t, cluster, "PTTL", "long").Int64()
		require.NoError(t, err)
		actual := time.Duration(milliseconds) * time.Millisecond
		if minimum := time.Hour - time.Since(startTime) - time.Millisecond; actual < minimum || actual > previous {
			t.Fatalf("TTL after %s: expected %v to %v, actual %v", event, minimum, previous, actual)
		}
		previous = actual
	}
	checkTTL("SET")
	for index, disrupt := range []func(*testing.T, *testcluster.Cluster){replaceLeader, restartCluster} {
		const shortTTL = 2 * time.Second
		runOnLeader(t, cluster, "SET", "expired", "value", "PX", 200)
		testcluster.WaitForValue(t, "0", func() string { return formatResult(runOnLeader(t, cluster, "EXISTS", "expired")) })
		setTime := time.Now()
		runOnLeader(t, cluster, "SET", "short", "value", "PX", shortTTL.Milliseconds())
		checkTTL("an expiry")

		disrupt(t, cluster)
		checkTTL(fmt.Sprint("disruption ", index))
		checkEqual(t, "EXISTS of an expired key", "0", formatResult(runOnLeader(t, cluster, "EXISTS", "expired")))
		testcluster.WaitForValue(t, "0", func() string { return formatResult(runOnLeader(t, cluster, "EXISTS", "short")) })
		if actual := time.Since(setTime); actual < shortTTL {
			t.Errorf("expected the key to last at least %v, actual %v", shortTTL, actual)
		}
	}
}

func TestScanSpansFailoverAndRestart(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	const keyCount = 1000
	arguments, missingKeys := []any{"MSET"}, map[any]bool{}
	for index := range keyCount {
		key := fmt.Sprint("{b}", index)
		arguments, missingKeys[key] = append(arguments, key, "value"), true
	}
	runOnLeader(t, cluster, arguments...)
	runOnLeader(t, cluster, "SET", "expired", "value", "PX", 1)
	testcluster.WaitForValue(t, fmt.Sprint(keyCount), func() string { return formatResult(runOnLeader(t, cluster, "DBSIZE")) })

	disruptions := map[int]func(*testing.T, *testcluster.Cluster){2: replaceLeader, 4: restartCluster}
	for cursor, pageIndex := any("0"), 0; pageIndex == 0 || cursor != "0"; pageIndex++ {
		if disrupt, found := disruptions[pageIndex]; found {
			delete(disruptions, pageIndex)
			disrupt(t, cluster)
		}
		page := runOnLeader(t, cluster, "SCAN", cursor, "COUNT", 50).Val().([]any)
		cursor = page[0]
		for _, key := range page[1].([]any) {
			checkEqual(t, "an expired key is returned", false, key == "expired")
			delete(missingKeys, key)
		}
	}
	checkEqual(t, "disruptions after the last page", 0, len(disruptions))
	checkEqual(t, "keys that SCAN missed", 0, len(missingKeys))
}
