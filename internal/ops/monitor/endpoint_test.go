package monitor_test

import (
	"fmt"
	"testing"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
)

func TestReadsOfAnEndpointCountInRatesLatencyAndHotKeys(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ShardCount: 2, Profile: topology.ProfileDefault})
	leader := cluster.WaitForLeader(1) // It holds "key".
	machine, _ := cluster.Topology.FindMachine(leader.Machine)
	connection := respconn.Conn{Address: machine.GetEndpointAddress()}
	defer connection.Close()
	executeCommand(t, leader, "SET", "key", "value")
	readCount := 0.0
	testcluster.WaitUntil(t, func() error {
		for range 1000 {
			reply, err := connection.Execute(testcluster.NewContext(t), "GET", "key")
			if err != nil {
				return err
			} else if string(reply.Bytes) != "value" {
				return fmt.Errorf("expected the value, actual %q", reply.Bytes)
			}
			readCount++
		}
		return matchPatterns(testcluster.RequireSuccess(t, "status", "--hot-keys", "--data-dir", string(cluster.Directory)), []string{`"key"`})
	})
	waitForSum(t, cluster, readCount, readCount, "reads_total")
	waitForSum(t, cluster, readCount, readCount, "read_duration_seconds_count")
}
