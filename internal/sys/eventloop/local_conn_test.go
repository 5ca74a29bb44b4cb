package eventloop_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop/looptest"
)

type inputRecorder struct{ input string }

func (r *inputRecorder) HandleInput(input []byte) int {
	r.input += string(input)
	return len(input)
}

func (*inputRecorder) HandleClose(error) {}

func TestLocalConnectionHoldsItsInputWhileClientsAreCut(t *testing.T) {
	for _, isCutFirst := range []bool{false, true} {
		sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
		require.NoError(t, err)
		loop, recorder := looptest.Start(t), &inputRecorder{}
		loop.Execute(func() {
			loop.SetClientsCut(isCutFirst)
			err = loop.AdoptLocalConn(sockets[0], true, func(*eventloop.Conn) eventloop.Handler { return recorder })
			loop.SetClientsCut(true)
		})
		require.NoError(t, err)
		_, err = unix.Write(sockets[1], []byte("PING"))
		require.NoError(t, err)
		// The last task runs after a whole iteration that began after the write.
		var inputDuringCut string
		for range 3 {
			loop.Execute(func() { inputDuringCut = recorder.input })
		}
		require.Empty(t, inputDuringCut)
		loop.Execute(func() { loop.SetClientsCut(false) })
		loop.WaitUntil("the input arrives", func() bool { return recorder.input == "PING" })
		require.NoError(t, unix.Close(sockets[1]))
	}
}
