package supervisor

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

func TestEverySecondPollAsksAnotherMachine(t *testing.T) {
	nodes := []topology.Node{{ID: 1, Machine: "m1"}, {ID: 2, Machine: "m2"}, {ID: 3, Machine: "m3"}}
	for machineName, expected := range map[string][][]topology.Node{"m1": {nodes[:1], nodes[1:]}, "joining": {nodes, nodes}, "": {nodes, nodes}} {
		s := &supervisor{machineName: machineName}
		for pollIndex := range expected {
			require.Equal(t, expected[pollIndex], s.selectPolledNodes(&topology.Cluster{Nodes: nodes}, pollIndex), "machine %q, poll %d", machineName, pollIndex)
		}
	}
}
