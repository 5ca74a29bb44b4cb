package gateway

import (
	"fmt"
	"io"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSuccessorRequestsTheListenerOnlyWithConfirmedUsers(t *testing.T) {
	address := getHandoverAddress(fmt.Sprint(t.Name(), os.Getpid()))
	listener, err := net.ListenUnix("unix", address)
	require.NoError(t, err)
	defer listener.Close()
	for _, confirmationDelay := range []time.Duration{0, time.Second, 2 * maxDiscoveryDelay} {
		socket, err := net.DialUnix("unix", nil, address)
		require.NoError(t, err)
		require.NoError(t, socket.CloseRead()) // The request fails at once, so the simulated time is that of the wait.
		synctest.Test(t, func(t *testing.T) {
			g := &gateway{foundCluster: make(chan struct{}), confirmedUsers: make(chan struct{})}
			close(g.foundCluster)
			defer time.AfterFunc(confirmationDelay, func() { close(g.confirmedUsers) }).Stop()
			startTime := time.Now()
			require.ErrorIs(t, g.replacePredecessor(t.Context(), handoverChannel{socket}), io.EOF)
			require.Equal(t, min(confirmationDelay, maxDiscoveryDelay), time.Since(startTime))
		})
		require.NoError(t, socket.Close())
	}
}
