package vfs

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

const bootIDPath = "/proc/sys/kernel/random/boot_id"

// ReadBootID returns the random ID of the running kernel, which its containers share.
var ReadBootID = sync.OnceValues(func() (string, error) {
	text, err := os.ReadFile(bootIDPath)
	return strings.TrimSpace(string(text)), err
})

// volatileDirectory holds files in the memory of the running kernel.
var volatileDirectory = "/dev/shm"

// GetVolatilePath returns the path of a file that only this user can modify, and that a reboot invalidates.
func GetVolatilePath(name string) (string, error) {
	bootID, err := ReadBootID()
	if err != nil {
		return "", err
	}
	directory := filepath.Join(volatileDirectory, fmt.Sprintf("leasekv-%d", os.Geteuid()))
	if !ensurePrivateDirectory(directory) {
		return "", fmt.Errorf("%s is not a directory of this user with mode 0700", directory)
	}
	return filepath.Join(directory, bootID+"-"+name), nil
}

// ensurePrivateDirectory creates path if it is missing, and reports whether only this user can modify it.
func ensurePrivateDirectory(path string) bool {
	_ = os.Mkdir(path, 0o700)
	info, err := os.Lstat(path)
	return err == nil && info.IsDir() && info.Mode().Perm() == 0o700 && int(info.Sys().(*syscall.Stat_t).Uid) == os.Geteuid()
}

func (d *osDirectory) MapVolatileBlock(name string) ([]byte, error) {
	path, err := GetVolatilePath(name)
	if err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	var block []byte
	err = OSFile{file}.Control("map", func(descriptor int) (err error) {
		// A store into a hole would raise SIGBUS on a full file system.
		if err := unix.Fallocate(descriptor, 0, 0, BlockSize); err != nil {
			return err
		}
		if block, err = unix.Mmap(descriptor, 0, BlockSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED); err == nil {
			d.mappings = append(d.mappings, block)
		}
		return err
	})
	return block, errors.Join(err, file.Close())
}

// LockVolatileBlock opens the file again, because a lock on the mapped file would last as long as the address space.
func (d *osDirectory) LockVolatileBlock(name string) error {
	path, err := GetVolatilePath(name)
	if err != nil {
		return err
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	d.volatileLock = &OSFile{file}
	err = d.volatileLock.Control("lock", func(descriptor int) error { return unix.Flock(descriptor, unix.LOCK_EX|unix.LOCK_NB) })
	if errors.Is(err, unix.EWOULDBLOCK) {
		return ErrLocked
	}
	return err
}
