// Package hugepage maps memory with huge pages. A process that wakes for microseconds finds the TLB empty
// each time, and its page walks then take a large part of its CPU time (journal/service-process.md).
package hugepage

import (
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// CollapseExecutable requests huge pages for the code and the constants of this process. All processes of
// one executable share them. It blocks. A failure only leaves small pages in place.
func CollapseExecutable() {
	path, _ := os.Executable()
	mappings, _ := os.ReadFile("/proc/self/maps")
	for line := range strings.Lines(string(mappings)) {
		var start, end uintptr
		var permissions string
		if _, err := fmt.Sscanf(line, "%x-%x %s", &start, &end, &permissions); err == nil && !strings.Contains(permissions, "w") && strings.HasSuffix(line, " "+path+"\n") {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, end-start, unix.MADV_COLLAPSE)
		}
	}
}
