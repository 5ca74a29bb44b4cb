//go:build race || faketime

package diskio

import "syscall"

// In a race build, coverage counters call the race detector, which needs a processor. The
// submitter therefore makes ordinary system calls there, and in the cluster simulator.

var makeSyscall = syscall.Syscall6

func enterBlockingSyscall() {}

func exitSyscall() {}
