package topology

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMachinesOnOneHostTakeConsecutiveMonitorPorts(t *testing.T) {
	cluster, err := GenerateCluster(Plan{ShardCount: 1, ReplicaCount: 4, AllowInsecure: true, Machines: []Machine{
		{Name: "a", Host: "127.0.0.1"}, {Name: "b", Host: "192.0.2.1"}, {Name: "c", Host: "localhost"}, {Name: "d", Host: "192.0.2.2"},
	}})
	require.NoError(t, err)
	for name, expected := range map[string]int{"a": 7012, "b": 7012, "c": 7013, "d": 7012, "unknown": 0} {
		if actual, _ := cluster.FindMonitorPort(name); actual != expected {
			t.Errorf("machine %s: expected port %d, actual %d", name, expected, actual)
		}
	}
	for port, expected := range map[int]string{7000: "node 1 already uses", 65535: "exceeds 65535", -1: "must be between", 0: "<nil>"} {
		cluster.MonitorPort = port
		if _, err := ParseCluster(cluster.Format()); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("monitor_port %d: expected %q, actual %v", port, expected, err)
		}
	}
}

func TestGatewayPortsAreStableWhenMachinesJoin(t *testing.T) {
	cluster := generateCluster(t, Plan{})
	next := cluster.GetLayout(0).GetNextRevision()
	next.Nodes = append(next.Nodes, Node{ID: 21, Machine: "near", Host: "localhost"}, Node{ID: 25, Machine: "far", Host: "192.0.2.1"})
	cluster = cluster.MergeLayouts(next)
	for name, expected := range map[string]int{"m1": 7095, "m5": 7099, "near": 7100, "far": 7095, "unknown": 0} {
		actual, _ := cluster.FindGatewayPort(name)
		require.Equal(t, expected, actual, name)
	}
}

func TestGatewayPortMustBeUnused(t *testing.T) {
	cluster := generateCluster(t, Plan{})
	for port, expected := range map[int]string{6999: "node 1 already uses", 7064: "monitor_port of machine m5", 65535: "exceeds 65535", -1: "must be between", 0: "<nil>"} {
		cluster.GatewayPort = port
		_, err := ParseCluster(cluster.Format())
		require.Contains(t, fmt.Sprint(err), expected)
	}
}

func TestSuccessorOnTheHostOfARetiredMachineTakesItsPorts(t *testing.T) {
	cluster := generateCluster(t, Plan{ShardCount: 1, ReplicaCount: 3, AllowInsecure: true, Machines: []Machine{
		{Name: "a", Host: "192.0.2.1"}, {Name: "b", Host: "192.0.2.2"}, {Name: "retired", Host: "192.0.2.3"},
	}})
	requireOffsets := func(expectedOffsets map[string]int) {
		for name, expected := range expectedOffsets {
			gatewayPort, _ := cluster.FindGatewayPort(name)
			monitorPort, _ := cluster.FindMonitorPort(name)
			require.Equal(t, []int{cluster.GatewayPort + expected, cluster.MonitorPort + expected}, []int{gatewayPort, monitorPort}, name)
		}
	}
	next := cluster.GetLayout(0).GetNextRevision()
	next.Nodes = append(next.Nodes, Node{ID: 4, Machine: "successor", Host: "192.0.2.3"})
	cluster = cluster.MergeLayouts(next)
	requireOffsets(map[string]int{"a": 0, "retired": 0, "successor": 1})

	next = next.GetNextRevision()
	next.Nodes = append(next.Nodes[:2], next.Nodes[3])
	cluster = cluster.MergeLayouts(next)
	requireOffsets(map[string]int{"a": 0, "retired": 1, "successor": 0})
}
