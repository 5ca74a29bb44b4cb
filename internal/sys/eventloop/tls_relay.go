package eventloop

import (
	"io"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// crypto/tls cannot export a session. So a detached TLS connection stays in this process, whose goroutines relay
// its plaintext through a pair of Unix sockets (journal/gateway-handover.md).

const (
	relayBufferSize = 4 << 10
	// relayLingerTimeout lets the last replies arrive before unread input causes a reset.
	relayLingerTimeout = time.Second
	// resetCheckInterval is the period at which a relay whose successor does not read looks for a reset by the client.
	resetCheckInterval = 20 * time.Millisecond
)

// relays outlast their loops.
var relays sync.WaitGroup

// startRelay takes the session from c, and returns the other end of its plaintext. It takes the ownership of socketFD, also if it fails.
func (c *Conn) startRelay(socketFD int) (fd int, err error) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		closeDescriptor(socketFD)
		return -1, err
	}
	layer := c.tls
	c.tls, layer.relayedSocket = nil, os.NewFile(uintptr(socketFD), "ciphertext")
	relays.Go(func() { layer.relayPlaintext(pair[0]) })
	return pair[1], nil
}

// relayPlaintext ignores errors, which both sides see as the end of the connection.
func (t *tlsLayer) relayPlaintext(plaintextFD int) {
	plaintext := os.NewFile(uintptr(plaintextFD), "plaintext")
	defer plaintext.Close()
	defer t.relayedSocket.Close()
	t.flushOutput = sync.OnceValue(func() error {
		_, err := t.relayedSocket.Write(t.output)
		t.output = nil
		return err
	})
	// The client may read nothing until it has sent all of its requests, so they do not wait for flushOutput.
	var requests sync.WaitGroup
	requests.Go(func() {
		copyStream(&requestWriter{plaintext: plaintext, ciphertext: t.relayedSocket}, t.session)
		_ = unix.Shutdown(plaintextFD, unix.SHUT_WR)
	})
	if t.flushOutput() == nil {
		copyStream(t.session, plaintext)
	}
	_ = t.relayedSocket.SetDeadline(time.Now().Add(relayLingerTimeout))
	_ = plaintext.SetDeadline(time.Now())
	_ = t.session.CloseWrite()
	requests.Wait()
}

// requestWriter writes to plaintext. While that blocks, no read of ciphertext shows a reset, so it polls for one.
type requestWriter struct{ plaintext, ciphertext *os.File }

func (w *requestWriter) Write(data []byte) (int, error) {
	var isDone atomic.Bool
	var checkReset func()
	checkReset = func() {
		hasReset := false
		controlFile(w.ciphertext, func(fd int) {
			readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd)}}, 0) // It always reports POLLERR and POLLHUP.
			hasReset = readyCount > 0
		})
		if hasReset {
			controlFile(w.plaintext, func(fd int) { _ = unix.Shutdown(fd, unix.SHUT_RDWR) })
		} else if !isDone.Load() {
			time.AfterFunc(resetCheckInterval, checkReset)
		}
	}
	defer time.AfterFunc(resetCheckInterval, checkReset).Stop()
	defer isDone.Store(true)
	return w.plaintext.Write(data)
}

// controlFile calls task with the descriptor of file, unless that is closed.
func controlFile(file *os.File, task func(fd int)) {
	if raw, err := file.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { task(int(fd)) })
	}
}

// copyStream hides the methods for which io.CopyBuffer would allocate a larger buffer.
func copyStream(target io.Writer, source io.Reader) {
	_, _ = io.CopyBuffer(struct{ io.Writer }{target}, struct{ io.Reader }{source}, make([]byte, relayBufferSize))
}

// WaitForRelays returns once the detached TLS connections have ended. All loops must have stopped.
func WaitForRelays() { relays.Wait() }

// MarkRelayed gives an adopted connection the addresses of the TLS connection whose plaintext it carries.
func (c *Conn) MarkRelayed(localAddress, remoteAddress netip.AddrPort) {
	c.relayAddress, c.remoteAddress = &localAddress, remoteAddress
}
