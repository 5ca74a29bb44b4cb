package client

import (
	"context"
	"encoding/json"
	"io"
	"io/fs"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestGeneratedRequestIDSurvivesJSON(t *testing.T) {
	for range 100 {
		expected, actual := NewRequestID(), ""
		encoded, err := json.Marshal(expected)
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal(encoded, &actual))
		require.Equal(t, expected, actual)
	}
}

// A reset shows that the kernel has discarded the socket's unacknowledged data.
func TestClosedConnectionIsReset(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	options := Options{AllowAnyIncarnation: true, Addresses: []string{listener.Addr().String()}}
	require.NoError(t, options.applyDefaults())
	socket, err := options.DialConnection(t.Context(), options.Addresses[0])
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	require.NoError(t, socket.Close())
	_, err = io.ReadAll(accepted)
	require.ErrorIs(t, err, syscall.ECONNRESET)
}

func TestTimeoutMatchesTheCauseOfFailedHandshakes(t *testing.T) {
	for _, expected := range []error{ErrAuthentication, ErrWrongNode, fs.ErrNotExist} {
		node := startMockCluster(t, 1, 1)[0][0]
		var isSecretMissing atomic.Bool
		options := Options{GetCredentials: func() (Credentials, error) {
			if isSecretMissing.Load() {
				return Credentials{}, &fs.PathError{Op: "open", Path: "secret", Err: syscall.ENOENT}
			}
			return Credentials{Secret: "secret"}, nil
		}}
		defaultClient := dialMock(t, node, options)
		options.RetryTimeout = 50 * time.Millisecond
		shortTimeoutClient := dialMock(t, node, options)
		map[error]func(){
			ErrAuthentication: func() { node.setScript(scriptCommand("AUTH", "-WRONGPASS invalid secret\r\n")) },
			ErrWrongNode:      func() { node.setIdentity("red", 0) },
			fs.ErrNotExist:    func() { isSecretMissing.Store(true) },
		}[expected]()
		waitForReadError(t, shortTimeoutClient, time.Minute, expected, ErrRetryTimeout, ErrNotExecuted)
		waitForReadError(t, defaultClient, 50*time.Millisecond, expected, context.DeadlineExceeded, ErrNotExecuted)
	}
}

// The client has no monitor goroutine here, whose next tick would also deliver the failure.
func TestRequestThatExpiresInTheWriterFailsWithoutAnotherEvent(t *testing.T) {
	dialed := dialMock(t, startMockCluster(t, 1, 1)[0][0], Options{})
	client := &Client{options: dialed.options, clock: dialed.clock, tracker: dialed.tracker, paths: dialed.paths, debitRetryTimeout: time.Nanosecond}
	client.layout.Store(client.newLayout(dialed.layout.Load().table, &layout{}))
	defer client.goroutines.Wait()
	defer client.layout.Load().shards[0].close(ErrClosed)
	_, err := client.Execute(t.Context(), "INCR", "card")
	require.NoError(t, err)
	for range 10 {
		results := make(chan error, 1)
		require.NoError(t, client.Submit(HandlerFunc(func(_ Reply, err error) { results <- err }), []byte("DEBIT"), []byte("card"), []byte("1"), []byte("id")))
		waitUntil(t, "the handler has run", func() bool { return len(results) == 1 })
		require.ErrorIs(t, <-results, ErrRetryTimeout)
	}
}
