package objectstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// S3Options locates an S3-compatible service. There is no default endpoint, and no request to an instance metadata service.
type S3Options struct {
	// Endpoint is an http or https URL without a path.
	Endpoint string
	// Region is requested from the service if it is empty.
	Region string
	// CredentialsFile is in the format of the AWS CLI. If it is empty, the credentials are those of the environment.
	CredentialsFile string
	progressTimeout time.Duration
}

type bucket struct {
	client *minio.Client
	// prefix is empty or ends with a slash.
	name, prefix string
}

func openBucket(path string, options S3Options) (Store, error) {
	b := &bucket{}
	if b.name, b.prefix, _ = strings.Cut(strings.TrimRight(path, "/")+"/", "/"); b.name == "" {
		return nil, fmt.Errorf("the location %q names no bucket: it must be s3://BUCKET/PREFIX", "s3://"+path)
	}
	// MinIO stores an object without its leading slash, and lists nothing for a prefix that has one.
	if strings.HasPrefix(b.prefix, "/") {
		return nil, fmt.Errorf("the prefix of the location %q begins with a slash: use s3://%s/%s", "s3://"+path, b.name, strings.Trim(b.prefix, "/"))
	}
	endpoint, err := url.Parse(options.Endpoint)
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || strings.Trim(endpoint.Path, "/") != "" {
		return nil, fmt.Errorf("the S3 endpoint %q must have the form https://HOST[:PORT] or http://HOST[:PORT]", options.Endpoint)
	}
	source := credentials.NewEnvAWS()
	if options.CredentialsFile != "" {
		source = credentials.NewFileAWSCredentials(options.CredentialsFile, "")
	}
	if value, err := source.GetWithContext(nil); err != nil || value.AccessKeyID == "" || value.SecretAccessKey == "" {
		return nil, errors.Join(errors.New("S3 needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or a credentials file with both"), err)
	}
	transport, err := newTransport(endpoint.Scheme == "https", cmp.Or(options.progressTimeout, defaultProgressTimeout))
	if err != nil {
		return nil, err
	}
	b.client, err = minio.New(endpoint.Host, &minio.Options{Creds: source, Secure: endpoint.Scheme == "https", Region: options.Region, Transport: transport})
	return b, err
}

func (b *bucket) convertError(name string, err error) error {
	if err == nil {
		return nil
	}
	switch minio.ToErrorResponse(err).Code {
	case minio.NoSuchKey:
		err = fs.ErrNotExist
	case minio.PreconditionFailed:
		err = fs.ErrExist
	}
	return fmt.Errorf("s3://%s/%s%s: %w", b.name, b.prefix, name, err)
}

func (b *bucket) CreateObject(ctx context.Context, name string, input io.Reader, size int64) error {
	options := minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true}
	options.SetMatchETagExcept("*")
	if size < 0 {
		return b.convertError(name, b.uploadParts(ctx, b.prefix+name, input, options))
	}
	_, err := b.client.PutObject(ctx, b.name, b.prefix+name, input, size, options)
	return b.convertError(name, err)
}

func (b *bucket) CheckObject(ctx context.Context, name string) error {
	_, err := b.client.StatObject(ctx, b.name, b.prefix+name, minio.StatObjectOptions{})
	return b.convertError(name, err)
}

// ListObjects continues an interrupted listing.
func (b *bucket) ListObjects(ctx context.Context, directory, startName string) (names []string, err error) {
	for resumeCount := 0; ; resumeCount++ {
		err := b.listUntilFailure(ctx, directory, startName, func(name string) { startName, resumeCount, names = name, 0, append(names, name) })
		if err == nil {
			return names, nil
		} else if !isInterruption(err) || resumeCount == maxResumeCount {
			return nil, err
		}
	}
}

func (b *bucket) listUntilFailure(ctx context.Context, directory, startName string, visit func(string)) error {
	options := minio.ListObjectsOptions{Prefix: b.prefix + directory + "/"}
	if startName != "" {
		options.StartAfter = b.prefix + startName
	}
	for object := range b.client.ListObjectsIter(ctx, b.name, options) {
		if object.Err != nil {
			return b.convertError(directory, object.Err)
		}
		visit(strings.TrimPrefix(object.Key, b.prefix))
	}
	return context.Cause(ctx)
}

func (b *bucket) DeleteObject(ctx context.Context, name string) error {
	return b.convertError(name, b.client.RemoveObject(ctx, b.name, b.prefix+name, minio.RemoveObjectOptions{}))
}
