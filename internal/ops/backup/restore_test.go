package backup

import (
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/client"
	"github.com/bellhaven-pay/leasekv/internal/check/injector"
	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/faultapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/ops/reshard"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	require.NoError(t, err)
}

func startEmptyCluster(t *testing.T) (*testcluster.Cluster, *client.Client, Options) {
	cluster := testcluster.Start(t, testcluster.Options{ShardCount: 2})
	store, err := client.Dial(t.Context(), client.Options{AllowAnyIncarnation: true, Addresses: cluster.GetAddresses()})
	requireSuccess(t, err)
	t.Cleanup(func() { store.Close() })
	return cluster, store, Options{Client: cluster.Admin, Logger: slog.New(slog.DiscardHandler), Concurrency: 2}
}

func TestWriteThatRacesRestoreIsKeptAndStopsNoShard(t *testing.T) {
	const keyOfShard0, keyOfShard1 = "b", "a"
	_, sourceStore, options := startEmptyCluster(t)
	ctx, directory, shards := testcluster.NewContext(t), t.TempDir(), []int{0, 1}
	requireSuccess(t, sourceStore.Set(ctx, keyOfShard1, []byte("restored")))
	_, err := CreateBackup(ctx, options, directory)
	requireSuccess(t, err)
	source, err := OpenBackup(ctx, directory)
	requireSuccess(t, err)

	cluster, store, options := startEmptyCluster(t)
	targets, err := inspectTargets(ctx, cluster.Admin, shards)
	requireSuccess(t, err)
	// The isolated node does not get the write, so it alone accepts the fence.
	isolated := []topology.Node{cluster.Topology.GetShardNodes(0)[2]}
	requireSuccess(t, cluster.Faults.ApplyChanges(ctx, isolated, injector.IsolateNodes(cluster.Topology, isolated, faultapi.DirectionIn)))
	requireSuccess(t, store.Set(ctx, keyOfShard0, []byte("written")))
	healErrors := make(chan error, 1)
	go func() {
		healErrors <- adminclient.RetryUntilSuccess(ctx, func() error {
			inventory, err := cluster.Admin.GetInventory(ctx, isolated[0])
			if inventory.Status.Epoch == 0 {
				return errors.Join(err, errors.New("the isolated node is not fenced"))
			}
			return cluster.Faults.HealNodes(ctx, isolated)
		})
	}()

	if expected, actual := "restore with --shard 0", fmt.Sprint(source.restoreTargets(ctx, RestoreOptions{Options: options}, shards, targets)); !strings.HasSuffix(actual, expected) {
		t.Fatalf("expected an error that ends with %q, actual %q", expected, actual)
	}
	requireSuccess(t, <-healErrors)
	require.True(t, source.NeedsReassignment)
	requireSuccess(t, reshard.ReassignSlots(ctx, cluster.Admin, reshard.ReassignmentOptions{}))
	for key, expected := range map[string]string{keyOfShard0: "written", keyOfShard1: "restored"} {
		if actual, _, err := store.Get(ctx, key); string(actual) != expected {
			t.Errorf("key %s: expected %q, actual %q and error %v", key, expected, actual, err)
		}
	}
}

// The fence omits RequiresNoData and Observed, as if each node had found the write only in the grant that the fence closes.
func TestWriteThatAppearsDuringTheFenceIsKept(t *testing.T) {
	cluster, store, _ := startEmptyCluster(t)
	ctx := testcluster.NewContext(t)
	targets, err := inspectTargets(ctx, cluster.Admin, []int{0})
	require.NoError(t, err)
	source, target := &Backup{Manifest: &Manifest{}}, &targets[0]
	require.NoError(t, source.chooseHistories(ctx, cluster.Admin, []int{0}, targets))
	require.NoError(t, store.Set(ctx, "b", []byte("written")))
	members := queryMembers(ctx, cluster.Admin, listNodes(target.members))
	request := replica.FenceRequest{Epoch: max(target.minEpoch, chooseEpoch(members, time.Now())), History: target.history}
	request.History.EpochID = adminclient.GenerateHistoryID()
	for _, member := range members {
		request.DirectoryID = member.Inventory.Status.DirectoryID
		require.NoError(t, cluster.Admin.FenceEpoch(ctx, member.Node, request))
	}
	target.epoch = epochIdentity{request.Epoch, request.History.EpochID}

	require.NoError(t, target.finishFence(ctx, cluster.Admin, nil))
	require.True(t, target.isWritten)
	require.NoError(t, reshard.ReassignSlots(ctx, cluster.Admin, reshard.ReassignmentOptions{}))
	actual, _, err := store.Get(ctx, "b")
	require.NoError(t, err)
	require.Equal(t, "written", string(actual))
}

func TestRestoreRefusesToMergeShardsBeyondTheMemoryLimit(t *testing.T) {
	_, store, options := startEmptyCluster(t)
	ctx, directory := testcluster.NewContext(t), t.TempDir()
	for _, key := range []string{"a", "b"} {
		requireSuccess(t, store.Set(ctx, key, make([]byte, 60_000)))
	}
	_, err := CreateBackup(ctx, options, directory)
	requireSuccess(t, err)
	source, err := OpenBackup(ctx, directory)
	requireSuccess(t, err)

	target := *options.Client.GetCluster()
	target.MemoryLimit, options.Client = 100_000, options.Client.WithCluster(&target)
	requireSuccess(t, source.checkMemoryLimit(ctx, &target, 1, []int{0, 1}))
	target.ShardCount = 1
	require.ErrorContains(t, source.RestoreShards(ctx, RestoreOptions{Options: options}, nil), "raise memory_limit_mib")
}
