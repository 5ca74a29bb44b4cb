// Package shm shares memory between the processes of one machine, and shows in such memory whether a process lives.
package shm

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// Segment is a mapped anonymous file. Its size is sealed, so no process can make an access to Data raise SIGBUS.
type Segment struct {
	Data []byte
	// File is what another process passes to MapSegment. It is nil in the result of MapSegment.
	File *os.File
}

// CreateSegment returns size zero bytes, aligned to a page. name appears in /proc/PID/maps.
func CreateSegment(name string, size int) (*Segment, error) {
	fd, err := unix.MemfdCreate(name, unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
	if err != nil {
		return nil, os.NewSyscallError("memfd_create", err)
	}
	s := &Segment{File: os.NewFile(uintptr(fd), name)}
	if err = unix.Ftruncate(fd, int64(size)); err == nil {
		_, err = unix.FcntlInt(uintptr(fd), unix.F_ADD_SEALS, unix.F_SEAL_SHRINK|unix.F_SEAL_GROW|unix.F_SEAL_SEAL)
	}
	if err == nil {
		s.Data, err = unix.Mmap(fd, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("create segment %q of %d bytes: %w", name, size, err), s.File.Close())
	}
	return s, nil
}

// MapSegment maps all of another process's Segment.File. The caller may close file afterwards.
func MapSegment(file *os.File, isWritable bool) (*Segment, error) {
	if seals, err := unix.FcntlInt(file.Fd(), unix.F_GET_SEALS, 0); err != nil || seals&unix.F_SEAL_SHRINK == 0 {
		return nil, errors.New("the file of a segment lacks F_SEAL_SHRINK")
	}
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	protection := unix.PROT_READ
	if isWritable {
		protection |= unix.PROT_WRITE
	}
	data, err := unix.Mmap(int(file.Fd()), 0, int(info.Size()), protection, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map a segment of %d bytes: %w", info.Size(), err)
	}
	return &Segment{Data: data}, nil
}

// Close unmaps Data, which no goroutine may use any more. The mappings of other processes stay valid.
func (s *Segment) Close() {
	// Neither call can fail for a valid mapping and an anonymous file.
	_ = unix.Munmap(s.Data)
	if s.Data = nil; s.File != nil {
		_ = s.File.Close()
	}
}
