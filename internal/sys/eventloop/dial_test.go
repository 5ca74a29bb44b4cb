package eventloop

import (
	"net"
	"net/netip"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDialUsesANameThatWasResolvedAfterThePreviousTimeout(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	loop, err := New()
	require.NoError(t, err)
	answers := make(chan netip.AddrPort)
	defer close(answers)
	loop.resolveName = func(string) (netip.AddrPort, error) { return <-answers, nil }
	var running sync.WaitGroup
	running.Go(func() { _ = loop.Run(func() time.Duration { return time.Hour }) })
	defer running.Wait()
	defer loop.Stop()
	dialPeer := func(timeout time.Duration) error {
		result := make(chan error, 1)
		loop.Post(func() {
			loop.Dial("peer.invalid:1", timeout, PriorityPeer, func(conn *Conn, err error) Handler {
				if result <- err; err == nil {
					conn.Close()
				}
				return nil
			})
		})
		return <-result
	}
	require.ErrorIs(t, dialPeer(time.Millisecond), os.ErrDeadlineExceeded)
	answers <- netip.MustParseAddrPort(listener.Addr().String())
	require.Eventually(t, func() (isStored bool) {
		return loop.Call(t.Context(), func() { isStored = len(loop.lateResolutions) > 0 }) == nil && isStored
	}, time.Minute, time.Millisecond)
	require.NoError(t, dialPeer(time.Minute))
}
