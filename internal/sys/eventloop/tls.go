package eventloop

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const (
	recordHeaderSize = 5
	maxRecordSize    = 16 << 10
	// encryptionChunkSize bounds the plaintext that is encrypted ahead of the socket.
	encryptionChunkSize = 64 << 10
	// maxCiphertextSize is exceeded only if the remote side requests key updates and reads no response.
	maxCiphertextSize = 4 * encryptionChunkSize
)

// tlsLayer runs crypto/tls on the loop, over memory instead of a socket. It is the net.Conn of its own
// session, so the loop still makes every system call (journal/tls-on-the-event-loop.md).
type tlsLayer struct {
	session *tls.Conn
	// input is received ciphertext. It refers to the loop's buffer only inside decryptInput.
	input []byte
	// missingRecordSize is the part of the current record that the session has not read.
	missingRecordSize int
	// output is the ciphertext that the socket has not accepted.
	output []byte
	// handshake is nil once it has ended.
	handshake      *handshake
	hasClosedWrite bool
	verifiedChains [][]*x509.Certificate
	// relayedSocket, unless nil, replaces the loop as the source of input and the target of output.
	relayedSocket *os.File
	// flushOutput writes output to relayedSocket once.
	flushOutput func() error
}

// wouldBlockError is temporary, which is the only kind of error that a tls.Conn survives.
type wouldBlockError struct{}

func (wouldBlockError) Error() string   { return "no more input is available" }
func (wouldBlockError) Timeout() bool   { return true }
func (wouldBlockError) Temporary() bool { return true }

func (t *tlsLayer) hasInput() bool {
	return len(t.input) >= recordHeaderSize || len(t.input) > 0 && t.missingRecordSize > 0
}

// Read stops at the end of a record. So the session buffers no complete record, and hasInput
// tells whether reading from it can succeed, without the allocation of a failing attempt.
func (t *tlsLayer) Read(buffer []byte) (int, error) {
	if t.relayedSocket != nil && len(t.input) == 0 {
		return t.relayedSocket.Read(buffer)
	} else if t.relayedSocket != nil {
		t.missingRecordSize = len(t.input)
	}
	for !t.hasInput() {
		if t.handshake == nil {
			return 0, wouldBlockError{}
		}
		if !t.handshake.waitForInput() {
			return 0, net.ErrClosed
		}
	}
	if t.missingRecordSize == 0 {
		t.missingRecordSize = recordHeaderSize + int(binary.BigEndian.Uint16(t.input[recordHeaderSize-2:]))
	}
	size := copy(buffer, t.input[:min(len(t.input), t.missingRecordSize)])
	t.input, t.missingRecordSize = t.input[size:], t.missingRecordSize-size
	return size, nil
}

func (t *tlsLayer) Write(data []byte) (int, error) {
	if t.relayedSocket != nil {
		if err := t.flushOutput(); err != nil {
			return 0, err
		}
		return t.relayedSocket.Write(data)
	}
	t.output = append(t.output, data...)
	return len(data), nil
}

func (*tlsLayer) Close() error                     { return nil }
func (*tlsLayer) LocalAddr() net.Addr              { return nil }
func (*tlsLayer) RemoteAddr() net.Addr             { return nil }
func (*tlsLayer) SetDeadline(time.Time) error      { return nil }
func (*tlsLayer) SetReadDeadline(time.Time) error  { return nil }
func (*tlsLayer) SetWriteDeadline(time.Time) error { return nil }

// GetVerifiedChains returns the certificate chains of the remote side that the handshake verified.
func (c *Conn) GetVerifiedChains() [][]*x509.Certificate {
	if c.tls == nil {
		return nil
	}
	return c.tls.verifiedChains
}

// decryptInput presents all complete records at once, so that a pause leaves none behind.
func (c *Conn) decryptInput(ciphertext []byte) {
	t := c.tls
	if len(t.input) > 0 { // The start of a header, or what followed the handshake.
		ciphertext = append(t.input, ciphertext...)
	}
	t.input = ciphertext
	if t.handshake != nil {
		c.handleHandshakeInput()
		return
	}
	// The session may hold the start of one record from an earlier read.
	if size := len(ciphertext) + maxRecordSize; len(c.loop.plaintextBuffer) < size {
		c.loop.plaintextBuffer = make([]byte, 2*size)
	}
	plaintext := c.loop.plaintextBuffer
	plaintextSize, err := t.decryptRecords(plaintext)
	if t.input = append([]byte(nil), t.input...); len(t.output) > 0 {
		c.MarkDirty()
	}
	if plaintextSize > 0 {
		c.acceptInput(plaintext[:plaintextSize])
	}
	switch {
	case len(t.output) > maxCiphertextSize:
		c.closeWithCause(fmt.Errorf("%w: unsent responses exceed %d bytes", ErrTLS, maxCiphertextSize))
	case err == nil, errors.Is(err, wouldBlockError{}):
	case errors.Is(err, io.EOF):
		shutDownInput(c.fd) // The end of input is then handled like that of a plain connection.
	default:
		c.closeWithCause(fmt.Errorf("%w: %w", ErrTLS, err))
	}
}

// decryptRecords consumes the complete records of input. plaintext must exceed input by maxRecordSize.
func (t *tlsLayer) decryptRecords(plaintext []byte) (plaintextSize int, err error) {
	for err == nil && t.hasInput() {
		var size int
		size, err = t.session.Read(plaintext[plaintextSize:])
		plaintextSize += size
	}
	return plaintextSize, err
}

// sendEncrypted sends until Output is empty, the socket is full or maxSize bytes of Output are sent.
func (c *Conn) sendEncrypted(maxSize int) (sendResult, error) {
	t := c.tls
	if t.handshake != nil && t.handshake.isRunning {
		return sendFinished, nil
	}
	for startOffset := c.sentSize; ; {
		if t.handshake == nil && !t.hasClosedWrite && len(t.output) < encryptionChunkSize {
			if err := c.encryptChunk(); err != nil {
				return sendFinished, err
			}
		}
		if len(t.output) == 0 {
			return sendFinished, nil
		}
		size, errno := sendBytes(c.fd, t.output)
		if isRetryable(errno) {
			return sendBlocked, nil
		} else if errno != 0 {
			return sendFinished, errno
		}
		c.sendQueueSize += size
		if t.output = t.output[:copy(t.output, t.output[size:])]; len(t.output) > 0 {
			return sendBlocked, nil
		}
		if c.sentSize-startOffset >= maxSize && c.CountUnsent() > 0 {
			return sendLimited, nil
		}
	}
}

func (c *Conn) encryptChunk() error {
	t := c.tls
	if size := min(c.CountUnsent(), encryptionChunkSize); size > 0 {
		if _, err := t.session.Write(c.Output[c.sentSize:][:size]); err != nil {
			return err
		}
		c.sentSize += size
	}
	if c.state == stateFlushing && c.CountUnsent() == 0 {
		t.hasClosedWrite = true
		return t.session.CloseWrite()
	}
	return nil
}

func shutDownInput(fd int) {
	_, _, _ = unix.RawSyscall(unix.SYS_SHUTDOWN, uintptr(fd), unix.SHUT_RD, 0)
}
