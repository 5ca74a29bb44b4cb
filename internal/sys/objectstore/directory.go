package objectstore

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

const (
	// partialDirectory holds the objects that are being written.
	partialDirectory = "partial"
	// A partial object that was not modified for maxPartialAge belongs to a killed process.
	maxPartialAge = time.Hour
)

// Directory is a Store on a file system with hard links.
type Directory string

func (d Directory) getPath(name string) string { return filepath.Join(string(d), name) }

// CreateObject implements Store.
func (d Directory) CreateObject(_ context.Context, name string, input io.Reader, _ int64) error {
	path := d.getPath(name)
	if err := errors.Join(vfs.CreateDirectory(filepath.Dir(path)), vfs.CreateDirectory(d.getPath(partialDirectory))); err != nil {
		return err
	}
	d.removeAbandonedFiles()
	file, err := os.CreateTemp(d.getPath(partialDirectory), "*.partial")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = io.Copy(file, input)
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	// Unlike a rename, a link does not replace an existing file.
	linkErr := os.Link(file.Name(), path)
	// A failed sync must hide fs.ErrExist, which a caller that repeats a creation takes as success.
	return cmp.Or(vfs.SyncDirectory(filepath.Dir(path)), linkErr)
}

// removeAbandonedFiles ignores errors, because the next call tries again.
func (d Directory) removeAbandonedFiles() {
	entries, _ := os.ReadDir(d.getPath(partialDirectory))
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && filepath.Ext(entry.Name()) == ".partial" && time.Since(info.ModTime()) > maxPartialAge {
			_ = os.Remove(filepath.Join(d.getPath(partialDirectory), entry.Name()))
		}
	}
}

// OpenObject implements Store.
func (d Directory) OpenObject(_ context.Context, name string) (io.ReadCloser, error) {
	return os.Open(d.getPath(name))
}

// CheckObject implements Store.
func (d Directory) CheckObject(_ context.Context, name string) error {
	_, err := os.Stat(d.getPath(name))
	return err
}

// ListObjects implements Store.
func (d Directory) ListObjects(_ context.Context, directory, startName string) (names []string, err error) {
	entries, err := os.ReadDir(d.getPath(directory))
	for _, entry := range entries {
		if name := directory + "/" + entry.Name(); name > startName {
			names = append(names, name)
		}
	}
	return names, ignoreMissing(err)
}

// DeleteObject implements Store.
func (d Directory) DeleteObject(_ context.Context, name string) error {
	return ignoreMissing(os.Remove(d.getPath(name)))
}

func ignoreMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
