//go:build !faketime

package simkernel

import (
	"os"
	"syscall"
	"unsafe"
)

// These declarations let the package compile with the standard runtime, on which it cannot run.

type goroutineGroup struct {
	Owner       any
	WallOffset  *int64
	CPUCount    int
	RandomState uint64

	StartMain, StartGoroutine func(func())
	SetStopped                func(bool)
}

var (
	getGoroutineGroup func() *goroutineGroup
	getGoroutine      func() unsafe.Pointer
	parkGoroutine     func()
	initializeLocals  func()
	unparkGoroutine   func(unsafe.Pointer)
	waitUntilIdle     func() int64
	getHeapSize       func() uint64
	setEnvironment    func([]string)
	deliverSignal     func(os.Signal) bool
	monotonicTime     *int64
	makeRealSyscall   func(trap, a0, a1, a2, a3, a4, a5 uintptr) (uintptr, syscall.Errno)
)
