package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestShardRetentionIsTheLongestOfItsNodes(t *testing.T) {
	short, long := startNode(t, newIdentity(1)), startNode(t, newIdentity(2))
	short.loop.Execute(func() { short.transport.options.RequestIDRetention = time.Minute })
	long.loop.Execute(func() { long.transport.options.RequestIDRetention = time.Hour })
	short.addPeer(long.peer)
	long.addPeer(short.peer)
	expectDelivery(long, short, "connected")
	long.loop.Execute(func() { assert.Equal(t, time.Hour, long.transport.GetShardRetention()) })
	long.loop.StopAndWait()
	short.loop.WaitUntil("the peer is disconnected", func() bool { return short.transport.links[2].current == nil })
	short.loop.Execute(func() {
		assert.Equal(t, time.Hour, short.transport.GetShardRetention())
		short.transport.RemovePeer(2)
		assert.Equal(t, time.Minute, short.transport.GetShardRetention())
	})
}
