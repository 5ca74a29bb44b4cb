package client

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/discovery"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
)

const originalOrigin, restoredOrigin = "00000000000000aa", "00000000000000bb"

// assignOrigin makes nodes a cluster of one shard, which answers each GET with origin.
func assignOrigin(origin string, nodes ...*mockNode) {
	var source uint64
	if origin == restoredOrigin {
		source = routing.ComputeSourceID("blue", originalOrigin)
	}
	for _, node := range nodes {
		node.setSlotMap([][]*mockNode{nodes})
		node.mutex.Lock()
		node.identity = resp.AppendBulk(nil, fmt.Sprintf("cluster_id:blue\r\nshard:0\r\norigin_id:%s\r\nbackup_source:%x\r\n", origin, source))
		node.script = scriptCommand("GET", string(resp.AppendBulk(nil, origin)))
		for _, socket := range node.sockets {
			socket.Close()
		}
		node.mutex.Unlock()
	}
}

func TestClientDoesNotFollowARestoredCopyAtASeedAddress(t *testing.T) {
	nodes := startMockCluster(t, 1, 2)[0]
	member, seed := nodes[0], nodes[1]
	assignOrigin(originalOrigin, member)
	assignOrigin(originalOrigin, seed)
	seed.setSlotMap([][]*mockNode{{member}})
	client := dialMock(t, seed, Options{RetryTimeout: 3 * discovery.RefreshInterval})
	assignOrigin(restoredOrigin, seed)
	member.stopNode()
	value, _, err := client.Get(t.Context(), "key")
	require.ErrorIs(t, err, ErrRetryTimeout, "GET returned %q", value)
}

func TestClientDoesNotReturnToTheOriginBeforeARestore(t *testing.T) {
	nodes := startMockCluster(t, 1, 3)[0]
	assignOrigin(originalOrigin, nodes...)
	client := dialMock(t, nodes[0], Options{})
	checkGet(t, client, originalOrigin)
	nodes[2].stopNode()
	assignOrigin(restoredOrigin, nodes[:2]...)
	checkGet(t, client, restoredOrigin)

	assignOrigin(originalOrigin, nodes...)
	waitForReadError(t, client, 3*discovery.RefreshInterval, ErrWrongNode)
}

func TestDialRefusesAClusterBesideItsRestoredCopy(t *testing.T) {
	nodes := startMockCluster(t, 1, 2)[0]
	assignOrigin(originalOrigin, nodes[0])
	assignOrigin(restoredOrigin, nodes[1])
	for _, slowNode := range nodes {
		_, err := Dial(t.Context(), Options{AllowAnyIncarnation: true, Addresses: []string{nodes[0].address, nodes[1].address}, ClusterID: "blue", DialConnection: newDelayingDialer(slowNode)})
		require.ErrorIs(t, err, ErrWrongNode)
	}
}

func TestDialIgnoresANodeOfAnotherOriginThatIsCutOff(t *testing.T) {
	nodes := startMockCluster(t, 1, 2)[0]
	currentNode, staleNode := nodes[0], nodes[1]
	assignOrigin(restoredOrigin, currentNode)
	assignOrigin(originalOrigin, staleNode)
	staleNode.mutex.Lock()
	staleNode.slotMap = []byte("-CLUSTERDOWN node 2 is cut off from shard 0\r\n")
	staleNode.mutex.Unlock()
	for _, slowNode := range nodes {
		client, err := Dial(t.Context(), Options{AllowAnyIncarnation: true, Addresses: []string{currentNode.address, staleNode.address}, DialConnection: newDelayingDialer(slowNode)})
		require.NoError(t, err)
		checkGet(t, client, restoredOrigin)
		client.Close()
	}
}

func TestDialWithoutAnIncarnationUsesNoCluster(t *testing.T) {
	nodes := startMockCluster(t, 1, 2)[0]
	intended, foreign := nodes[0], nodes[1]
	assignOrigin(restoredOrigin, foreign)
	intended.stopNode()
	for address, expected := range map[string]string{foreign.address: `add Incarnation: "` + restoredOrigin + `"`, intended.address: `add Incarnation: "INCARNATION"`} {
		var unpinned Options
		unpinned.Addresses, unpinned.ClusterID = []string{intended.address, address}, "blue"
		_, err := Dial(t.Context(), unpinned)
		require.ErrorIs(t, err, ErrInvalidArgument)
		require.ErrorContains(t, err, expected)
	}
}

func TestDialAcceptsOnlyThePinnedIncarnation(t *testing.T) {
	nodes := startMockCluster(t, 1, 2)[0]
	assignOrigin(originalOrigin, nodes[0])
	assignOrigin(restoredOrigin, nodes[1])
	options := Options{Addresses: []string{nodes[0].address, nodes[1].address}, Incarnation: "00000000000000AA", DialConnection: newDelayingDialer(nodes[0])}
	client, err := Dial(t.Context(), options)
	require.NoError(t, err)
	defer client.Close()
	checkGet(t, client, originalOrigin)

	nodes[0].stopNode()
	for _, options.ClusterID = range []string{"", "blue"} {
		_, err = Dial(t.Context(), options)
		require.ErrorIs(t, err, ErrWrongNode)
	}
	options.Incarnation = "aa"
	_, err = Dial(t.Context(), options)
	require.ErrorIs(t, err, ErrInvalidArgument)
}
