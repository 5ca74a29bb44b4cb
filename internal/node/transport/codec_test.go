package transport

import (
	"bytes"
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func TestNegotiateVersion(t *testing.T) {
	for _, test := range []struct {
		local, remote versionRange
		expected      raft.ProtocolVersion
	}{
		{versionRange{1, 3}, versionRange{2, 5}, 3},
		{versionRange{1, 3}, versionRange{1, 1}, 1},
		{versionRange{2, 3}, versionRange{1, 1}, 0},
		{versionRange{1, 3}, versionRange{0, 0}, 0},
		{versionRange{1, 3}, versionRange{3, 1}, 0},
	} {
		if actual, err := negotiateVersion(test.local, test.remote); actual != test.expected || (err != nil) != (test.expected == 0) {
			t.Errorf("%v and %v: expected %d, actual %d, error %v", test.local, test.remote, test.expected, actual, err)
		}
	}
}

func FuzzParseFrame(f *testing.F) {
	f.Add(appendFrame(nil, ChannelRaft, []byte("payload")))
	f.Add([]byte{1, 0xff, 0xff, 0xff, 0xff})
	f.Fuzz(func(t *testing.T, input []byte) {
		channel, payload, size, err := ParseFrame(input, 0)
		if err != nil || size == 0 {
			return
		}
		if expected, actual := input[:size], appendFrame(nil, channel, payload); !bytes.Equal(expected, actual) || len(payload) > maxHandshakeSize {
			t.Errorf("expected %x, actual %x", expected, actual)
		}
	})
}

func FuzzDecodeHello(f *testing.F) {
	f.Add(appendHello(nil, hello{versions: supportedVersions, sender: Identity{"blue", 3, 5}, receiver: 6, rank: rank{1 << 63, 8}}))
	f.Fuzz(func(t *testing.T, input []byte) {
		expected, err := decodeVerifiedHello(input)
		if err != nil {
			return
		}
		if actual, err := decodeVerifiedHello(appendHello(nil, expected)); err != nil || actual != expected {
			t.Errorf("expected %+v, actual %+v, error %v", expected, actual, err)
		}
	})
}

// FuzzSession sends a stream to the peer port. No frame may be delivered without a handshake, and
// nothing may remain of the connection once it has ended.
func FuzzSession(f *testing.F) {
	stream := appendFrame(nil, channelHello, appendHello(nil, hello{versions: supportedVersions, sender: newIdentity(2), receiver: 1}))
	for _, channel := range []Channel{ChannelRaft, ChannelHints, ChannelLayouts, ChannelHistories, channelRefusal, channelHello} {
		f.Add(AppendFrame(bytes.Clone(stream), channel, []byte("payload"), supportedVersions.highest))
	}
	node := startNode(f, newIdentity(1))
	f.Fuzz(func(t *testing.T, stream []byte) {
		conn := sendRaw(t, node, stream).(*net.TCPConn)
		// The node may reset the connection, so errors are expected.
		_ = conn.CloseWrite()
		_, _ = io.Copy(io.Discard, conn)
		var frameCount, connectionCount, disconnectionCount, linkCount int
		err := node.loop.Call(t.Context(), func() {
			frameCount, connectionCount, disconnectionCount, linkCount = len(node.frames), node.connections, node.disconnections, len(node.transport.links)
			node.frames, node.connections, node.disconnections = nil, 0, 0
		})
		require.NoError(t, err)
		if connectionCount > 1 || frameCount > 0 && connectionCount == 0 || disconnectionCount != connectionCount || linkCount != 0 {
			t.Fatalf("expected frames only within one ended session, actual %d frames, %d connections, %d disconnections and %d links",
				frameCount, connectionCount, disconnectionCount, linkCount)
		}
	})
}
