//go:build !race && !faketime

package blocking

import (
	"syscall"
	_ "unsafe" // for go:linkname
)

// Syscall6 may run between EnterSyscall and ExitSyscall.
var Syscall6 = syscall.RawSyscall6

// The runtime keeps these two signatures stable for outside callers (go.dev/issue/67401). Between the calls,
// code must not grow the stack, allocate or store a pointer.

//go:linkname EnterSyscall runtime.entersyscallblock
func EnterSyscall()

//go:linkname ExitSyscall runtime.exitsyscall
func ExitSyscall()
