package stockclients

import (
	"fmt"
	"os/exec"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/client"
	"github.com/bellhaven-pay/leasekv/internal/check/injector"
	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/faultapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

const scannedKeyCount = 600

// startFilledCluster stores scannedKeyCount keys, of which every second expires in an hour.
func startFilledCluster(t *testing.T, profile string) (*testcluster.Cluster, *redis.ClusterClient) {
	cluster := testcluster.Start(t, testcluster.Options{ShardCount: 2, Profile: profile, Arguments: []string{"--rebalance-delay", "1h"}})
	store := redis.NewClusterClient(&redis.ClusterOptions{Addrs: cluster.GetAddresses()})
	t.Cleanup(func() { store.Close() })
	testcluster.WaitUntil(t, func() error {
		pipeline := store.Pipeline()
		for index := range scannedKeyCount {
			pipeline.Set(t.Context(), strconv.Itoa(index), "1", time.Duration(index%2)*time.Hour)
		}
		_, err := pipeline.Exec(t.Context())
		return err
	})
	return cluster, store
}

// Each script begins an iteration, runs the transfer, and prints the number of distinct keys and DBSIZE.
func TestKeylessCommandsSurviveATransfer(t *testing.T) {
	cluster, _ := startFilledCluster(t, topology.ProfileDefault)
	transfer := []string{"transfer", "--data-dir", string(cluster.Directory), "--all", "--to-machine"}
	scripts := map[string][]string{
		"redis-py":   {"-B", "testdata/keyspace.py"},
		"ioredis":    {"testdata/keyspace.mjs", nodeDirectory, "ioredis"},
		"node-redis": {"testdata/keyspace.mjs", nodeDirectory, "redis"},
	}
	for _, installed := range findInstalledLibraries(t) {
		if scripts[installed.name] == nil {
			continue
		}
		t.Run(installed.name, func(t *testing.T) {
			testcluster.RequireSuccess(t, append(transfer, "m1")...)
			arguments := slices.Concat(scripts[installed.name], []string{strconv.Itoa(cluster.Topology.Nodes[0].ClientPort), cluster.Executable}, transfer, []string{"m2"})
			output, err := exec.CommandContext(testcluster.NewContext(t), installed.probe[0], arguments...).CombinedOutput()
			require.NoError(t, err, "%s", output)
			require.Equal(t, fmt.Sprintln(scannedKeyCount, scannedKeyCount), string(output))
		})
	}
}

func TestGoClientCountsKeysAfterItsLeaderIsCutOff(t *testing.T) {
	cluster, _ := startFilledCluster(t, topology.ProfileFixedSecond)
	store, err := client.Dial(t.Context(), client.Options{AllowAnyIncarnation: true, Addresses: cluster.GetAddresses()})
	require.NoError(t, err)
	defer store.Close()
	leader := []topology.Node{cluster.WaitForLeader(0)}
	require.NoError(t, cluster.Faults.ApplyChanges(t.Context(), leader, injector.IsolateNodes(cluster.Topology, leader, faultapi.DirectionBoth)))
	isolated := redis.NewClient(&redis.Options{Addr: leader[0].GetClientAddress(), MaxRetries: -1})
	defer isolated.Close()
	testcluster.WaitForValue(t, "true", func() string {
		return fmt.Sprint(redis.HasErrorPrefix(isolated.DBSize(t.Context()).Err(), "CLUSTERDOWN"))
	})
	actual, err := store.CountKeys(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, scannedKeyCount, actual)
}
