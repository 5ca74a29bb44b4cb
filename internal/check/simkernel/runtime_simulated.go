//go:build faketime

package simkernel

import (
	"os"
	"os/signal"
	"runtime"
	"syscall"
)

// These are the additions of package simbuild to the standard library.

type goroutineGroup = runtime.SimulatedProcess

var (
	getGoroutineGroup = runtime.GetSimulatedProcess
	getGoroutine      = runtime.GetSimulatedGoroutine
	initializeLocals  = runtime.InitializeProcessLocals
	parkGoroutine     = runtime.ParkSimulated
	unparkGoroutine   = runtime.UnparkSimulated
	waitUntilIdle     = runtime.WaitUntilSimulationIdle
	getHeapSize       = runtime.GetSimulatedHeapSize
	setEnvironment    = syscall.SetSimulatedEnvironment
	deliverSignal     = signal.DeliverSimulatedSignal
	monotonicTime     = runtime.GetSimulatedTime()
	makeRealSyscall   = syscall.MakeRealSyscall
)

func init() {
	runtime.DeclareProcessLocal(&os.Args, nil)
	runtime.DeclareProcessLocal(&os.Stdin, func() { os.Stdin = os.NewFile(0, "/dev/stdin") })
	runtime.DeclareProcessLocal(&os.Stdout, func() { os.Stdout = os.NewFile(1, "/dev/stdout") })
	runtime.DeclareProcessLocal(&os.Stderr, func() { os.Stderr = os.NewFile(2, "/dev/stderr") })
}
