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
