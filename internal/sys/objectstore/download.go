package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"syscall"

	"github.com/minio/minio-go/v7"
)

// maxResumeCount limits the consecutive requests that continue a response without progress. minio-go retries a request only until its header arrives.
const maxResumeCount = 3

func isInterruption(err error) bool {
	return errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, os.ErrDeadlineExceeded)
}

// download is the body of an object. After an interruption, it requests the rest.
type download struct {
	io.ReadCloser
	requestRest func(offset int64) (io.ReadCloser, error)
	offset      int64
	err         error
}

func (b *bucket) OpenObject(ctx context.Context, name string) (io.ReadCloser, error) {
	core := minio.Core{Client: b.client}
	body, info, _, err := core.GetObject(ctx, b.name, b.prefix+name, minio.GetObjectOptions{})
	if err != nil {
		return nil, b.convertError(name, err)
	}
	return &download{ReadCloser: body, requestRest: func(offset int64) (io.ReadCloser, error) {
		var options minio.GetObjectOptions
		options.Set("Range", fmt.Sprintf("bytes=%d-", offset))
		rest, restInfo, header, err := core.GetObject(ctx, b.name, b.prefix+name, options)
		if err == nil && (restInfo.ETag != info.ETag || !strings.HasPrefix(header.Get("Content-Range"), fmt.Sprintf("bytes %d-", offset))) {
			return nil, errors.Join(fmt.Errorf("the service did not continue the same object at offset %d", offset), rest.Close())
		}
		return rest, b.convertError(name, err)
	}}, nil
}

func (d *download) Read(buffer []byte) (size int, _ error) {
	for resumeCount := 0; d.err == nil; resumeCount++ {
		size, d.err = d.ReadCloser.Read(buffer)
		if d.offset += int64(size); !isInterruption(d.err) {
			break
		}
		d.err = fmt.Errorf("the download was interrupted at offset %d: %w", d.offset, d.err)
		if resumeCount == maxResumeCount {
			break
		}
		rest, err := d.requestRest(d.offset)
		if err != nil {
			d.err = errors.Join(d.err, err)
			break
		}
		_ = d.Close() // Its connection has failed.
		if d.ReadCloser, d.err = rest, nil; size > 0 {
			break
		}
	}
	return size, d.err
}
