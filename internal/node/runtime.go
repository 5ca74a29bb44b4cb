package node

import (
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// processorCount is one processor for the event loop, and one for disk jobs, the admin server and
// the garbage collector (journal/event-loop-wait.md).
const processorCount = 2

// ConfigureRuntime sets the Go runtime up for a process that runs one node. The environment
// variables GOMAXPROCS and GOGC take precedence.
func ConfigureRuntime() { ConfigureRuntimeForLoops(1) }

// ConfigureRuntimeForLoops is ConfigureRuntime for a process with loopCount event loops.
func ConfigureRuntimeForLoops(loopCount int) {
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(loopCount * processorCount)
	}
	if os.Getenv("GOGC") == "" {
		adjustGCPercent(defaultGCPercent)
	}
	go growDescriptorTable()
}

// descriptorTableSize exceeds the default connection limit. It takes 256 KiB of kernel memory.
const descriptorTableSize = 1 << 15

// growDescriptorTable makes Linux enlarge the table now. Each doubling waits 10 to 20 ms for an RCU grace
// period, which would otherwise stall the event loop in accept. A failure only leaves that cost in place.
func growDescriptorTable() {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return
	}
	if duplicate, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, int(min(limit.Cur, descriptorTableSize))-1); err == nil {
		unix.Close(duplicate)
	}
}
