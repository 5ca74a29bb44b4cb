package clients

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/dnstest"
	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
)

func TestGoRedisClientIsCreatedWithoutALookup(t *testing.T) {
	var lookupCount atomic.Int64
	original := net.DefaultResolver
	t.Cleanup(func() { net.DefaultResolver = original })
	net.DefaultResolver = dnstest.NewResolver(func(string) []string { lookupCount.Add(1); return nil })
	client, err := connectGoRedis(&nodeDialer{address: "node.test.:1", set: &connectionSet{}})
	require.NoError(t, err)
	client.closeClient()
	require.Zero(t, lookupCount.Load())
}

// A socket sends nothing until its pipeline is answered, so a debit that waits for one takes up to two commits.
func TestGoRedisDebitsDoNotWaitForEarlierCommits(t *testing.T) {
	const debitCount = 32
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	receivedDebits := make(chan struct{}, debitCount+1)
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			go answerAllButDebits(socket, receivedDebits)
		}
	}()
	s := newStore(nil, library{})
	defer s.Close()
	client, err := connectGoRedis(&nodeDialer{address: listener.Addr().String(), set: s.writers})
	require.NoError(t, err)
	defer client.closeClient()
	for index := range debitCount {
		go func() { _, _ = client.executeCommand(t.Context(), []string{"DEBIT"}) }()
		select {
		case <-receivedDebits:
		case <-time.After(closeDelay / 2):
			t.Fatalf("the node has received %d debits, expected %d", index, index+1)
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	_, err = client.executeCommand(ctx, []string{"DEBIT"})
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.Empty(t, receivedDebits, "expected at most %d sockets", debitCount)
}

func answerAllButDebits(socket net.Conn, receivedDebits chan<- struct{}) {
	defer socket.Close()
	var reader respconn.Reader
	for requests, err := reader.ReadReplies(socket); err == nil; requests, err = reader.ReadReplies(socket) {
		for _, request := range requests {
			if string(request.PopElement().Bytes) == "DEBIT" {
				receivedDebits <- struct{}{}
			} else {
				_, _ = socket.Write([]byte("-ERR unknown subcommand\r\n")) // the next read fails too
			}
		}
	}
}
