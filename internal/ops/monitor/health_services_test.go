package monitor_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/health"
	"github.com/bellhaven-pay/leasekv/internal/cluster/service"
)

func TestStalledOrDeadServiceIsReported(t *testing.T) {
	t.Parallel()
	for _, kind := range service.Kinds {
		t.Run(string(kind), func(t *testing.T) {
			t.Parallel()
			cluster := testcluster.Start(t, testcluster.Options{ShardCount: 2})
			waitForHealth(t, cluster, expectedHealth{availability: readWrite})
			instance := service.Instance{Machine: cluster.WaitForLeader(0).Machine, Kind: kind}
			require.NoError(t, cluster.Faults.PauseService(instance))
			waitForHealth(t, cluster, expectedHealth{readWrite, health.ServiceStalled, []string{instance.Machine}})
			require.NoError(t, cluster.Faults.KillAndHoldService(testcluster.NewContext(t), instance))
			waitForHealth(t, cluster, expectedHealth{readWrite, health.ServiceDown, []string{instance.Machine}})
			require.NoError(t, cluster.Faults.HealService(instance))
			waitForHealth(t, cluster, expectedHealth{availability: readWrite})
		})
	}
}
