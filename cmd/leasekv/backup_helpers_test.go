package main_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/client"
	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
)

const (
	sampleAccountCount = 20
	sampleTTL          = 1000 * time.Hour
)

func dialCluster(t *testing.T, cluster *topology.Cluster) *client.Client {
	t.Helper()
	var addresses []string
	for _, node := range cluster.Nodes {
		addresses = append(addresses, node.GetClientAddress())
	}
	store, err := client.Dial(testcluster.NewContext(t), client.Options{AllowAnyIncarnation: true, Addresses: addresses, GetCredentials: adminclient.GetCredentialSource(cluster)})
	require.NoError(t, err)
	t.Cleanup(func() { store.Close() })
	return store
}

// writeSample stores accounts with a debit each, keys with a TTL, and a binary value. The fixtures
// hold this data, so it must not change.
func writeSample(t *testing.T, store *client.Client) {
	t.Helper()
	ctx := testcluster.NewContext(t)
	require.NoError(t, store.Set(ctx, "binary\x00\xff", []byte("\r\n\x00\xff")))
	for index := range sampleAccountCount {
		account := fmt.Sprint("account-", index)
		require.NoError(t, store.Set(ctx, account, []byte(strconv.Itoa(100+index))))
		_, err := store.DebitWithID(ctx, account, 30, "first")
		require.NoError(t, err)
		_, err = store.SetWithOptions(ctx, fmt.Sprint("hold-", index), []byte("held"), client.SetOptions{TTL: sampleTTL})
		require.NoError(t, err)
	}
}

// requireSample verifies the data of writeSample, and that a repeated debit is not applied again.
func requireSample(t *testing.T, store *client.Client) {
	t.Helper()
	ctx := testcluster.NewContext(t)
	value, _, err := store.Get(ctx, "binary\x00\xff")
	if expected := "\r\n\x00\xff"; string(value) != expected {
		t.Fatalf("expected %q, actual %q and error %v", expected, value, err)
	}
	for index := range sampleAccountCount {
		account, expected := fmt.Sprint("account-", index), client.Decision{IsApproved: true, Remaining: int64(70 + index)}
		if actual, err := store.DebitWithID(ctx, account, 30, "first"); actual != expected {
			t.Fatalf("repeated debit of %s: expected %+v, actual %+v and error %v", account, expected, actual, err)
		}
		if actual, _, err := store.GetInteger(ctx, account); actual != expected.Remaining {
			t.Fatalf("%s: expected %d, actual %d and error %v", account, expected.Remaining, actual, err)
		}
		if actual, _, err := store.GetTTL(ctx, fmt.Sprint("hold-", index)); actual > sampleTTL+time.Second || actual < sampleTTL-10*time.Minute {
			t.Fatalf("hold-%d: expected a TTL near %v, actual %v and error %v", index, sampleTTL, actual, err)
		}
	}
}

func createBackup(t *testing.T, cluster *testcluster.Cluster) (directory string) {
	t.Helper()
	directory = filepath.Join(t.TempDir(), "backup")
	testcluster.RequireSubstrings(t, testcluster.RequireSuccess(t, "backup", "--data-dir", string(cluster.Directory), "--output", directory), "backed up")
	return directory
}

func copyDirectory(t *testing.T, source string) (destination string) {
	t.Helper()
	destination = filepath.Join(t.TempDir(), "copy")
	require.NoError(t, os.CopyFS(destination, os.DirFS(source)))
	return destination
}

// waitUntilHealthy waits until every member is a voter with the leader's state.
func waitUntilHealthy(t *testing.T, adminClient *adminclient.Client) {
	t.Helper()
	testcluster.WaitUntil(t, func() error {
		for _, shard := range adminClient.GetClusterStatus(t.Context()).Shards {
			if problems := shard.DescribeProblems(); problems != "" {
				return fmt.Errorf("shard %d: %s", shard.Shard, problems)
			}
			expected := shard.FindLeaderMember().Status.Replica.StateHash
			for _, member := range shard.Members {
				if actual := member.Status.Replica.StateHash; actual != expected {
					return fmt.Errorf("node %d: expected state hash %d, actual %d", member.ID, expected, actual)
				}
			}
		}
		return nil
	})
}

// wipeNodes kills nodes and restarts them with empty directories.
func wipeNodes(t *testing.T, cluster *testcluster.Cluster, nodes ...topology.Node) {
	t.Helper()
	require.NoError(t, cluster.Faults.KillAndHold(testcluster.NewContext(t), nodes))
	for _, node := range nodes {
		require.NoError(t, os.RemoveAll(cluster.Directory.GetNodeDirectory(node.ID)))
	}
	releaseNodes(t, cluster, nodes...)
}

func releaseNodes(t *testing.T, cluster *testcluster.Cluster, nodes ...topology.Node) {
	t.Helper()
	for _, node := range nodes {
		require.NoError(t, cluster.Directory.ReleaseNode(node.ID))
	}
	_, err := cluster.Admin.WaitForNodes(testcluster.NewContext(t), nodes)
	require.NoError(t, err)
}
