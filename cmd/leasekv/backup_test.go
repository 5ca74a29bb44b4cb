package main_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/bellhaven-pay/leasekv/client"
	"github.com/bellhaven-pay/leasekv/internal/check/bench"
	"github.com/bellhaven-pay/leasekv/internal/check/bench/benchtest"
	"github.com/bellhaven-pay/leasekv/internal/check/injector"
	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/faultapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

// startCheckedLoad runs the bench until the returned function is called, which checks every answer.
func startCheckedLoad(t *testing.T, cluster *testcluster.Cluster) (finish func()) {
	options := bench.NewDefaultOptions()
	options.Addresses = cluster.GetAddresses()
	options.KeyCount, options.ReadRate, options.WriteRate = 1000, 2000, 400
	finishLoad := benchtest.StartLoad(testcluster.NewContext(t), t, options)
	return func() {
		t.Helper()
		time.Sleep(300 * time.Millisecond) // The load includes the state after the caller's last step.
		finishLoad()
	}
}

// creditSequence credits 1 to key with the request IDs 1, 2, ..., one at a time.
type creditSequence struct {
	key               string
	acknowledgedCount atomic.Int64
}

func (s *creditSequence) sendCredits(ctx context.Context, store *client.Client) error {
	for number := int64(1); ; number++ {
		decision, err := store.CreditWithID(ctx, s.key, 1, fmt.Sprint(number))
		if ctx.Err() != nil {
			return nil //nolint:nilerr // The test has ended the sequence.
		}
		if decision.Remaining != number {
			return fmt.Errorf("credit of %s: expected %d, actual %+v and error %w", s.key, number, decision, err)
		}
		s.acknowledgedCount.Store(number)
	}
}

// requirePrefix verifies that store holds at least minCount credits, and exactly their request IDs.
func (s *creditSequence) requirePrefix(t *testing.T, store *client.Client, minCount int64) {
	t.Helper()
	count, _, err := store.GetInteger(t.Context(), s.key)
	if count < minCount {
		t.Fatalf("%s: expected at least %d credits, actual %d and error %v", s.key, minCount, count, err)
	}
	for _, expected := range []int64{1, count, count + 1} {
		if actual, err := store.CreditWithID(t.Context(), s.key, 1, fmt.Sprint(expected)); actual.Remaining != expected {
			t.Fatalf("%s: expected request %d to leave %d, actual %+v and error %v", s.key, expected, expected, actual, err)
		}
	}
}

func TestBackupUnderLoadAndLeaderChangesRestoresWithAnyShardCount(t *testing.T) {
	source := testcluster.Start(t, testcluster.Options{ShardCount: 2})
	store := dialCluster(t, source.Topology)
	writeSample(t, store)
	finishLoad := startCheckedLoad(t, source)
	ctx, stopWriters := context.WithCancel(testcluster.NewContext(t))
	defer stopWriters()
	var writers errgroup.Group
	sequences, minCounts := make([]creditSequence, 8), make([]int64, 8)
	for index := range sequences {
		sequences[index].key = fmt.Sprint("sequence-", index)
		require.NoError(t, store.Set(ctx, sequences[index].key, []byte("0")))
		writers.Go(func() error { return sequences[index].sendCredits(ctx, store) })
	}
	// The second backup must not reuse the snapshots of the first.
	createBackup(t, source)
	writers.Go(func() error {
		for shard := 0; ctx.Err() == nil; shard = 1 - shard {
			_, _ = source.Admin.TransferLeadership(ctx, shard, 0) // A failed transfer only delays the next.
			time.Sleep(20 * time.Millisecond)
		}
		return nil
	})
	for index := range sequences {
		previous := sequences[index].acknowledgedCount.Load()
		testcluster.WaitUntil(t, func() error {
			if minCounts[index] = sequences[index].acknowledgedCount.Load(); minCounts[index] == previous {
				return fmt.Errorf("%s has no new credit", sequences[index].key)
			}
			return nil
		})
	}
	directory := createBackup(t, source)
	stopWriters()
	require.NoError(t, writers.Wait())
	finishLoad()
	expectedKeyCount, err := store.CountKeys(t.Context())
	require.NoError(t, err)
	require.NoError(t, source.Process.Stop())

	for _, shardCount := range []int{1, 2, 3} {
		t.Run(strconv.Itoa(shardCount), func(t *testing.T) {
			target := testcluster.Start(t, testcluster.Options{ShardCount: shardCount})
			testcluster.RequireSubstrings(t, testcluster.RequireSuccess(t, "restore", "--data-dir", string(target.Directory), "--input", directory), "verified", "restored")
			require.NoError(t, target.Process.Stop())
			target.Reopen()
			restored := dialCluster(t, target.Topology)
			if actual, err := restored.CountKeys(t.Context()); actual != expectedKeyCount {
				t.Fatalf("expected %d keys, actual %d and error %v", expectedKeyCount, actual, err)
			}
			requireSample(t, restored)
			for index := range sequences {
				sequences[index].requirePrefix(t, restored, minCounts[index])
			}
			startCheckedLoad(t, target)()
			waitUntilHealthy(t, target.Admin)
		})
	}
}

func TestBackupOutlastsTheDeathOfItsSource(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{ReplicaCount: 5})
	writeSample(t, dialCluster(t, cluster.Topology))
	waitUntilHealthy(t, cluster.Admin)
	// The source is the first follower. Its stalled disk holds the backup until it is killed.
	leader, source := cluster.WaitForLeader(0), cluster.Topology.Nodes[0]
	if source.ID == leader.ID {
		source = cluster.Topology.Nodes[1]
	}
	ctx := testcluster.NewContext(t)
	require.NoError(t, cluster.Faults.ApplyChanges(ctx, []topology.Node{source}, injector.SetDiskFaults(faultapi.DiskSettings{IsStalled: true})))
	directory := t.TempDir()
	process := testcluster.StartCommand(t, "backup", "--data-dir", string(cluster.Directory), "--output", directory)
	testcluster.WaitUntil(t, func() error { _, err := os.Stat(filepath.Join(directory, "INCOMPLETE")); return err })
	testcluster.RequireSubstrings(t, testcluster.RequireFailure(t, "backup", "verify", directory), "not a complete backup")
	testcluster.RequireSubstrings(t, testcluster.RequireFailure(t, "backup", "--data-dir", string(cluster.Directory), "--output", directory), "in progress")
	require.NoError(t, cluster.Faults.KillAndHold(ctx, []topology.Node{source, leader}))
	require.NoError(t, process.WaitForExit(ctx))
	testcluster.RequireSubstrings(t, testcluster.RequireSuccess(t, "backup", "verify", directory), "41 keys, 20 request IDs")
}

func TestBackupAndRestoreOverTLS(t *testing.T) {
	source := testcluster.Start(t, testcluster.Options{UsesTLS: true})
	writeSample(t, dialCluster(t, source.Topology))
	directory := createBackup(t, source)
	target := testcluster.Start(t, testcluster.Options{ShardCount: 2, UsesTLS: true})
	testcluster.RequireSuccess(t, "restore", "--data-dir", string(target.Directory), "--input", directory)
	requireSample(t, dialCluster(t, target.Topology))
}

func TestFailedBackupLeavesNoFiles(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{ShardCount: 2})
	require.NoError(t, cluster.Faults.KillAndHold(t.Context(), cluster.Topology.GetShardNodes(1)))
	directory := t.TempDir()
	arguments := []string{"backup", "--data-dir", string(cluster.Directory), "--output", directory, "--timeout", "1s"}
	testcluster.RequireSubstrings(t, testcluster.RequireFailure(t, arguments...), "--timeout 1s expired")
	if actual, _ := os.ReadDir(directory); len(actual) != 0 {
		t.Errorf("expected an empty directory, actual %v", actual)
	}
	require.NoError(t, os.WriteFile(filepath.Join(directory, "shard-00000.lkv"), nil, 0o600))
	testcluster.RequireSubstrings(t, testcluster.RequireFailure(t, arguments...), "must be new or empty")
	if actual, _ := os.ReadDir(directory); len(actual) != 1 {
		t.Errorf("expected only the earlier file, actual %v", actual)
	}
}

func TestRestoreOnSeparateMachinesVerifiesFirstAndNeverOverwrites(t *testing.T) {
	d := newDeployment(t)
	for _, name := range []string{"a", "b", "c"} {
		d.startMachine(name)
	}
	damaged := copyDirectory(t, fixtureBackup)
	require.NoError(t, os.Truncate(filepath.Join(damaged, "shard-00001.lkv"), 100))
	testcluster.RequireSubstrings(t, testcluster.RequireFailure(t, "restore", "--config", d.clusterFile, "--input", damaged), "shard-00001.lkv", "truncated")
	testcluster.RequireSubstrings(t, testcluster.RequireFailure(t, "status", "--config", d.clusterFile), "every node is empty")

	restore := []string{"restore", "--config", d.clusterFile, "--input", fixtureBackup}
	testcluster.RequireSuccess(t, append(restore, "--shard", "0", "--allow-foreign-backup")...)
	writeKey(t, d.client, 1, "newer")
	testcluster.RequireSubstrings(t, testcluster.RequireFailure(t, restore...), "never overwrites", "add --shard 1")
	testcluster.RequireSuccess(t, append(restore, "--shard", "1")...)
	if output := testcluster.RequireFailure(t, restore...); strings.Contains(output, "--shard") {
		t.Errorf("expected no shard without data, actual:\n%s", output)
	}
	requireKey(t, d.client, 1, "newer")
	requireSample(t, dialCluster(t, d.client.GetCluster()))
}
