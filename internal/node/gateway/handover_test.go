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

// measureHandoverDelay returns the simulated time after which a successor with a slot map requests the listener.
func measureHandoverDelay(t *testing.T, confirmationDelay time.Duration) (handoverDelay time.Duration) {
	t.Helper()
	address := getHandoverAddress(fmt.Sprint(t.Name(), os.Getpid(), confirmationDelay))
	listener, err := net.ListenUnix("unix", address)
	require.NoError(t, err)
	defer listener.Close()
	socket, err := net.DialUnix("unix", nil, address)
	require.NoError(t, err)
	defer socket.Close()
	require.NoError(t, socket.CloseRead()) // The request fails at once, so the simulated time is that of the wait.
	synctest.Test(t, func(t *testing.T) {
		g := &gateway{foundCluster: make(chan struct{}), confirmedUsers: make(chan struct{})}
		close(g.foundCluster)
		defer time.AfterFunc(confirmationDelay, func() { close(g.confirmedUsers) }).Stop()
		startTime := time.Now()
		require.ErrorIs(t, g.replacePredecessor(t.Context(), handoverChannel{socket}), io.EOF)
		handoverDelay = time.Since(startTime)
	})
	return handoverDelay
}

func TestSuccessorRequestsTheListenerOnlyWithConfirmedUsers(t *testing.T) {
	for _, confirmationDelay := range []time.Duration{0, time.Second} {
		require.Equal(t, confirmationDelay, measureHandoverDelay(t, confirmationDelay))
	}
}

// journal/bugs/successor-adopts-before-users.md.
func TestKnownIssueSuccessorTakesOverBeforeALateConfirmation(t *testing.T) {
	require.Equal(t, maxDiscoveryDelay, measureHandoverDelay(t, 2*maxDiscoveryDelay), "if the issue is fixed, remove it and this test")
}
