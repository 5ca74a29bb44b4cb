package stockclients

import (
	"errors"
	"testing"
	"time"

	"github.com/redis/rueidis"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

// These tests assert only lower limits of durations, which a busy machine cannot violate.

func TestMaintenanceDelaysTheReturnOfALeader(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		commands    [][]string
		minDuration time.Duration
	}{
		"restart of the successor": {[][]string{{"transfer", "--all", "--to-node=2"}, {"restart", "m2"}}, 2 * time.Second},
		"restart of the leader":    {[][]string{{"restart", "m1"}}, 4 * time.Second},
		"end of a drain":           {[][]string{{"drain", "m1"}, {"drain", "m1", "--undo"}}, 4 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := testcluster.Start(t, testcluster.Options{Profile: topology.ProfileDefault})
			startTime := time.Now()
			for _, arguments := range testCase.commands {
				testcluster.RequireSuccess(t, append(arguments, "--data-dir="+string(cluster.Directory))...)
			}
			require.GreaterOrEqual(t, time.Since(startTime), testCase.minDuration)
		})
	}
}

func TestStoppingLeaderOutlastsTheSlotMapOfRueidis(t *testing.T) {
	t.Parallel()
	cluster, ctx := testcluster.Start(t, testcluster.Options{Profile: topology.ProfileDefault}), testcluster.NewContext(t)
	client, err := rueidis.NewClient(rueidis.ClientOption{InitAddress: cluster.GetAddresses()})
	require.NoError(t, err)
	defer client.Close()
	leader := cluster.WaitForLeader(0)
	require.NoError(t, client.Nodes()[leader.GetClientAddress()].Do(ctx, client.B().Ping().Build()).Error())
	before, err := cluster.Admin.GetStatus(ctx, leader)
	require.NoError(t, err)

	startTime := time.Now()
	_ = cluster.Admin.StopNode(ctx, leader) // The node may exit before it responds.
	testcluster.WaitUntil(t, func() error {
		status, err := cluster.Admin.GetStatus(ctx, leader)
		if err == nil && status.InstanceID == before.InstanceID {
			return errors.New("the process of the leader still runs")
		}
		return err
	})
	require.Greater(t, time.Since(startTime), time.Second, "rueidis delays a refresh of its slot map by up to 1 s")
}
