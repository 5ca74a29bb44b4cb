package endpoint_test

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

func TestPipelineExecutesInOrder(t *testing.T) {
	for _, readMode := range []string{topology.ReadModeLease, topology.ReadModeClientLease, topology.ReadModeQuorum} {
		t.Run(readMode, func(t *testing.T) {
			f := startFixture(t, topology.ProfileDefault, "--read-mode", readMode)
			f.expectReplies("GET KEY\nDEBIT KEY 30 a\nMGET KEY KEYx\nPING\nFCALL credit 1 KEY 5 b\nGET KEY\nTTL KEY\nEXISTS KEY\nDEBIT KEY x c\nDEL KEY\nGET KEY",
				"100", "[:1 :70]", "[70 (nil)]", "PONG", "[:1 :75]", "75", ":-1", ":1", "ERR amount", ":1", "(nil)")
			var expected []string
			for count := 1; count <= 3000; count++ {
				expected = append(expected, fmt.Sprint(":", count), strconv.Itoa(count))
			}
			f.expectReplies(strings.Repeat("INCR KEY\nGET KEY\n", len(expected)/2), expected...)
			f.expectReplies("SET KEY 1 PX 20", "OK")
			testcluster.WaitForValue(t, "(nil)", func() string { return f.executeCommand("GET KEY") })
			f.expectReplies("MGET KEY "+findKey(1)+"\nDBSIZE\nSET KEY 2\nQUIT", "CROSSSLOT", `ERR command "DBSIZE" addresses one shard,`, "OK", "OK", "(closed)")
		})
	}
}

func TestRedirectsNameEndpointsOrNodes(t *testing.T) {
	f := startFixture(t, topology.ProfileDefault, "--machines", "5")
	prefix := fmt.Sprintf("MOVED %d ", slot.ComputeSlot([]byte(f.key)))
	for _, machine := range f.Topology.Machines {
		if machine.Name == f.leader.Machine {
			continue
		}
		other := dialAddress(t, machine.GetEndpointAddress())
		testcluster.WaitForValue(t, prefix+f.getAddress(f.leader.Machine), func() string { return other.executeCommand("GET KEY") })
		other.expectReplies("CLIENT REDIRECT NODES\nSET KEY 1", "OK", prefix+f.leader.GetClientAddress())
		if slices.ContainsFunc(f.Topology.GetShardNodes(0), func(node topology.Node) bool { return node.Machine == machine.Name }) {
			other.expectReplies("READONLY", "OK")
			testcluster.WaitForValue(t, "100", func() string { return other.executeCommand("GET KEY") })
		}
	}
	require.Contains(t, dialAddress(t, f.leader.GetClientAddress()).executeCommand("CLUSTER ENDPOINTS"), "["+f.getAddress(f.leader.Machine)+" "+f.leader.GetClientAddress())
	require.Contains(t, f.executeCommand("CLUSTER NODES"), f.executeCommand("CLUSTER MYID")+" "+f.getAddress(f.leader.Machine)+"@0 myself,master")
}

func TestStockClientUsesOnlyEndpoints(t *testing.T) {
	f := startFixture(t, topology.ProfileDefault)
	for _, protocol := range []int{2, 3} {
		var addresses sync.Map
		client := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{f.getAddress("m1")}, Protocol: protocol, NewClient: func(options *redis.Options) *redis.Client {
			addresses.Store(options.Addr, true)
			return redis.NewClient(options)
		}})
		ctx := testcluster.NewContext(t)
		for shard := range shardCount {
			require.NoError(t, client.Set(ctx, findKey(shard), shard, 0).Err())
			require.Equal(t, []any{strconv.Itoa(shard), nil}, client.MGet(ctx, findKey(shard), findKey(shard)+"x").Val())
		}
		require.NoError(t, client.Close())
		for address := range addresses.Range {
			require.True(t, slices.ContainsFunc(f.Topology.Machines, func(machine topology.Machine) bool { return machine.GetEndpointAddress() == address }), address)
		}
	}
}

func TestLargeRepliesWaitForTheClient(t *testing.T) {
	for _, readMode := range []string{topology.ReadModeLease, topology.ReadModeQuorum} {
		t.Run(readMode, func(t *testing.T) {
			const readCount = 40
			f, value := startFixture(t, topology.ProfileDefault, "--read-mode", readMode), strings.Repeat("v", kv.MaxValueSize)
			f.expectReplies("SET KEY "+value, "OK")
			f.expectReplies(strings.Repeat("GET KEY\nMGET KEY KEY\n", readCount), slices.Repeat([]string{value, "[" + value + " " + value + "]"}, readCount)...)
		})
	}
}
