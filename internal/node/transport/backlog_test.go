package transport

import (
	"io"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDiscardBacklogResetsOnlyConnectionWithBacklog(t *testing.T) {
	sender := startNode(t, newIdentity(1))
	sender.loop.Execute(func() { sender.transport.options.ElectionTimeout = time.Minute })
	sender.addPassivePeer(t, Peer{ID: 2})
	receiver := dialRaw(t, sender, hello{versions: supportedVersions, sender: newIdentity(2), receiver: 1, rank: rank{1, 1}})
	sender.loop.WaitUntil("the receiver is connected", func() bool { return sender.connections == 1 })
	var actual [2]int
	sender.loop.Execute(func() {
		sender.transport.DiscardBacklog(2)
		actual[0] = sender.disconnections
		for range 7 {
			sender.transport.SendFrame(2, ChannelRaft, make([]byte, MaxQueueSize/8))
		}
	})
	sender.loop.WaitUntil("the backlog is discarded", func() bool {
		before := sender.disconnections
		sender.transport.DiscardBacklog(2)
		actual[1] = sender.disconnections - before
		return sender.disconnections > 0
	})
	require.Equal(t, [2]int{0, 1}, actual)
	_, err := io.Copy(io.Discard, receiver)
	require.ErrorIs(t, err, syscall.ECONNRESET)
}
