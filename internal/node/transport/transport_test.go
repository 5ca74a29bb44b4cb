package transport

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop/looptest"
)

// testNode is a Transport on its own loop. Its fields are accessed on that loop.
type testNode struct {
	loop      *looptest.Loop
	transport *Transport
	peer      Peer
	log       bytes.Buffer
	frames    []string
	// connections counts OnConnected, and disconnections OnDisconnected.
	connections, disconnections int
}

func newIdentity(id raft.NodeID) Identity { return Identity{ClusterID: "blue", ID: id} }

func startNode(t testing.TB, identity Identity) *testNode {
	n := &testNode{loop: looptest.Start(t)}
	n.transport = New(Options{
		Loop: n.loop.Loop, Identity: identity, ElectionTimeout: time.Second,
		Logger: slog.New(slog.NewTextHandler(&n.log, nil)),
		OnFrame: func(peer raft.NodeID, channel Channel, payload []byte) {
			n.frames = append(n.frames, formatFrame(peer, channel, payload))
		},
		OnConnected:    func(raft.NodeID) { n.connections++ },
		OnDisconnected: func(raft.NodeID) { n.disconnections++ },
	})
	n.peer = Peer{ID: identity.ID, Shard: identity.Shard, Address: n.loop.ListenOnFreePort(eventloop.PriorityPeer, n.transport.AcceptConnection)}
	return n
}

func formatFrame(peer raft.NodeID, channel Channel, payload []byte) string {
	return fmt.Sprintf("%d %d %s", peer, channel, payload)
}

func (n *testNode) addPeer(peer Peer) { n.loop.Execute(func() { n.transport.AddPeer(peer) }) }

// addPassivePeer makes the node accept peer, and dial a listener that never answers.
func (n *testNode) addPassivePeer(t *testing.T, peer Peer) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	peer.Address = listener.Addr().String()
	n.addPeer(peer)
}

func (n *testNode) waitForLog(text string) {
	n.loop.WaitUntil("the log contains "+text, func() bool { return strings.Contains(n.log.String(), text) })
}

// waitUntilSettled waits until the node has a connection and no other attempt.
func (n *testNode) waitUntilSettled(peer raft.NodeID) {
	n.loop.WaitUntil("the link is settled", func() bool {
		link := n.transport.links[peer]
		return link.current != nil && link.outgoing == nil && !link.isDialing
	})
}

// expectDelivery resends text until it arrives, as the layers above the transport do.
func expectDelivery(sender, receiver *testNode, text string) {
	receiver.loop.WaitUntil("frame "+text+" arrives", func() bool {
		sender.loop.Post(func() { sender.transport.SendFrame(receiver.peer.ID, ChannelHints, []byte(text)) })
		return slices.Contains(receiver.frames, formatFrame(sender.peer.ID, ChannelHints, []byte(text)))
	})
}

// startConnectedPair returns two nodes whose first dials are simultaneous.
func startConnectedPair(t *testing.T, firstDelay, secondDelay time.Duration) (first, second *testNode) {
	first, second = startNode(t, newIdentity(1)), startNode(t, newIdentity(2))
	first.loop.Execute(func() {
		second.addPeer(first.peer)
		second.loop.Post(func() { time.Sleep(secondDelay) })
		first.transport.AddPeer(second.peer)
		time.Sleep(firstDelay)
	})
	expectDelivery(first, second, "hello")
	first.waitUntilSettled(2)
	second.waitUntilSettled(1)
	expectDelivery(second, first, "hello")
	return first, second
}

func TestFramesArriveInOrder(t *testing.T) {
	first, second := startConnectedPair(t, 0, 0)
	var expected []string
	first.loop.Execute(func() {
		for index, size := range []int{0, 1, 300_000, MaxPayloadSize, 7} {
			payload := bytes.Repeat([]byte{'a' + byte(index)}, size)
			expected = append(expected, formatFrame(1, ChannelRaft, payload))
			first.transport.SendFrame(2, ChannelRaft, payload)
		}
	})
	second.loop.WaitUntil("the last frames equal the sent ones", func() bool {
		return slices.Equal(expected, second.frames[max(0, len(second.frames)-len(expected)):])
	})
}

func TestSimultaneousDialsKeepOneOfTheTwoConnections(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for trial := range 40 {
		first, second := startConnectedPair(t, time.Duration(random.IntN(300))*time.Microsecond, time.Duration(random.IntN(300))*time.Microsecond)
		first.loop.StopAndWait()
		second.loop.StopAndWait()
		if actual := max(first.connections, second.connections); actual > 2 {
			t.Fatalf("trial %d: expected at most 2 connections, actual %d", trial, actual)
		}
	}
}

// The old process stays alive and silent, as after a power loss, and the survivor does not dial.
func TestRestartedNodeReplacesItsOldConnection(t *testing.T) {
	for _, ids := range [][2]raft.NodeID{{1, 2}, {2, 1}} {
		survivor := startNode(t, newIdentity(ids[0]))
		survivor.addPassivePeer(t, Peer{ID: ids[1]})
		old := dialRaw(t, survivor, hello{versions: supportedVersions, sender: newIdentity(ids[1]), receiver: ids[0], rank: rank{1, 1000}})
		survivor.loop.WaitUntil("the old process is connected", func() bool { return survivor.connections == 1 })

		restarted := startNode(t, newIdentity(ids[1]))
		restarted.addPeer(survivor.peer)
		expectDelivery(survivor, restarted, "welcome")
		if _, err := io.ReadAll(old); err != nil {
			t.Errorf("expected the old connection to be closed, actual %v", err)
		}
		survivor.loop.StopAndWait()
		if survivor.connections != 2 || survivor.disconnections != 0 {
			t.Errorf("expected 2 connections and 0 disconnections, actual %d and %d", survivor.connections, survivor.disconnections)
		}
	}
}

func TestDelayedHelloDoesNotReplaceNewerConnection(t *testing.T) {
	node := startNode(t, newIdentity(2))
	node.addPassivePeer(t, Peer{ID: 1})
	dialRaw(t, node, hello{versions: supportedVersions, sender: newIdentity(1), receiver: 2, rank: rank{7, 2}})
	node.loop.WaitUntil("the newer connection is established", func() bool { return node.connections == 1 })
	if _, err := io.ReadAll(dialRaw(t, node, hello{versions: supportedVersions, sender: newIdentity(1), receiver: 2, rank: rank{7, 1}})); err != nil {
		t.Errorf("expected the older connection to be closed, actual %v", err)
	}
	node.loop.StopAndWait()
	if node.connections != 1 || node.disconnections != 0 {
		t.Errorf("expected 1 connection and 0 disconnections, actual %d and %d", node.connections, node.disconnections)
	}
}

func dialRaw(t *testing.T, node *testNode, h hello) net.Conn {
	return sendRaw(t, node, appendFrame(nil, channelHello, appendHello(nil, h)))
}

func sendRaw(t *testing.T, node *testNode, data []byte) net.Conn {
	conn, err := net.Dial("tcp", node.peer.Address)
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(looptest.Timeout))
	if _, err := conn.Write(data); err != nil {
		t.Fatal(err)
	}
	return conn
}

func TestMismatchIsRefusedAndLoggedOnBothNodes(t *testing.T) {
	for _, test := range []struct {
		dialer      Identity
		addressedID raft.NodeID
		expected    string
	}{
		{Identity{ClusterID: "green", ID: 2}, 1, `cluster ID \"green\" differs`},
		{Identity{ClusterID: "blue", Shard: 3, ID: 2}, 1, "shard 3 of node 2 differs"},
		{newIdentity(raft.None), 1, "node ID 0 is not a peer"},
		{newIdentity(2), 5, "node ID 5 was addressed"},
	} {
		acceptor, dialer := startNode(t, newIdentity(1)), startNode(t, test.dialer)
		acceptor.addPassivePeer(t, Peer{ID: 2})
		dialer.addPeer(Peer{ID: test.addressedID, Address: acceptor.peer.Address})
		acceptor.waitForLog(test.expected)
		dialer.waitForLog("refused by the peer: " + test.expected)
		dialer.loop.StopAndWait()
		acceptor.loop.StopAndWait()
		if actual := acceptor.connections + dialer.connections; actual != 0 {
			t.Errorf("%s: expected 0 connections, actual %d", test.expected, actual)
		}
	}
}

func TestOtherShardHasNoRaftChannel(t *testing.T) {
	first, second := startNode(t, newIdentity(1)), startNode(t, Identity{ClusterID: "blue", Shard: 1, ID: 2})
	first.addPassivePeer(t, second.peer)
	second.addPeer(first.peer)
	expectDelivery(second, first, "hint")
	second.loop.Execute(func() { second.transport.SendFrame(1, ChannelRaft, []byte("vote")) })
	first.waitForLog("not permitted from a node of shard 1")
	first.loop.StopAndWait()
	if slices.Contains(first.frames, formatFrame(2, ChannelRaft, []byte("vote"))) {
		t.Error("a Raft frame of another shard was delivered")
	}
}

func TestMalformedInputIsRefused(t *testing.T) {
	validHello := appendFrame(nil, channelHello, appendHello(nil, hello{versions: versionRange{1, 9}, sender: newIdentity(2), receiver: 1}))
	for expected, data := range map[string][]byte{
		"not the leasekv peer protocol": []byte("GET / HTTP/1.1\r\n\r\n"),
		"exceeds the limit of 1024":     {byte(channelHello), 0, 0, 1, 0},
		"exceeds the limit of 4194304":  append(validHello, byte(ChannelRaft), 1, 0, 0x40, 0),
		"precedes the hello":            appendFrame(nil, ChannelRaft, nil),
		"does not start with":           appendFrame(nil, channelHello, []byte("something else")),
		"versions 8 to 9 do not":        appendFrame(nil, channelHello, appendHello(nil, hello{versions: versionRange{8, 9}})),
	} {
		node := startNode(t, newIdentity(1))
		node.addPassivePeer(t, Peer{ID: 2})
		conn := sendRaw(t, node, data)
		if _, err := io.ReadAll(conn); err != nil {
			t.Errorf("%s: expected a close, actual %v", expected, err)
		}
		conn.Close()
		node.waitForLog(expected)
		node.loop.WaitUntil("no connection is unidentified", func() bool { return node.transport.unidentified.CountConnections() == 0 })
	}
}

func TestFullQueueDropsFrames(t *testing.T) {
	first, second := startConnectedPair(t, 0, 0)
	var actual uint64
	first.loop.Execute(func() {
		before := first.transport.GetCounters().DroppedFrames
		for range 10 {
			first.transport.SendFrame(2, ChannelRaft, make([]byte, MaxQueueSize/8))
		}
		actual = first.transport.GetCounters().DroppedFrames - before
	})
	if expected := uint64(3); actual != expected {
		t.Errorf("expected %d dropped frames, actual %d", expected, actual)
	}
	expectDelivery(first, second, "after the overflow")
}

func TestUnlistedPeerIsLinkedUntilItDisconnects(t *testing.T) {
	host, unlisted := startNode(t, newIdentity(1)), startNode(t, newIdentity(2))
	unlisted.addPeer(host.peer)
	expectDelivery(unlisted, host, "from the unlisted peer")
	expectDelivery(host, unlisted, "to the unlisted peer")
	unlisted.loop.Execute(func() { unlisted.transport.RemovePeer(1) })
	host.loop.WaitUntil("the unlisted peer is forgotten", func() bool { return host.transport.GetCounters().PeerCount == 0 })
}

// A socket filter discards every packet of the remote end, as a silent partition does.
func TestSilentConnectionIsReplaced(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	_ = listener.(*net.TCPListener).SetDeadline(time.Now().Add(looptest.Timeout))
	node := startNode(t, newIdentity(1))
	node.addPeer(Peer{ID: 2, Address: listener.Addr().String()})
	for expected := 1; expected <= 2; expected++ {
		conn, err := listener.Accept()
		if err != nil {
			t.Fatalf("connection %d: %v", expected, err)
		}
		defer conn.Close()
		_, _ = conn.Write(appendFrame(nil, channelHello, appendHello(nil, hello{versions: supportedVersions, sender: newIdentity(2), receiver: 1})))
		node.loop.WaitUntil("the node is connected", func() bool { return node.connections == expected })
		discardPackets(t, conn.(*net.TCPConn))
		node.loop.Execute(func() { node.transport.SendFrame(2, ChannelRaft, []byte("heartbeat")) })
	}
	node.waitForLog("connection timed out")
}

func discardPackets(t *testing.T, conn *net.TCPConn) {
	rawConn, err := conn.SyscallConn()
	require.NoError(t, err)
	program := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	_ = rawConn.Control(func(fd uintptr) {
		err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &program)
	})
	if err != nil {
		t.Skipf("the kernel refuses a socket filter: %v", err)
	}
}
