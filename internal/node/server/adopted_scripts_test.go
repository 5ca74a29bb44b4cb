package server

import (
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
)

func TestAdoptedConnectionEndsAtAScriptThatMayBeLost(t *testing.T) {
	h := startCommittingHarness(t)
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	h.address = listener.Addr().String()
	for areScriptsPassed, expected := range map[bool]string{true: "+QUEUED\nPING => +QUEUED", false: "-ERR a replacement...\nPING => EOF"} {
		client := h.connectClient()
		socket, err := listener.AcceptTCP()
		require.NoError(t, err)
		raw, err := socket.SyscallConn()
		require.NoError(t, err)
		var fd int
		require.NoError(t, raw.Control(func(original uintptr) { fd, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) }))
		require.NoError(t, err)
		socket.Close()
		h.callOnLoop(func() {
			err = h.server.AdoptConnection(h.loop, fd, connectionStateFields.AppendFields(nil, &connectionState{version: resp.Version2, areScriptsPassed: areScriptsPassed}))
			for c := range h.server.connections {
				c.node = nil
			}
		})
		require.NoError(t, err)
		client.runScript("MULTI => +OK\nEVALSHA " + strings.Repeat("0", 40) + " 1 b => " + expected)
	}
}
