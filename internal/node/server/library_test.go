package server

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

func TestRefusalOfRueidisLastsUntilTheClose(t *testing.T) {
	h := startHarness(t)
	h.callOnLoop(func() { h.changeRoute(replica.Route{Leader: 2, Term: 2}) })
	client := h.connectClient()
	client.sendCommands("CLIENT SETINFO LIB-NAME rueidis", "INCR b")
	output, err := io.ReadAll(client.socket)
	require.NoError(t, err)
	require.Regexp(t, `^\+OK\r\n-MOVED .*\r\n$`, string(output))
}

func TestCloseAfterARedirectedPipelineOfGoRedisIsNotRetryable(t *testing.T) {
	for requests, expected := range map[string]bool{"go-redis,INCR b,INCR b": true, "go-redis,INCR b": false, "redis-py,INCR b,INCR b": false} {
		t.Run(requests, func(t *testing.T) {
			t.Parallel()
			h := startHarness(t)
			h.callOnLoop(func() { h.changeRoute(replica.Route{Leader: 2, Term: 2}) })
			client := h.connectClient()
			client.sendCommands(strings.Split("CLIENT SETINFO LIB-NAME "+requests, ",")...)
			output, err := io.ReadAll(client.socket)
			require.NoError(t, err)
			require.Equal(t, expected, strings.HasSuffix(string(output), malformedReply), "%q", output)
		})
	}
}

func TestIdleConnectionIsResetAfterTheMalformedReply(t *testing.T) {
	h := startHarness(t)
	h.callOnLoop(func() { h.changeRoute(replica.Route{Leader: 2, Term: 2}) })
	client := h.connectClient()
	client.sendCommands("CLIENT SETINFO LIB-NAME go-redis", "INCR b", "INCR b")
	client.expectReplies("+OK", "-MOVED ...", "-MOVED ...")
	socket, err := client.socket.SyscallConn()
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		var socketError int
		err := socket.Control(func(fd uintptr) { socketError, _ = unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_ERROR) })
		return err == nil && socketError != 0
	}, 30*time.Second, 10*time.Millisecond)
}

func TestLeaderDoesNotRedirectRueidisToItself(t *testing.T) {
	h := startHarness(t)
	h.callOnLoop(func() { h.changeRoute(replica.Route{Leader: 2, Term: 2}) })
	client := h.connectClient()
	client.sendCommands("CLIENT SETINFO LIB-NAME rueidis", "INCR b", "INCR b")
	client.expectReplies("+OK", "-MOVED ...", "-MOVED ...")
	h.callOnLoop(func() { h.changeRoute(replica.Route{Leader: 1, Term: 3}) })
	client.sendCommands("INCR b")
	client.expectReplies("-TRYAGAIN ...")
}
