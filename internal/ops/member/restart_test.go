package member

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
)

func TestReusedProcessIDIsAnotherProcess(t *testing.T) {
	var health shardHealth
	observed := adminapi.NodeStatus{ProcessID: 1, InstanceID: "first"}
	health.Members = []adminclient.MemberStatus{{ID: 2, Status: &observed}}
	require.True(t, health.hasProcess(topology.Node{ID: 2}, observed))
	require.False(t, health.hasProcess(topology.Node{ID: 2}, adminapi.NodeStatus{ProcessID: 1, InstanceID: "second"}))
}
