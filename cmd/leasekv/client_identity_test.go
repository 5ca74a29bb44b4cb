package main_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/client"
	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
)

func TestClientRefusesASecondInitUntilItsBackupIsRestored(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	location, store := "--data-dir="+string(cluster.Directory), dialCluster(t, cluster.Topology)
	writeSample(t, store)
	directory := createBackup(t, cluster)

	wipeNodes(t, cluster, cluster.Topology.Nodes...)
	testcluster.RequireSuccess(t, "init", location)
	waitUntilHealthy(t, cluster.Admin)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, _, err := store.Get(ctx, "account-0")
	require.ErrorIs(t, err, client.ErrNotExecuted)

	// The second backup is of the restored cluster, which has an origin of its own.
	for range 2 {
		wipeNodes(t, cluster, cluster.Topology.Nodes...)
		testcluster.RequireSuccess(t, "restore", location, "--input", directory)
		requireSample(t, store)
		directory = createBackup(t, cluster)
	}
}
