package transport

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/security/securitytest"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// The raw connection acts like a proxy that has stopped forwarding: its kernel acknowledges everything.
func TestUnansweredConnectionIsReplaced(t *testing.T) {
	for _, ids := range [][2]raft.NodeID{{1, 2}, {2, 1}} {
		sender, receiver := startNode(t, newIdentity(ids[0])), startNode(t, newIdentity(ids[1]))
		dialRaw(t, sender, hello{versions: supportedVersions, sender: newIdentity(ids[1]), receiver: ids[0], rank: rank{receiver.transport.lastRank.incarnation, 0}})
		sender.loop.WaitUntil("the proxy is connected", func() bool { return sender.connections == 1 })
		sender.addPeer(receiver.peer)
		expectDelivery(sender, receiver, "hello")
		sender.loop.StopAndWait()
		require.Zero(t, sender.disconnections)
	}
}

func TestAckAnswersFrameAndIsNotAnswered(t *testing.T) {
	first, second := startConnectedPair(t, 0, 0)
	expectDelivery(first, second, "needs no answer")
	for node, peer := range map[*testNode]raft.NodeID{first: 2, second: 1} {
		node.loop.WaitUntil("the connection is idle", func() bool {
			current := node.transport.links[peer].current
			return current != nil && !current.liveness.timer.IsScheduled()
		})
	}
}

func TestHandshakeThatAdvancesOutlastsStepTimeout(t *testing.T) {
	t.Parallel()
	directory := securitytest.CreateDirectory(t, "blue", "m1", "m2")
	dialer, acceptor := startSecuredNode(t, 1, directory, "m1", nil), startSecuredNode(t, 2, directory, "m2", nil)
	for _, node := range []*testNode{dialer, acceptor} {
		var delayIteration func()
		delayIteration = func() {
			time.Sleep(handshakeStepTimeout / 6)
			node.loop.Post(delayIteration)
		}
		node.loop.Post(delayIteration)
	}
	isConnected := make(chan bool, 8)
	dialer.loop.Execute(func() {
		dialer.transport.options.OnConnected = func(raft.NodeID) { isConnected <- true }
		dialer.transport.AddPeer(acceptor.peer)
	})
	require.Eventually(t, func() bool { return len(isConnected) > 0 }, 2*maxHandshakeDuration, 10*time.Millisecond)
}

func TestHandshakeWithoutInputTimesOut(t *testing.T) {
	t.Parallel()
	node := startNode(t, newIdentity(1))
	conn := sendRaw(t, node, nil)
	require.NoError(t, conn.SetDeadline(time.Now().Add(2*maxHandshakeDuration)))
	_, err := io.ReadAll(conn)
	require.NoError(t, err)
	node.waitForLog("no hello within")
}
