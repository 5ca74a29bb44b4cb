package vfs

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// ReplaceFile gives path the content data atomically, so that a reader never sees a part of it.
// An existing file keeps its owner and group.
// A crash can leave a file whose name is that of path, followed by ".<digits>.tmp".
func ReplaceFile(path string, data []byte, mode fs.FileMode) error {
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".*.tmp")
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err = errors.Join(err, copyOwner(path, file, mode), file.Chmod(mode), file.Sync(), file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return SyncDirectory(filepath.Dir(path))
}

// copyOwner gives file the owner and group of path, if that exists. A lack of permission is
// an error only if mode lets one of the two read the file, and it would lose that access.
func copyOwner(path string, file *os.File, mode fs.FileMode) error {
	const groupRead, otherRead = 0o040, 0o004
	var previous unix.Stat_t
	if err := unix.Stat(path, &previous); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return fmt.Errorf("stat %s: %w", path, err)
	}
	err := file.Chown(int(previous.Uid), int(previous.Gid))
	if err == nil || mode&otherRead != 0 || int(previous.Uid) == os.Geteuid() && mode&groupRead == 0 {
		return nil
	}
	return fmt.Errorf("keep the owner %d:%d of %s: %w", previous.Uid, previous.Gid, path, err)
}

// SyncDirectory makes the entries of the directory at path durable.
func SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
