package eventloop_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop/looptest"
)

func TestMutedConnectionWaitsAndOthersDoNot(t *testing.T) {
	for name, endMuting := range map[string]func(*eventloop.Conn){
		"expiry":       func(conn *eventloop.Conn) { conn.GetLoop().MutePassiveConns(5 * time.Millisecond) },
		"cancellation": func(conn *eventloop.Conn) { conn.GetLoop().MutePassiveConns(0) },
		"activation":   func(conn *eventloop.Conn) { conn.SetPassive(false) },
	} {
		t.Run(name, func(t *testing.T) {
			loop := looptest.Start(t)
			var passiveConn *eventloop.Conn
			var received string
			server := startServer(loop, eventloop.PriorityClient, func(conn *eventloop.Conn, input []byte) int {
				if received += string(input); passiveConn == nil {
					passiveConn = conn
					conn.SetPassive(true)
					loop.MutePassiveConns(time.Hour)
				}
				return echoInput(conn, input)
			})
			passiveClient, activeClient := dialServer(t, server.address), dialServer(t, server.address)
			writeText(t, passiveClient, "1")
			expectText(t, passiveClient, "1")
			writeText(t, passiveClient, "2")
			for range 3 {
				writeText(t, activeClient, "a")
				expectText(t, activeClient, "a")
			}
			var receivedWhileMuted string
			loop.Execute(func() {
				receivedWhileMuted = received
				endMuting(passiveConn)
			})
			require.Equal(t, "1aaa", receivedWhileMuted)
			expectText(t, passiveClient, "2")
		})
	}
}

func TestLargeInputEndsPassivity(t *testing.T) {
	const inputSize = 40 << 10
	loop := looptest.Start(t)
	receivedSize := 0
	server := startServer(loop, eventloop.PriorityClient, func(conn *eventloop.Conn, input []byte) int {
		if receivedSize += len(input); receivedSize == 1 {
			conn.SetPassive(true)
		} else {
			loop.MutePassiveConns(time.Hour)
		}
		return len(input)
	})
	client := dialServer(t, server.address)
	writeText(t, client, "1")
	loop.WaitUntil("the connection is passive", func() bool { return receivedSize == 1 })
	loop.Execute(func() {
		_, _ = client.Write([]byte(strings.Repeat("x", inputSize)))
		time.Sleep(50 * time.Millisecond) // The kernel may defer loopback delivery.
	})
	loop.WaitUntil("all input has arrived", func() bool { return receivedSize == 1+inputSize })
}
