package affinity

import (
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/sys/schedule"
)

// SharedCounters is the content of the shared memory.
type SharedCounters struct {
	// RequestLoad is the weighted number of requests that the nodes have answered.
	RequestLoad atomic.Uint64
	// LeaderTime is a recent raw clock.Instant at which one of the nodes has led.
	LeaderTime atomic.Int64
	Schedule   schedule.Table
}

const (
	// descriptorVariable names the descriptor of the counters in a child. Unlike a flag, it is ignored by
	// an earlier binary, which a running supervisor starts after a downgrade.
	descriptorVariable = "LEASEKV_COUNTER_FD"
	// firstExtraDescriptor is the descriptor of exec.Cmd.ExtraFiles[0].
	firstExtraDescriptor = 3
	fileSize             = int64(unsafe.Sizeof(SharedCounters{}))
)

// CreateCounterFile returns the memory file of new SharedCounters with the value 0.
func CreateCounterFile() (*os.File, error) {
	fd, err := unix.MemfdCreate("leasekv-counter", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("memfd_create", err)
	}
	file := os.NewFile(uintptr(fd), "shared counter")
	if err := file.Truncate(fileSize); err != nil {
		_ = file.Close()
		return nil, err
	}
	return file, nil
}

// PassCounterFile makes the process of command inherit a file of CreateCounterFile.
func PassCounterFile(command *exec.Cmd, file *os.File) {
	command.Env = append(command.Environ(), fmt.Sprintf("%s=%d", descriptorVariable, firstExtraDescriptor+len(command.ExtraFiles)))
	command.ExtraFiles = append(command.ExtraFiles, file)
}

// MapInheritedCounters returns the counters that the parent has passed, which stay mapped until the process exits.
func MapInheritedCounters() (*SharedCounters, error) {
	text := os.Getenv(descriptorVariable)
	fd, err := strconv.Atoi(text)
	if err != nil {
		return nil, fmt.Errorf("%s is %q, expected the descriptor of a shared counter", descriptorVariable, text)
	}
	// A stale variable must not make the process write to an unrelated file.
	var status unix.Stat_t
	if err := unix.Fstat(fd, &status); err != nil || status.Nlink != 0 || status.Size != fileSize {
		return nil, fmt.Errorf("%s is %d, expected the descriptor of an unlinked file of %d bytes", descriptorVariable, fd, fileSize)
	}
	memory, err := unix.Mmap(fd, 0, int(fileSize), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map the shared counter of descriptor %d: %w", fd, err)
	}
	return (*SharedCounters)(unsafe.Pointer(&memory[0])), nil
}
