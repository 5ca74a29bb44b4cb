package eventloop_test

import (
	"bytes"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop/looptest"
)

func TestStageSeesInputThatArrivesDuringTheIteration(t *testing.T) {
	var onProcess func()
	loop := looptest.StartWithProcess(t, func() time.Duration {
		if task := onProcess; task != nil {
			onProcess = nil
			task()
		}
		return eventloop.Forever
	})
	hasInput := false
	server := startServer(loop, eventloop.PriorityClient, func(_ *eventloop.Conn, input []byte) int {
		hasInput = true
		return len(input)
	})
	client, hasRunTask := dialServer(t, server.address), make(chan struct{})
	loop.WaitUntil("the connection is accepted", func() bool { return len(server.handlers) == 1 })
	loop.Execute(func() {
		stage, err := loop.AddStage()
		require.NoError(t, err)
		server.handlers[0].conn.SetStage(stage)
		onProcess = func() {
			loop.Post(func() { close(hasRunTask) })
			_, err = io.WriteString(client, "x")
			for deadline := time.Now().Add(looptest.Timeout); err == nil && !hasInput && time.Now().Before(deadline); {
				loop.DispatchStage(stage)
			}
		}
	})
	select {
	case <-hasRunTask:
		require.True(t, hasInput)
	case <-time.After(2 * looptest.Timeout):
		t.Fatal("DispatchStage has consumed the wake-up of a posted task")
	}
}

func TestStagePassesABacklogOfClientsAndPrecedesTimers(t *testing.T) {
	const clientCount = 400
	loop := looptest.StartWithProcess(t, func() time.Duration { return eventloop.Forever })
	var order []byte
	server := startServer(loop, eventloop.PriorityClient, func(_ *eventloop.Conn, input []byte) int {
		order = append(order, input...)
		return len(input)
	})
	var clients []*net.TCPConn
	for index := range clientCount + 1 {
		clients = append(clients, dialServer(t, server.address))
		if index >= clientCount-1 {
			loop.WaitUntil("the connections are accepted", func() bool { return len(server.handlers) == index+1 })
		}
	}
	loop.Execute(func() {
		stage, err := loop.AddStage()
		require.NoError(t, err)
		server.handlers[clientCount].conn.SetStage(stage)
		for _, client := range clients[:clientCount] {
			writeText(t, client, "c")
		}
		writeText(t, clients[clientCount], "s")
		loop.NewTimer(func() { order = append(order, 't') }).Reset(0)
		time.Sleep(50 * time.Millisecond)
	})
	loop.WaitUntil("all input is read", func() bool { return len(order) == clientCount+2 })
	require.Less(t, bytes.IndexByte(order, 's'), clientCount/2)
	require.Less(t, bytes.IndexByte(order, 's'), bytes.IndexByte(order, 't'))
}
