package eventloop_test

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop/looptest"
)

// testHandler passes input to a function and records the closes.
type testHandler struct {
	conn        *eventloop.Conn
	onInput     func(conn *eventloop.Conn, input []byte) int
	closeErrors []error
}

func (h *testHandler) HandleInput(input []byte) int { return h.onInput(h.conn, input) }
func (h *testHandler) HandleClose(err error)        { h.closeErrors = append(h.closeErrors, err) }
func (h *testHandler) HandleDrain()                 { h.conn.ResumeInput() }

type testServer struct {
	address  string
	handlers []*testHandler
}

func startServer(loop *looptest.Loop, priority eventloop.Priority, onInput func(*eventloop.Conn, []byte) int) *testServer {
	server := &testServer{}
	server.address = loop.ListenOnFreePort(priority, func(conn *eventloop.Conn) eventloop.Handler {
		handler := &testHandler{conn: conn, onInput: onInput}
		server.handlers = append(server.handlers, handler)
		return handler
	})
	return server
}

func echoInput(conn *eventloop.Conn, input []byte) int {
	conn.Output = append(conn.Output, input...)
	conn.MarkDirty()
	return len(input)
}

func dialServer(t testing.TB, address string) *net.TCPConn {
	t.Helper()
	conn, err := net.Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	require.NoError(t, conn.SetDeadline(time.Now().Add(looptest.Timeout)))
	return conn.(*net.TCPConn)
}

func writeText(t testing.TB, conn net.Conn, text string) {
	t.Helper()
	if _, err := io.WriteString(conn, text); err != nil {
		t.Fatal(err)
	}
}

func expectText(t testing.TB, conn net.Conn, expected string) {
	t.Helper()
	actual := make([]byte, len(expected))
	if _, err := io.ReadFull(conn, actual); err != nil || string(actual) != expected {
		t.Fatalf("expected %q, actual %q, error %v", expected, actual, err)
	}
}

// The handler consumes random prefixes and pauses under back pressure, and the client half-closes.
func TestStreamSurvivesPartialConsumptionAndBackPressure(t *testing.T) {
	const recordSize, outputLimit = 1000, 64 << 10
	expected := make([]byte, 16_000*recordSize)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(expected)
	random := rand.New(rand.NewPCG(1, 2))
	loop := looptest.Start(t)
	maxInputSize, maxUnsentSize := 0, 0
	server := startServer(loop, eventloop.PriorityClient, func(conn *eventloop.Conn, input []byte) int {
		maxInputSize, maxUnsentSize = max(maxInputSize, len(input)), max(maxUnsentSize, conn.CountUnsent())
		recordCount := len(input) / recordSize
		consumedCount := min(recordCount, 1+random.IntN(40))
		echoInput(conn, input[:consumedCount*recordSize])
		if conn.CountUnsent() > outputLimit {
			conn.PauseInput()
		} else if consumedCount < recordCount {
			conn.PauseInput()
			conn.ResumeInput()
		}
		return consumedCount * recordSize
	})
	client := dialServer(t, server.address)
	go func() {
		_, _ = client.Write(expected)
		_ = client.CloseWrite()
	}()
	loop.WaitUntil("the output is blocked", func() bool {
		return len(server.handlers) == 1 && server.handlers[0].conn.CountUnsent() > outputLimit
	})
	actual, err := io.ReadAll(client)
	if err != nil || !bytes.Equal(expected, actual) {
		t.Fatalf("expected the %d sent bytes, actual %d bytes, error %v", len(expected), len(actual), err)
	}
	loop.WaitUntil("the handler is closed", func() bool { return len(server.handlers[0].closeErrors) > 0 })
	loop.StopAndWait()
	if actual := server.handlers[0].closeErrors; !slices.Equal(actual, []error{io.EOF}) {
		t.Errorf("expected one close with io.EOF, actual %v", actual)
	}
	if maxInputSize > 34<<10 || maxUnsentSize > outputLimit {
		t.Errorf("buffers grew to %d bytes of input and %d of output", maxInputSize, maxUnsentSize)
	}
}

func TestPausedConnectionDoesNotSpinAndSeesReset(t *testing.T) {
	loop := looptest.Start(t)
	inputCount := 0
	server := startServer(loop, eventloop.PriorityClient, func(conn *eventloop.Conn, _ []byte) int {
		inputCount++
		conn.PauseInput()
		return 0
	})
	client := dialServer(t, server.address)
	writeText(t, client, "a")
	loop.WaitUntil("the input is paused", func() bool { return inputCount == 1 })
	writeText(t, client, "b")
	expectFewIterations(t, loop)
	require.NoError(t, errors.Join(client.SetLinger(0), client.Close()))
	loop.WaitUntil("the handler is closed", func() bool { return len(server.handlers[0].closeErrors) > 0 })
	if actual := server.handlers[0].closeErrors[0]; !errors.Is(actual, syscall.ECONNRESET) || inputCount != 1 {
		t.Errorf("expected ECONNRESET after 1 input, actual %v after %d", actual, inputCount)
	}
}

func expectFewIterations(t *testing.T, loop *looptest.Loop) {
	t.Helper()
	var before, after eventloop.Stats
	loop.Execute(func() { before = loop.GetStats() })
	start := time.Now()
	time.Sleep(200 * time.Millisecond)
	loop.Execute(func() { after = loop.GetStats() })
	if limit, actual := 10+uint64(time.Since(start)/(20*time.Millisecond)), after.IterationCount-before.IterationCount; actual > limit {
		t.Errorf("expected at most %d iterations, actual %d", limit, actual)
	}
}

func TestCloseAfterFlushDeliversReplyDespiteUnreadInput(t *testing.T) {
	loop := looptest.Start(t)
	server := startServer(loop, eventloop.PriorityClient, func(conn *eventloop.Conn, _ []byte) int {
		echoInput(conn, []byte("too large"))
		conn.CloseAfterFlush()
		return 0
	})
	client := dialServer(t, server.address)
	writeText(t, client, strings.Repeat("x", 8<<20))
	if actual, err := io.ReadAll(client); err != nil || string(actual) != "too large" {
		t.Fatalf("expected the reply and EOF, actual %q, error %v", actual, err)
	}
	client.Close()
	loop.WaitUntil("the handler is closed without an error", func() bool { return slices.Equal(server.handlers[0].closeErrors, []error{nil}) })
}

func TestNilHandlerSendsOutputAndCloses(t *testing.T) {
	loop := looptest.Start(t)
	address := loop.ListenOnFreePort(eventloop.PriorityClient, func(conn *eventloop.Conn) eventloop.Handler {
		conn.Output = append(conn.Output, "full"...)
		return nil
	})
	if actual, err := io.ReadAll(dialServer(t, address)); err != nil || string(actual) != "full" {
		t.Fatalf("expected the refusal and EOF, actual %q, error %v", actual, err)
	}
}

func TestUnconsumedInputIsBounded(t *testing.T) {
	loop := looptest.Start(t)
	server := startServer(loop, eventloop.PriorityPeer, func(*eventloop.Conn, []byte) int { return 0 })
	_, _ = dialServer(t, server.address).Write(make([]byte, eventloop.MaxKeptInputSize+1))
	loop.WaitUntil("the connection is closed for its input", func() bool {
		return len(server.handlers[0].closeErrors) == 1 && errors.Is(server.handlers[0].closeErrors[0], eventloop.ErrInputLimit)
	})
}

func TestPeerInputPrecedesClientBacklog(t *testing.T) {
	const clientCount = 300 // more than one batch of events
	loop := looptest.Start(t)
	var order []byte
	recordInput := func(_ *eventloop.Conn, input []byte) int {
		order = append(order, input...)
		return len(input)
	}
	clientServer, peerServer := startServer(loop, eventloop.PriorityClient, recordInput), startServer(loop, eventloop.PriorityPeer, recordInput)
	var clients []net.Conn
	for range clientCount {
		clients = append(clients, dialServer(t, clientServer.address))
	}
	peer := dialServer(t, peerServer.address)
	loop.WaitUntil("all are accepted", func() bool { return len(clientServer.handlers) == clientCount && len(peerServer.handlers) == 1 })
	loop.Execute(func() {
		for _, client := range clients {
			_, _ = client.Write([]byte("c"))
		}
		_, _ = peer.Write([]byte("p"))
		time.Sleep(50 * time.Millisecond) // The kernel may defer loopback delivery.
	})
	loop.WaitUntil("all input has arrived", func() bool { return len(order) == clientCount+1 })
	if actual := bytes.IndexByte(order, 'p'); actual != 0 {
		t.Errorf("expected the peer's input at index 0, actual %d", actual)
	}
}

func TestIdleConnectionReleasesLargeBuffer(t *testing.T) {
	t.Parallel()
	loop := looptest.Start(t)
	server := startServer(loop, eventloop.PriorityClient, echoInput)
	client, text := dialServer(t, server.address), strings.Repeat("x", 20_000)
	for range 2 {
		writeText(t, client, text)
		expectText(t, client, text)
		loop.WaitUntil("the buffer is released", func() bool { return cap(server.handlers[0].conn.Output) == 0 })
	}
}

func TestActiveConnectionsShareALimitOnSpareCapacity(t *testing.T) {
	const connectionCount, bufferSize, maxSpareSize = 32, 8 << 20, 64 << 20
	loop := looptest.Start(t)
	server := startServer(loop, eventloop.PriorityClient, func(conn *eventloop.Conn, input []byte) int {
		conn.Output = make([]byte, 0, bufferSize) // As after a large reply.
		return echoInput(conn, input)
	})
	for range connectionCount {
		client := dialServer(t, server.address)
		writeText(t, client, "x")
		expectText(t, client, "x")
	}
	var actual int
	loop.Execute(func() {
		for _, handler := range server.handlers {
			actual += cap(handler.conn.Output)
		}
	})
	require.LessOrEqual(t, actual, maxSpareSize+connectionCount<<10)
}

func TestSteadyStateDoesNotAllocate(t *testing.T) {
	for name, pause := range map[string]time.Duration{"busy": 0, "parked": 2 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			client := dialServer(t, startServer(looptest.Start(t), eventloop.PriorityClient, echoInput).address)
			buffer := make([]byte, 100)
			actual := testing.AllocsPerRun(100, func() {
				_, writeErr := client.Write(buffer)
				if _, readErr := io.ReadFull(client, buffer); writeErr != nil || readErr != nil {
					t.Fatal(writeErr, readErr)
				}
				time.Sleep(pause)
			})
			if actual != 0 {
				t.Errorf("expected 0 allocations a round trip, actual %v", actual)
			}
		})
	}
}
