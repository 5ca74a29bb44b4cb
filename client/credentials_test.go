package client

import (
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestClientReconnectsWithANewPolledSecret(t *testing.T) {
	node := startMockCluster(t, 1, 1)[0][0]
	node.setScript(scriptCommand("AUTH", "+OK\r\n"))
	var callCount atomic.Int64
	client := dialMock(t, node, Options{GetCredentials: func() (Credentials, error) {
		return Credentials{User: "payments", Secret: fmt.Sprint("secret", callCount.Add(1)), IsPolled: true}, nil
	}})
	incrementKey := func() {
		_, err := client.IncrementBy(t.Context(), "card", 1)
		require.NoError(t, err)
	}
	incrementKey()
	node.mutex.Lock()
	formerSockets := slices.Clone(node.sockets)
	node.mutex.Unlock()
	waitUntil(t, "the connections of the earlier secrets are closed", func() bool {
		return !slices.ContainsFunc(formerSockets, func(socket net.Conn) bool { return socket.SetWriteDeadline(time.Time{}) == nil })
	})
	incrementKey()
}
