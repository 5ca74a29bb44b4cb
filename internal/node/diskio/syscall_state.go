//go:build !race && !faketime

package diskio

import (
	"syscall"
	_ "unsafe" // for go:linkname
)

// makeSyscall may run between enterBlockingSyscall and exitSyscall.
var makeSyscall = syscall.RawSyscall6

// The runtime keeps these two signatures stable for outside callers (go.dev/issue/67401). Between the calls,
// code must not grow the stack, allocate or store a pointer.

//go:linkname enterBlockingSyscall runtime.entersyscallblock
func enterBlockingSyscall()

//go:linkname exitSyscall runtime.exitsyscall
func exitSyscall()
