// Package shm shares memory between the processes of one user on one host. Nothing in it blocks on
// another process, so any of them may stop or die at any instruction.
package shm

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// Segment is a mapped memory file. Its memory is freed when the last process closes it or exits.
type Segment struct {
	// Descriptor can be sent to another process, for MapSegment.
	Descriptor int
	Bytes      []byte
}

// Access is the protection of a mapping.
type Access int

// The values of Access.
const (
	ReadOnly  Access = unix.PROT_READ
	ReadWrite Access = unix.PROT_READ | unix.PROT_WRITE
)

// CreateSegment returns size zero bytes, which take no memory until they are used. The name appears in /proc.
func CreateSegment(name string, size int) (*Segment, error) {
	descriptor, err := unix.MemfdCreate(name, unix.MFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("memfd_create", err)
	}
	if err := unix.Ftruncate(descriptor, int64(size)); err != nil {
		unix.Close(descriptor)
		return nil, fmt.Errorf("resize shared memory to %d bytes: %w", size, err)
	}
	return MapSegment(descriptor, ReadWrite)
}

// MapSegment maps a whole memory file. It takes over descriptor, also after an error.
func MapSegment(descriptor int, access Access) (*Segment, error) {
	segment := &Segment{Descriptor: descriptor}
	var status unix.Stat_t
	err := unix.Fstat(descriptor, &status)
	if err == nil {
		segment.Bytes, err = unix.Mmap(descriptor, 0, int(status.Size), int(access), unix.MAP_SHARED)
	}
	if err != nil {
		unix.Close(descriptor)
		return nil, fmt.Errorf("map %d bytes of shared memory: %w", status.Size, err)
	}
	return segment, nil
}

// Close unmaps the segment, so nothing may refer to Bytes afterwards.
func (s *Segment) Close() error { return errors.Join(unix.Munmap(s.Bytes), unix.Close(s.Descriptor)) }
