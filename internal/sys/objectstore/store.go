// Package objectstore keeps immutable objects in a directory or in S3-compatible storage.
package objectstore

import (
	"context"
	"fmt"
	"io"
	"strings"
)

// Store holds objects with names of the form DIRECTORY/FILE. It is safe for concurrent use.
type Store interface {
	// CreateObject stores input atomically and durably, or fails with fs.ErrExist. size is -1 if it is unknown.
	CreateObject(ctx context.Context, name string, input io.Reader, size int64) error
	// OpenObject fails with fs.ErrNotExist for a missing object.
	OpenObject(ctx context.Context, name string) (io.ReadCloser, error)
	// CheckObject fails with fs.ErrNotExist for a missing object, and reads none of it.
	CheckObject(ctx context.Context, name string) error
	// ListObjects returns the names in directory that sort after startName, in order.
	ListObjects(ctx context.Context, directory, startName string) ([]string, error)
	// DeleteObject accepts a missing object.
	DeleteObject(ctx context.Context, name string) error
}

// OpenStore returns the store at location, which is a path or s3://BUCKET/PREFIX. It performs no request.
func OpenStore(location string, options S3Options) (Store, error) {
	switch scheme, rest, isURL := strings.Cut(location, "://"); {
	case !isURL && !strings.HasPrefix(strings.ToLower(location), "s3:/"): // A path cleaner turns s3:// into s3:/.
		return Directory(location), nil
	case isURL && scheme == "s3":
		return openBucket(rest, options)
	}
	return nil, fmt.Errorf("the location %q must be s3://BUCKET/PREFIX or a directory, with ./ before a relative path that resembles a URL", location)
}
