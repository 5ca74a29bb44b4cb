package eventloop_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
)

type streamRecorder struct {
	received []byte
	isClosed bool
}

func (r *streamRecorder) HandleInput(input []byte) int {
	r.received = append(r.received, input...)
	return len(input)
}

func (r *streamRecorder) HandleClose(error) { r.isClosed = true }

func TestPausedStreamHoldsBackOnlyItsOwnSender(t *testing.T) {
	const streamCount = 20 // Their windows together exceed the carrier's backlog.
	loop, err := eventloop.New()
	require.NoError(t, err)
	sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	expected, options := bytes.Repeat([]byte("0123456"), eventloop.StreamWindowSize), eventloop.MultiplexerOptions{OnInput: func() {}, OnClose: func() {}}
	opener, err := loop.NewMultiplexer(sockets[0], options)
	require.NoError(t, err)
	var senders []*eventloop.Conn
	options.Accept = func(sender *eventloop.Conn) eventloop.Handler {
		senders = append(senders, sender)
		sender.SendBytes(expected)
		return nil
	}
	_, err = loop.NewMultiplexer(sockets[1], options)
	require.NoError(t, err)

	var recorders [streamCount]streamRecorder
	paused := opener.OpenStream(&recorders[0])
	paused.PauseInput()
	for index := 1; index < streamCount; index++ {
		opener.OpenStream(&recorders[index])
	}
	heldSize := 0
	require.NoError(t, loop.Run(func() time.Duration {
		closedCount := 0
		for _, recorder := range recorders {
			if recorder.isClosed {
				closedCount++
			}
		}
		if closedCount == streamCount {
			loop.Stop()
		} else if closedCount == streamCount-1 && heldSize == 0 {
			heldSize = senders[0].CountUnsent()
			paused.ResumeInput()
		}
		return eventloop.Forever
	}))
	require.Equal(t, len(expected)-eventloop.StreamWindowSize, heldSize)
	for index, recorder := range recorders {
		require.True(t, bytes.Equal(expected, recorder.received), "stream %d", index)
	}
}
