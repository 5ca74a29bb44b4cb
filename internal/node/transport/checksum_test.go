package transport

import (
	"bytes"
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

const capturedPayload = "DEBIT card 60"

// captureStream returns the hello and the first frame that node 2 sends to node 1.
func captureStream(t *testing.T) []byte {
	sender := startNode(t, newIdentity(2))
	conn := dialRaw(t, sender, hello{versions: supportedVersions, sender: newIdentity(1), receiver: 2})
	sender.loop.WaitUntil("the connection is established", func() bool { return sender.connections == 1 })
	sender.loop.Execute(func() {
		sender.transport.SendFrame(1, ChannelRaft, []byte(capturedPayload))
		sender.transport.links[1].current.conn.CloseAfterFlush()
	})
	stream, err := io.ReadAll(conn)
	require.NoError(t, err)
	return stream
}

// replayStream returns the frames that receiver delivers from stream, and whether it accepted the hello.
func replayStream(t *testing.T, receiver *testNode, stream []byte) (frames []string, isAccepted bool) {
	conn := sendRaw(t, receiver, stream).(*net.TCPConn)
	defer conn.Close()
	// The node may reset the connection, so errors are expected.
	_ = conn.CloseWrite()
	_, _ = io.Copy(io.Discard, conn)
	receiver.loop.Execute(func() {
		frames, isAccepted = receiver.frames, receiver.connections > 0
		receiver.frames, receiver.connections = nil, 0
	})
	return frames, isAccepted
}

func TestEveryFlippedBitOfAStreamIsDetected(t *testing.T) {
	stream, receiver := captureStream(t), startNode(t, newIdentity(1))
	frames, _ := replayStream(t, receiver, stream)
	require.Equal(t, []string{formatFrame(2, ChannelRaft, []byte(capturedPayload))}, frames)
	helloSize := frameHeaderSize + int(stream[1])
	for bit := range 8 * len(stream) {
		damaged := bytes.Clone(stream)
		damaged[bit/8] ^= 1 << (bit % 8)
		frames, isAccepted := replayStream(t, receiver, damaged)
		if len(frames) > 0 || isAccepted && bit/8 < helloSize {
			t.Errorf("bit %d of byte %d: the node accepted the hello, and delivered the frames %q", bit%8, bit/8, frames)
		}
	}
}

func TestPeerOfVersion2IsRefusedWithTheCause(t *testing.T) {
	node := startNode(t, newIdentity(1))
	_, isAccepted := replayStream(t, node, appendFrame(nil, channelHello, []byte("leasekv\x01\x02\x04blue\x00\x02\x01\x07\x01")))
	require.False(t, isAccepted)
	node.waitForLog("protocol versions 1 to 2 do not overlap")
}
