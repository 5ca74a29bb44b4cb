package eventloop_test

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/security/securitytest"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop/looptest"
)

const plaintextRefusal = "TLS is required"

type tlsServer struct {
	testServer
	loop         *looptest.Loop
	clientConfig *tls.Config
}

func startTLSServer(t testing.TB, onInput func(*eventloop.Conn, []byte) int) *tlsServer {
	config := securitytest.OpenStore(t, securitytest.CreateDirectory(t, "blue", "m1"), "blue", "m1").GetState().Certificates.ClientPort
	s := &tlsServer{loop: looptest.Start(t), clientConfig: config.Clone()}
	s.clientConfig.ServerName = securitytest.Host
	s.address = s.loop.ListenOnFreePort(eventloop.PriorityClient, func(conn *eventloop.Conn) eventloop.Handler {
		conn.AcceptTLS(config, plaintextRefusal)
		handler := &testHandler{conn: conn, onInput: onInput}
		s.handlers = append(s.handlers, handler)
		return handler
	})
	return s
}

func (s *tlsServer) waitForTLSError() {
	s.loop.WaitUntil("the connection closes with ErrTLS", func() bool {
		return len(s.handlers) == 1 && len(s.handlers[0].closeErrors) == 1 && errors.Is(s.handlers[0].closeErrors[0], eventloop.ErrTLS)
	})
}

// filteredConn passes each write to a function.
type filteredConn struct {
	net.Conn
	write func(data []byte) (int, error)
}

func (c filteredConn) Write(data []byte) (int, error) { return c.write(data) }

// The handler pauses after each input until its output has drained, and the client ends with close_notify alone.
func TestTLSEchoesFragmentedStreamUnderBackPressure(t *testing.T) {
	server := startTLSServer(t, func(conn *eventloop.Conn, input []byte) int {
		conn.PauseInput()
		return echoInput(conn, input)
	})
	socket, random := dialServer(t, server.address), rand.New(rand.NewPCG(1, 1))
	session := tls.Client(filteredConn{socket, func(data []byte) (int, error) {
		for rest := data; len(rest) > 0; {
			size := min(len(rest), 1+random.IntN(1<<random.IntN(16)))
			if _, err := socket.Write(rest[:size]); err != nil {
				return 0, err
			}
			rest = rest[size:]
		}
		return len(data), nil
	}}, server.clientConfig)
	expected := make([]byte, 16<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
	written := make(chan error, 1)
	go func() {
		_, err := session.Write(expected)
		written <- errors.Join(err, session.CloseWrite())
	}()
	actual, err := io.ReadAll(session)
	if err := errors.Join(err, <-written); err != nil || !bytes.Equal(actual, expected) {
		t.Errorf("expected the %d bytes that were sent, actual %d bytes and %v", len(expected), len(actual), err)
	}
}

func TestTLSSendsOutputThatExceedsSocketBufferBeforeClose(t *testing.T) {
	expected := bytes.Repeat([]byte("0123456789"), 3<<20)
	server := startTLSServer(t, func(conn *eventloop.Conn, input []byte) int {
		echoInput(conn, expected)
		conn.CloseAfterFlush()
		return len(input)
	})
	var actual []byte
	handler := &testHandler{onInput: func(_ *eventloop.Conn, input []byte) int {
		actual = append(actual, input...)
		return len(input)
	}}
	server.loop.Execute(func() {
		server.loop.Dial(server.address, looptest.Timeout, eventloop.PriorityPeer, func(conn *eventloop.Conn, _ error) eventloop.Handler {
			conn.ConnectTLS(server.clientConfig)
			echoInput(conn, []byte("sent before the handshake"))
			return handler
		})
	})
	server.loop.WaitUntil("the client closes", func() bool { return len(handler.closeErrors) == 1 })
	if !bytes.Equal(actual, expected) || !errors.Is(handler.closeErrors[0], io.EOF) {
		t.Errorf("expected %d bytes and EOF, actual %d and %v", len(expected), len(actual), handler.closeErrors)
	}
}

func TestTLSRefusesPlaintext(t *testing.T) {
	server := startTLSServer(t, echoInput)
	socket := dialServer(t, server.address)
	_, writeErr := socket.Write([]byte("PING\r\n"))
	if actual, err := io.ReadAll(socket); errors.Join(writeErr, err) != nil || string(actual) != plaintextRefusal {
		t.Errorf("expected %q, actual %q and %v", plaintextRefusal, actual, errors.Join(writeErr, err))
	}
	socket.Close()
	server.waitForTLSError()
}

func TestTLSRefusesOversizedHandshake(t *testing.T) {
	server := startTLSServer(t, echoInput)
	record := append([]byte{22, 3, 1, 0x40, 0, 1, 0, 0xff, 0xff}, make([]byte, 0x4000-4)...) // the start of a 64 KiB ClientHello
	_, _ = dialServer(t, server.address).Write(bytes.Repeat(record, 3))                      // It may fail once the server closes.
	server.waitForTLSError()
}

func TestTLSPresentsNothingOfDamagedRecord(t *testing.T) {
	server := startTLSServer(t, func(_ *eventloop.Conn, input []byte) int {
		t.Errorf("expected no input, actual %q", input)
		return len(input)
	})
	socket, isDamaging := dialServer(t, server.address), false
	session := tls.Client(filteredConn{socket, func(data []byte) (int, error) {
		if isDamaging {
			data[len(data)/2] ^= 1
		}
		return socket.Write(data)
	}}, server.clientConfig)
	require.NoError(t, session.Handshake())
	isDamaging = true
	if _, err := session.Write([]byte("request")); err != nil {
		t.Fatal(err)
	}
	server.waitForTLSError()
}

func newRoundTrip(t testing.TB, conn net.Conn) func() {
	buffer := make([]byte, 32)
	return func() {
		_, writeErr := conn.Write(buffer)
		if _, err := io.ReadFull(conn, buffer); writeErr != nil || err != nil {
			t.Fatal(writeErr, err)
		}
	}
}

func BenchmarkTLSRoundTrip(b *testing.B) {
	server := startTLSServer(b, echoInput)
	for name, conn := range map[string]net.Conn{
		"plain": dialServer(b, startServer(server.loop, eventloop.PriorityClient, echoInput).address),
		"tls":   tls.Client(dialServer(b, server.address), server.clientConfig),
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for roundTrip := newRoundTrip(b, conn); b.Loop(); {
				roundTrip()
			}
		})
	}
}
