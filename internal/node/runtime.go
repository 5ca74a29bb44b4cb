package node

import (
	"os"
	"runtime"
)

// processorCount is one processor for the event loop, and one for disk jobs, the admin server and
// the garbage collector (journal/event-loop-wait.md).
const processorCount = 2

// ConfigureRuntime sets the Go runtime up for a process that runs one node. The environment
// variable GOMAXPROCS takes precedence.
func ConfigureRuntime() {
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(processorCount)
	}
}
