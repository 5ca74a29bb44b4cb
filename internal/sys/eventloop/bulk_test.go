package eventloop

import (
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/cluster/security/securitytest"
)

const stepTimeout = 20 * time.Second

// steppedLoop runs the iterations of a Loop one by one and without lag, so that its budgets are known.
type steppedLoop struct {
	*Loop
	t        *testing.T
	handlers []*countingHandler
	clients  []net.Conn
}

type countingHandler struct {
	conn          *Conn
	inputSize     int
	maxInputDelay time.Duration
}

func (h *countingHandler) HandleInput(input []byte) int {
	h.inputSize, h.maxInputDelay = h.inputSize+len(input), max(h.maxInputDelay, h.conn.GetInputDelay())
	return len(input)
}

func (*countingHandler) HandleClose(error) {}

func newSteppedLoop(t *testing.T, clientCount int) *steppedLoop {
	loop, err := New()
	require.NoError(t, err)
	t.Cleanup(loop.Close)
	l := &steppedLoop{Loop: loop, t: t}
	listener, err := l.Listen("127.0.0.1:0", PriorityClient, func(conn *Conn) Handler {
		l.handlers = append(l.handlers, &countingHandler{conn: conn})
		return l.handlers[len(l.handlers)-1]
	})
	require.NoError(t, err)
	for index := range clientCount {
		client, err := net.Dial("tcp", listener.GetAddress())
		require.NoError(t, err)
		t.Cleanup(func() { client.Close() })
		l.clients = append(l.clients, client)
		l.runUntil("an accepted connection", func() bool { return len(l.handlers) > index })
	}
	return l
}

func (l *steppedLoop) completeHandshakes() *steppedLoop {
	store := securitytest.OpenStore(l.t, securitytest.CreateDirectory(l.t, "blue", "m1"), "blue", "m1")
	serverConfig := store.GetState().Certificates.ClientPort
	clientConfig := serverConfig.Clone()
	clientConfig.ServerName = securitytest.Host
	for index, handler := range l.handlers {
		handler.conn.AcceptTLS(serverConfig, "")
		session := tls.Client(l.clients[index], clientConfig)
		l.clients[index] = session
		go func() { _, _ = session.Write([]byte("x")) }()
		l.runUntil("a handshake", func() bool { return handler.inputSize == 1 })
	}
	return l
}

// runIteration returns the number of events.
func (l *steppedLoop) runIteration() int {
	eventCount, err := waitEpoll(l.poller.epollFD, l.events[:], 0)
	require.NoError(l.t, err)
	l.budgets.refillBudgets(0)
	l.clientReadSize = minClientReadSize
	l.dispatchEvents(l.events[:eventCount])
	l.flushConns()
	l.meter.iterationCount++
	return eventCount
}

func (l *steppedLoop) runUntil(description string, condition func() bool) {
	l.t.Helper()
	for deadline := time.Now().Add(stepTimeout); !condition(); l.runIteration() {
		require.True(l.t, time.Now().Before(deadline), "expected %s within %v", description, stepTimeout)
	}
}

func (l *steppedLoop) sumOverHandlers(getSize func(*countingHandler) int) (totalSize int) {
	for _, handler := range l.handlers {
		totalSize += getSize(handler)
	}
	return totalSize
}

func (l *steppedLoop) appendOutput(index, size int) *Conn {
	conn := l.handlers[index].conn
	conn.Output = append(conn.Output, bytes.Repeat([]byte{byte(index)}, size)...)
	conn.MarkDirty()
	return conn
}

func (l *steppedLoop) discardOutput(index int) {
	go func() { _, _ = io.Copy(io.Discard, l.clients[index]) }()
}

func TestBudgetGrowsWithLagAndRepaysItsDeficit(t *testing.T) {
	for lag, factor := range map[time.Duration]int{0: 1, 300 * time.Millisecond: 75, time.Hour: maxBudgetFactor} {
		actual, size := budgets{input: 1, output: -1}, factor*BudgetSize
		actual.refillBudgets(lag)
		require.Equal(t, budgets{input: size, output: size - 1, handler: size}, budgets{input: actual.input, output: actual.output, handler: actual.handler}, "lag %v", lag)
	}
}

func TestBulkWritesShareABudgetAndYieldToSmallWrites(t *testing.T) {
	const clientCount = 9
	t.Run("plain", func(t *testing.T) { checkBulkWrites(t, newSteppedLoop(t, clientCount)) })
	t.Run("tls", func(t *testing.T) { checkBulkWrites(t, newSteppedLoop(t, clientCount).completeHandshakes()) })
}

func checkBulkWrites(t *testing.T, l *steppedLoop) {
	const outputSize = 1 << 20
	bulkCount := len(l.clients) - 1
	for index := range bulkCount {
		l.appendOutput(index, outputSize)
		l.discardOutput(index)
	}
	l.discardOutput(bulkCount)
	unsentSize, small := bulkCount*outputSize, l.handlers[bulkCount].conn
	l.runUntil("no output", func() bool {
		require.Zero(t, small.CountUnsent())
		previousSize := unsentSize
		unsentSize = l.sumOverHandlers(func(h *countingHandler) int { return h.conn.CountUnsent() })
		require.LessOrEqual(t, previousSize-unsentSize, BudgetSize+encryptionChunkSize+bulkCount*BulkSize)
		if previousSize > unsentSize {
			l.appendOutput(bulkCount, 1)
		}
		return unsentSize == 0
	})
}

func TestBulkReadsShareABudget(t *testing.T) {
	const clientCount, inputSize = 32, 1 << 20
	l := newSteppedLoop(t, clientCount)
	for _, client := range l.clients {
		go func() { _, _ = client.Write(make([]byte, inputSize)) }()
	}
	var totalSize, smallReaderCount int
	l.runUntil("all input", func() bool {
		previousSize := totalSize
		totalSize = l.sumOverHandlers(func(h *countingHandler) int { return h.inputSize })
		require.LessOrEqual(t, totalSize-previousSize, BudgetSize+smallReaderCount*BulkSize)
		smallReaderCount = 0
		for _, handler := range l.handlers {
			if !handler.conn.isBulkReader {
				smallReaderCount++
			}
		}
		return totalSize == clientCount*inputSize
	})
}

func TestDeferredConnectionsRaiseNoEvents(t *testing.T) {
	l := newSteppedLoop(t, 2)
	reader, writer := l.handlers[0], l.appendOutput(1, 32<<20)
	l.runUntil("a full socket", func() bool { return writer.isWriteBlocked })
	l.budgets, reader.conn.isBulkReader = budgets{input: -1 << 60, output: -1 << 60}, true
	l.discardOutput(1)
	_, err := l.clients[0].Write([]byte("x"))
	require.NoError(t, err)
	l.runUntil("two deferred connections", func() bool { return reader.conn.isInputDeferred && !writer.isWriteBlocked })
	require.Zero(t, l.runIteration())

	l.budgets = budgets{}
	l.runUntil("the deferred input", func() bool { return reader.inputSize == 1 })
	require.Positive(t, reader.maxInputDelay)
	require.Zero(t, reader.conn.GetInputDelay())
}

func TestOutputIsDrainingUntilItIsSentOrStalled(t *testing.T) {
	l := newSteppedLoop(t, 1)
	conn := l.appendOutput(0, 32<<20)
	l.budgets.output = -BudgetSize
	l.runIteration()
	l.isLagging = true
	require.False(t, conn.IsOutputDraining())
	l.isLagging = false
	require.True(t, conn.IsOutputDraining())
	l.runUntil("a stall", func() bool { return !conn.IsOutputDraining() })
	require.True(t, conn.isWriteBlocked)
	l.discardOutput(0)
	l.runUntil("no output", func() bool { return conn.CountUnsent() == 0 })
	require.False(t, conn.IsOutputDraining())
}

func TestSocketsWithLongSendQueuesCloseOneInAnIteration(t *testing.T) {
	const excessCount = 3
	l := newSteppedLoop(t, maxDeferredCloseCount+excessCount)
	for _, handler := range l.handlers {
		handler.conn.sendQueueSize = BudgetSize
		handler.conn.Abort()
	}
	for expected := maxDeferredCloseCount; expected >= 0; expected-- {
		l.runIteration()
		actual := l.sumOverHandlers(func(h *countingHandler) int {
			if _, err := unix.Getsockname(h.conn.fd); err != nil {
				return 0
			}
			return 1
		})
		require.Equal(t, expected, actual, "open sockets")
	}
}

func TestLargeOutputBufferIsPreparedOffTheLoopAndThenReused(t *testing.T) {
	const size = 4 * MaxInlineBufferSize
	l := newSteppedLoop(t, 2)
	first, second := l.handlers[0].conn, l.handlers[1].conn
	first.Output = append(first.Output, "kept"...)
	require.True(t, first.ReserveOutput(BudgetSize))
	l.isLagging = true
	require.True(t, first.ReserveOutput(size))
	l.isLagging = false
	require.False(t, first.ReserveOutput(size))
	l.runUntil("a prepared buffer", func() bool { return first.ReserveOutput(size) })
	require.Equal(t, "kept", string(first.Output))
	require.NotZero(t, first.Output[:size][size-os.Getpagesize()], "the marker of a mapped page")
	buffer := &first.Output[0]

	l.appendOutput(0, size)
	l.discardOutput(0)
	l.runUntil("no output", func() bool { return first.CountUnsent() == 0 })
	require.True(t, second.ReserveOutput(size))
	require.Same(t, buffer, &second.Output[:1][0])
	require.Zero(t, cap(first.Output))
	require.Equal(t, cap(second.Output), l.spareSize)

	l.appendOutput(1, 1)
	second.offerOutputBuffer()
	require.False(t, first.ReserveOutput(size), "a buffer with output is not lent")
}
