//go:build race || faketime

package blocking

import "syscall"

// In a race build, coverage counters call the race detector, which needs a processor. So these
// are ordinary system calls there, and in the cluster simulator.

var Syscall6 = syscall.Syscall6

func EnterSyscall() {}

func ExitSyscall() {}
