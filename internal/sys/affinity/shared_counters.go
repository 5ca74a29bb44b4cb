package affinity

import (
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/cpu"
	"golang.org/x/sys/unix"
)

// SharedCounters is the content of the shared memory.
type SharedCounters struct {
	// RequestLoad is the weighted number of requests that the nodes have answered.
	RequestLoad atomic.Uint64
	// NextLoadTime is the raw clock.Instant from which the next node may load its data.
	NextLoadTime atomic.Int64
	// WakeUpDelay is the average time, in nanoseconds, by which timers wake the nodes late.
	WakeUpDelay atomic.Int64
	// ReadCount is the number of lease reads. Nodes with CPUs for their role have answered DirectReadCount of them.
	ReadCount, DirectReadCount atomic.Uint64
	// The supervisor writes the remaining fields.
	_ cpu.CacheLinePad
	// MinBatchInterval is in nanoseconds.
	MinBatchInterval atomic.Int64
	// ConfinesEndpoints keeps the endpoints off the home CPUs.
	ConfinesEndpoints atomic.Bool
	// homeCPUs is indexed by shard, and offset so that 0 means NoCPU.
	homeCPUs [maxShardCount]atomic.Int32
}

// maxShardCount is the number of hash slots.
const maxShardCount = 1 << 14

// SetHomeCPUs publishes Balancer.HomeCPUs.
func (c *SharedCounters) SetHomeCPUs(homeCPUs []int) {
	for shard, homeCPU := range homeCPUs {
		c.homeCPUs[shard].Store(int32(homeCPU - NoCPU))
	}
}

// GetHomeCPU returns the CPU for all replicas of shard, or NoCPU.
func (c *SharedCounters) GetHomeCPU(shard int) int { return int(c.homeCPUs[shard].Load()) + NoCPU }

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
	return MapCounters(fd)
}

// MapCounters maps a file of CreateCounterFile until the process exits.
func MapCounters(fd int) (*SharedCounters, error) {
	memory, err := unix.Mmap(fd, 0, int(fileSize), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map the shared counter of descriptor %d: %w", fd, err)
	}
	return (*SharedCounters)(unsafe.Pointer(&memory[0])), nil
}
