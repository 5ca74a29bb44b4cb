package objectstore

import (
	"context"
	"net"
	"net/http"
	"slices"
	"time"

	"github.com/minio/minio-go/v7"
)

const (
	defaultProgressTimeout = time.Minute
	// maxWriteSize is the amount of data that must pass within the timeout.
	maxWriteSize = 64 << 10
)

// newTransport fails a request whose connection makes no progress for timeout. That of minio-go limits only the wait for a response's header.
func newTransport(usesTLS bool, timeout time.Duration) (*http.Transport, error) {
	transport, err := minio.DefaultTransport(usesTLS)
	if err != nil {
		return nil, err
	}
	dial := transport.DialContext
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return &progressConnection{connection, timeout}, nil
	}
	return transport, nil
}

// progressConnection renews both deadlines with each call, because the read of a response waits during the whole upload.
type progressConnection struct {
	net.Conn
	timeout time.Duration
}

func (c *progressConnection) Read(buffer []byte) (int, error) {
	if err := c.SetDeadline(time.Now().Add(c.timeout)); err != nil {
		return 0, err
	}
	return c.Conn.Read(buffer)
}

func (c *progressConnection) Write(data []byte) (writtenSize int, err error) {
	for chunk := range slices.Chunk(data, maxWriteSize) {
		if err := c.SetDeadline(time.Now().Add(c.timeout)); err != nil {
			return writtenSize, err
		}
		size, err := c.Conn.Write(chunk)
		if writtenSize += size; err != nil {
			return writtenSize, err
		}
	}
	return writtenSize, nil
}
