package discovery

import (
	"context"
	"fmt"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
)

// serveNumberedReplies answers each request with its number, after delay.
func serveNumberedReplies(socket net.Conn, delay time.Duration) {
	for number, buffer := 1, make([]byte, 1024); ; number++ {
		if _, err := socket.Read(buffer); err != nil {
			return
		}
		time.Sleep(delay)
		_, _ = fmt.Fprintf(socket, ":%d\r\n", number)
	}
}

func TestEqualFeedCommandsShareOnlyALaterAttempt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tracker, table := newTracker(Options{RetryTimeout: time.Second}), &routing.Table{Shards: make([]routing.Shard, 1)}
		clientSocket, nodeSocket := net.Pipe()
		go serveNumberedReplies(nodeSocket, 100*time.Millisecond)
		connection := &feedConnection{semaphore: make(chan struct{}, 1), Conn: respconn.Conn{
			Dial: func(context.Context, string) (net.Conn, error) { return clientSocket, nil },
		}}
		require.NoError(t, connection.Connect(t.Context()))
		tracker.feedConnections.Store(0, connection)

		var calls sync.WaitGroup
		startCall := func(cursor string, expected int64) {
			calls.Go(func() {
				reply, err := tracker.ExecuteFeedCommand(t.Context(), table, 0, "FEEDREAD", cursor)
				assert.NoError(t, err)
				assert.Equal(t, expected, reply.Integer)
			})
			synctest.Wait()
		}
		startCall("0", 1)
		for range 5 { // Attempt 1 began before these calls.
			startCall("0", 2)
		}
		startCall("$", 3)
		calls.Wait()
		startCall("$", 4)
		calls.Wait()
		time.Sleep(2 * maxFeedConnectionAge)
	})
}
