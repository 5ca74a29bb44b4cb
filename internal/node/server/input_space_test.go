package server

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestManyThrottledWritersAreNotEvicted(t *testing.T) {
	const maxBufferMemory = 16 << 20
	for clientCount, pipeline := range map[int][]string{300: slices.Repeat([]string{"SET b 1"}, 1000), 100: {"SET b " + largestValue[:512<<10]}} {
		h := startHarness(t, func(options *Options) { options.MaxBufferMemory = maxBufferMemory })
		h.callOnLoop(func() { h.replica.maxProposalCount, h.server.sessions.RequestTimeout = 1, 2*time.Hour })
		clients := make([]*testClient, clientCount)
		for index := range clients {
			clients[index] = h.connectClient()
			clients[index].sendInBackground(pipeline...)
		}
		h.waitUntil("waiting writers", func() bool {
			s := h.server
			return s.sessions.CountThrottled()+s.inputWaiters.GetLength() >= clientCount-1 || s.counters.EvictedConnections > 0
		})
		h.callOnLoop(func() { h.replica.maxProposalCount, h.replica.commitsAtOnce = 10_000, true })
		for _, client := range clients {
			client.expectReplies(slices.Repeat([]string{"+OK"}, len(pipeline))...)
		}
	}
}

func TestManyThrottledWritersKeepTheirPipelinesUnparsed(t *testing.T) {
	h := startHarness(t)
	clients, handlers := make([]*testClient, minThrottledCount+1), make([]*connection, minThrottledCount+1)
	for index := range clients {
		clients[index], handlers[index] = h.connectWithHandler()
	}
	h.callOnLoop(func() { h.replica.maxProposalCount, h.server.sessions.RequestTimeout = 1, 2*time.Hour })
	var requestCount int
	for index, client := range clients {
		client.sendCommands(slices.Repeat([]string{"SET b 1"}, 100)...)
		h.waitUntil("a throttled writer", func() bool {
			requestCount = handlers[index].session.CountRequests()
			return h.server.sessions.CountThrottled() > index
		})
	}
	require.LessOrEqual(t, requestCount, maxWriteBacklog+1)
}

func TestReadingFromTheSendQueueCountsAsProgress(t *testing.T) {
	h, client, handler := startWithLargestValue(t)
	client.sendCommands(slices.Repeat([]string{"GET b"}, 100)...)
	h.waitUntil("the limit of unread replies", func() bool { return handler.CountUnsent() >= MaxUnreadReplySize })
	var err error
	var isClosed bool
	h.callOnLoop(func() { // The loop writes nothing meanwhile.
		handler.checkUnreadReplies()
		for size := handler.socket.MeasureSendQueue(); err == nil && size > 0 && handler.socket.MeasureSendQueue() == size; {
			_, err = io.CopyN(io.Discard, client.socket, 4<<10)
		}
		handler.lastDrainTime = time.Now().Add(-UnreadReplyTimeout)
		handler.checkUnreadReplies()
		isClosed = handler.session.IsClosed()
	})
	require.NoError(t, err)
	require.False(t, isClosed)
}

func TestCloseTimeoutDoesNotStartBeforeTheRepliesAreTransmitted(t *testing.T) {
	const readCount = 14
	h, client, handler := startWithLargestValue(t)
	require.NoError(t, client.socket.SetReadBuffer(1<<20))
	client.sendCommands(append(slices.Repeat([]string{"GET b"}, readCount), "QUIT")...)
	var isClosed bool
	h.waitUntil("all replies", func() bool {
		isClosed = handler.session.IsClosed()
		return handler.isEnding && handler.session.IsEmpty()
	})
	require.False(t, isClosed)
	client.expectReplies(append(slices.Repeat([]string{largestValue}, readCount), "+OK", "EOF")...)
}
