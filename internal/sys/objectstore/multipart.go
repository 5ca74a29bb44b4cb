package objectstore

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/base64"
	"io"
	"time"

	"github.com/minio/minio-go/v7"
)

const (
	// partSize is the buffer of one upload of unknown size. With S3's 10,000 parts, it limits an object to 156 GiB.
	partSize     = 16 << 20
	abortTimeout = 5 * time.Second
)

// uploadParts sends the condition of options with CompleteMultipartUpload, where S3 evaluates it. PutObject sends it only with the first request.
func (b *bucket) uploadParts(ctx context.Context, key string, input io.Reader, options minio.PutObjectOptions) (err error) {
	core := minio.Core{Client: b.client}
	uploadID, err := core.NewMultipartUpload(ctx, b.name, key, minio.PutObjectOptions{})
	if err != nil {
		return err
	}
	defer func() {
		if err != nil {
			abortCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), abortTimeout)
			defer cancel()
			_ = core.AbortMultipartUpload(abortCtx, b.name, key, uploadID) // The parts are invisible to readers.
		}
	}()
	var parts []minio.CompletePart
	for buffer := bytes.NewBuffer(make([]byte, 0, partSize+bytes.MinRead)); ; buffer.Reset() {
		size, err := buffer.ReadFrom(io.LimitReader(input, partSize))
		if err != nil {
			return err
		}
		if size == 0 && len(parts) > 0 {
			break
		}
		digest := md5.Sum(buffer.Bytes())
		partOptions := minio.PutObjectPartOptions{Md5Base64: base64.StdEncoding.EncodeToString(digest[:])}
		part, err := core.PutObjectPart(ctx, b.name, key, uploadID, len(parts)+1, bytes.NewReader(buffer.Bytes()), size, partOptions)
		if err != nil {
			return err
		}
		parts = append(parts, minio.CompletePart{PartNumber: part.PartNumber, ETag: part.ETag})
	}
	_, err = core.CompleteMultipartUpload(ctx, b.name, key, uploadID, parts, options)
	return err
}
