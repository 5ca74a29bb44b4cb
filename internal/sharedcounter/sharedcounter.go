// Package sharedcounter shares one atomic counter, in anonymous memory, among the children of a process.
package sharedcounter

import (
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// descriptorVariable names the descriptor of the counter in a child. Unlike a flag, it is ignored by
	// an earlier binary, which a running supervisor starts after a downgrade.
	descriptorVariable = "LEASEKV_COUNTER_FD"
	// firstExtraDescriptor is the descriptor of exec.Cmd.ExtraFiles[0].
	firstExtraDescriptor = 3
	counterSize          = 8
)

// CreateFile returns the memory file of a new counter with the value 0.
func CreateFile() (*os.File, error) {
	fd, err := unix.MemfdCreate("leasekv-counter", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("memfd_create", err)
	}
	file := os.NewFile(uintptr(fd), "shared counter")
	if err := file.Truncate(counterSize); err != nil {
		_ = file.Close()
		return nil, err
	}
	return file, nil
}

// PassFile makes the process of command inherit a file of CreateFile.
func PassFile(command *exec.Cmd, file *os.File) {
	command.Env = append(command.Environ(), fmt.Sprintf("%s=%d", descriptorVariable, firstExtraDescriptor+len(command.ExtraFiles)))
	command.ExtraFiles = append(command.ExtraFiles, file)
}

// MapInherited returns the counter that the parent has passed, which stays mapped until the process exits.
func MapInherited() (*atomic.Uint64, error) {
	text := os.Getenv(descriptorVariable)
	fd, err := strconv.Atoi(text)
	if err != nil {
		return nil, fmt.Errorf("%s is %q, expected the descriptor of a shared counter", descriptorVariable, text)
	}
	// A stale variable must not make the process write to an unrelated file.
	var status unix.Stat_t
	if err := unix.Fstat(fd, &status); err != nil || status.Nlink != 0 || status.Size != counterSize {
		return nil, fmt.Errorf("%s is %d, expected the descriptor of an unlinked file of %d bytes", descriptorVariable, fd, counterSize)
	}
	memory, err := unix.Mmap(fd, 0, counterSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map the shared counter of descriptor %d: %w", fd, err)
	}
	return (*atomic.Uint64)(unsafe.Pointer(&memory[0])), nil
}
