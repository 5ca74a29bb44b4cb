package maintenance

import (
	"bufio"
	"errors"
	"fmt"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
)

// The gateway is paused, so it forwards the write before it notices the exit.
func TestGatewayResendsAWriteThatCrossesTheExitOfANode(t *testing.T) {
	cluster, ctx := testcluster.Start(t, testcluster.Options{}), testcluster.NewContext(t)
	address := fmt.Sprint("127.0.0.1:", testcluster.ReservePorts(t, 1))
	gateway := testcluster.StartCommand(t, "gateway", "--listen", address, "--allow-any-incarnation", "--seeds", strings.Join(cluster.GetAddresses(), ","))
	require.NoError(t, gateway.WaitUntilReady(ctx))
	socket, err := net.Dial("tcp", address)
	require.NoError(t, err)
	defer socket.Close()
	require.NoError(t, socket.SetDeadline(time.Now().Add(testcluster.Timeout)))
	reader := bufio.NewReader(socket)
	incrementCounter := func(expected string, beforeReply func()) {
		_, err := socket.Write([]byte("INCR counter\r\n"))
		require.NoError(t, err)
		beforeReply()
		reply, err := reader.ReadString('\n')
		require.NoError(t, err)
		require.Equal(t, expected, reply)
	}
	incrementCounter(":1\r\n", func() {})

	status, err := adminclient.NewClient(cluster.Topology).GetStatus(ctx, cluster.WaitForLeader(0))
	require.NoError(t, err)
	require.NoError(t, syscall.Kill(gateway.GetProcessID(), syscall.SIGSTOP))
	incrementCounter(":2\r\n", func() {
		defer func() { require.NoError(t, syscall.Kill(gateway.GetProcessID(), syscall.SIGCONT)) }()
		require.NoError(t, syscall.Kill(status.ProcessID, syscall.SIGTERM))
		testcluster.WaitUntil(t, func() error {
			if syscall.Kill(status.ProcessID, 0) == nil {
				return errors.New("the leader has not exited")
			}
			return nil
		})
	})
	incrementCounter(":3\r\n", func() {})
}
