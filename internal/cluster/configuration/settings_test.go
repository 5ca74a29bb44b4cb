package configuration

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

func TestChangeOfSettingsStartsFromThoseInEffect(t *testing.T) {
	document, cluster := generateDocument(t, topology.Plan{})
	edited, err := cluster.WithSettings(topology.Settings{"timing.max_clock_drift": "0.02"})
	require.NoError(t, err)
	changed := topology.Settings{"timing.heartbeat_interval": "200ms"}
	running := map[string]topology.Settings{"m1": edited.ListSettings(), "m2": cluster.ListSettings()}

	require.ErrorContains(t, document.ChangeRunningSettings(changed, running), `timing.max_clock_drift would be "0.02" on m1`)
	require.ErrorContains(t, document.ChangeRunningSettings(changed, nil), "no node has reported")
	require.Empty(t, document.ListSettings(true))
	require.NoError(t, document.ChangeRunningSettings(topology.Settings{"memory_limit_mib": "64"}, running))

	running["m2"] = edited.ListSettings()
	require.NoError(t, document.ChangeRunningSettings(changed, running))
	require.Subset(t, document.ListSettings(true), topology.Settings{"timing.max_clock_drift": "0.02", "timing.heartbeat_interval": "200ms", "memory_limit_mib": "64"})
}

func TestAdoptionTakesTheRunningSettingsOnlyIfAllNodesAgree(t *testing.T) {
	document, cluster := generateDocument(t, topology.Plan{RequestIDRetention: time.Hour})
	edited, err := cluster.WithSettings(topology.Settings{"request_id_retention": "24h"})
	require.NoError(t, err)
	getRetention := func(file *topology.Cluster) time.Duration {
		applied, err := document.Clone().ApplyToCluster(file)
		require.NoError(t, err)
		return applied.RequestIDRetention
	}
	document.AdoptSettings([]topology.Settings{edited.ListSettings(), cluster.ListSettings()})
	require.Equal(t, []time.Duration{time.Hour, 24 * time.Hour}, []time.Duration{getRetention(cluster), getRetention(edited)})
	require.NoError(t, document.CheckFileSettings(edited))

	document.AdoptSettings([]topology.Settings{edited.ListSettings(), edited.ListSettings()})
	require.Equal(t, 24*time.Hour, getRetention(cluster))
	require.Empty(t, document.ListSettings(true))
	require.NoError(t, document.CheckFileSettings(edited))
	require.ErrorContains(t, document.CheckFileSettings(cluster), "setting set request_id_retention=1h0m0s")
}

func TestCancelledSettingsPlanNeverResumes(t *testing.T) {
	document, _ := generateDocument(t, topology.Plan{})
	plan := document.AddPlan(Plan{Kind: KindSettings})
	document.CancelPlan(plan)
	document.EndPlan(plan)
	for range 2 * maxEndedPlanCount {
		document.EndPlan(document.AddPlan(Plan{Kind: KindAttributes}))
	}
	require.Len(t, document.Plans, maxEndedPlanCount)
	recovered, err := document.StartEpoch(Recovery{IsRunning: func(string) bool { return true }})
	require.NoError(t, err)
	for _, d := range []*Document{document, recovered} {
		expected := d.LastPlanID
		d.AddMissingSettingsPlan()
		require.Equal(t, expected, d.LastPlanID)
	}

	document.EndPlan(document.AddPlan(Plan{Kind: KindSettings}))
	document.AddMissingSettingsPlan()
	require.Len(t, document.ListRunningPlans(), 1)
}
