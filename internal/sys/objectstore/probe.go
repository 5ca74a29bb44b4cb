package objectstore

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"strings"
)

// ErrOverwrites means that CreateObject has replaced an existing object.
var ErrOverwrites = errors.New("the storage service ignores If-None-Match, so two writers could overwrite each other's objects: " +
	"use a service with conditional writes, or a directory")

// ProbeExclusiveCreation creates a temporary object twice, and returns ErrOverwrites unless store refuses the second attempt.
func ProbeExclusiveCreation(ctx context.Context, store Store) error {
	// With a fixed name, a concurrent probe could delete the object between the two attempts.
	name := partialDirectory + "/" + rand.Text() + ".partial"
	createObject := func() error { return store.CreateObject(ctx, name, strings.NewReader("\n"), 1) }
	err := createObject()
	if err == nil || errors.Is(err, fs.ErrExist) { // The S3 client repeats a request whose reply was lost.
		err = createObject()
		_ = store.DeleteObject(ctx, name) // No reader lists its directory.
	}
	switch {
	case err == nil:
		return ErrOverwrites
	case errors.Is(err, fs.ErrExist):
		return nil
	}
	return fmt.Errorf("cannot create an object with a conditional write: %w", err)
}
