package topology

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEndpointPortsStayInRangeAndClearOfMonitors(t *testing.T) {
	cluster, err := GenerateCluster(Plan{ShardCount: 2, ReplicaCount: 3})
	require.NoError(t, err)
	for index, expected := range []int{7023, 7022, 7021} {
		require.Equal(t, expected, cluster.Machines[index].EndpointPort)
	}
	for replacement, expected := range map[string]string{"7001": "node 2 already uses this port", "7023": "another machine uses this port", "-1": "must be between 0 and 65535"} {
		_, err := ParseCluster([]byte(strings.Replace(string(cluster.Format()), "endpoint_port = 7022", "endpoint_port = "+replacement, 1)))
		require.ErrorContains(t, err, "machine[1].endpoint_port = "+replacement+": "+expected)
	}
	cluster.Machines = append(cluster.Machines, Machine{Name: "joined", Host: "127.0.0.1"})
	port, _ := cluster.FindMonitorPort("joined")
	require.Equal(t, 7024, port)

	cluster, err = GenerateCluster(Plan{ShardCount: 1})
	require.NoError(t, err)
	require.False(t, cluster.HasEndpoint("m1"))
}
