package simbuild

import "runtime"

// patch replaces each match of a regular expression in the files that match a glob. It must match at least once.
type patch struct{ glob, pattern, replacement string }

// prependBody returns a patch that inserts statements at the start of a function or method.
func prependBody(glob, name, statements string) patch {
	return patch{glob, `(?m)^func (\([^)]*\) )?` + name + `[(\[].*\{$`, "$0\n" + statements + "\n"}
}

// addedStandardFiles maps paths below GOROOT/src to the files in added.
var addedStandardFiles = map[string]string{
	"runtime/simulation.go":               "runtime.go.txt",
	"syscall/simulation.go":               "syscall.go.txt",
	"os/signal/simulation.go":             "signal.go.txt",
	"internal/runtime/maps/simulation.go": "maps.go.txt",
}

const inProcess = "if p := getg().simulatedProcess; p != nil "

// standardPatches apply below GOROOT/src.
var standardPatches = []patch{
	// One thread runs all goroutines, in an order that depends only on the seed.
	{"runtime/runtime2.go", `(?m)^\tbubble +\*synctestBubble$`, "$0\nsimulatedProcess *SimulatedProcess"},
	{"runtime/proc.go", `const haveSysmon = .*`, "const haveSysmon = false"},
	{"runtime/proc.go", `\tif procresize\(procs\) != nil`, "procs = 1\n$0"},
	{"runtime/proc.go", `\t// Spinning Ms: steal work from other Ps`, "if gp := findSimulatedRunnable(pollUntil); gp != nil { return gp, false, false }\n$0"},
	prependBody("runtime/proc.go", "(runqput|globrunqput)", "if gp.simulatedProcess != nil { simulatedQueue.pushBack(gp); return }"),
	{"runtime/proc.go", `\tnewg.parentGoid = callergp.goid`, "$0\nif newg.simulatedProcess = creatingProcess; creatingProcess == nil { newg.simulatedProcess = callergp.simulatedProcess }"},
	prependBody("runtime/proc.go", "(LockOSThread|UnlockOSThread)", "if true { return }"),
	prependBody("runtime/debug.go", "(GOMAXPROCS|NumCPU)", inProcess+"{ return p.CPUCount }"),
	prependBody("runtime/debug.go", "SetDefaultGOMAXPROCS", "if true { return }"),
	{"runtime/proc.go", `newg = malg\(stackMin\)`, "newg = malg(simulatedStackSize)"},
	{"runtime/stack.go", `var startingStackSize uint32 = .*`, "var startingStackSize uint32 = simulatedStackSize"},
	prependBody("runtime/stack.go", "(gcComputeStartingStackSize|shrinkstack)", "if true { return }"),

	// Time advances only when a process reads it, and when the kernel finds all of them idle.
	{"runtime/time_fake.go", `var faketime int64 = \d+`, "var faketime int64 = 1e9"},
	prependBody("runtime/time_fake.go", "write", "if true { return write1(fd, p, n) }"),
	{"syscall/time_fake.go", `const faketime = true`, "const faketime = false"},
	prependBody("runtime/time.go", "time_runtimeNow", "if wall, monotonic := readSimulatedClocks(); true { return wall / 1e9, int32(wall % 1e9), monotonic }"),
	prependBody("runtime/time.go", "time_runtimeNano", "if _, monotonic := readSimulatedClocks(); true { return monotonic }"),
	{"runtime/time.go", `(?m)^type timer struct \{`, "$0\nsimulatedProcess *SimulatedProcess"},
	{"runtime/time.go", `\tt.trace\("new"\)`, "$0\nt.simulatedProcess = getg().simulatedProcess"},
	{"runtime/time.go", `\tf\(arg, seq, delay\)`, "creatingProcess = t.simulatedProcess\n$0\ncreatingProcess = nil"},
	// Without the auxiliary vector, package clock finds no vDSO.
	{"runtime/runtime.go", `(func getAuxv\(\) \[\]uintptr) \{.*\}`, "$1 { return nil }"},

	// Random numbers, the order of maps and the choice of a select come from the process's generator.
	{"runtime/rand.go", `\tglobalRand.state.Init\(\*seed\)`, "clear(seed[:])\n$0"},
	prependBody("runtime/rand.go", "rand", inProcess+"{ return p.drawRandom() }"),
	{"runtime/select.go", `cheaprandn\(`, "randn("},
	{"internal/syscall/unix/getrandom.go", `if supported \{`, "if supported && false {"},
	{"internal/runtime/maps/*.go", `typ\.Hasher\(`, "hashKey(typ, "},

	// The collector runs only when the kernel calls it, and has no effect that a process can observe.
	{"runtime/mgc.go", `(?m)^func \(t gcTrigger\) test\(\) bool \{$`, "$0\nif t.kind != gcTriggerCycle { return false }"},
	prependBody("runtime/mgc.go", "GC", inProcess+"{ return }"),
	prependBody("runtime/mgc.go", "clearpools", "if true { return }"),
	prependBody("runtime/mheap.go", "runtime_debug_freeOSMemory", "if true { return }"),
	prependBody("runtime/mgcscavenge.go", "wake", "if true { return }"),
	prependBody("runtime/mfinal.go", "SetFinalizer", "if true { return }"),
	prependBody("runtime/mcleanup.go", "AddCleanup", "if true { return Cleanup{} }"),

	// A process makes its system calls to the simulated kernel.
	{"syscall/syscall_linux.go", `"internal/runtime/syscall/linux"`, "$0\nsimulatedRuntime \"runtime\""},
	prependBody("syscall/syscall_linux.go", "(RawSyscall6|Syscall6)", "if simulatedRuntime.GetSimulatedProcess() != nil { return handleSimulatedSyscall(trap, a1, a2, a3, a4, a5, a6) }"),
	prependBody("syscall/syscall_linux.go", "Syscall", "if simulatedRuntime.GetSimulatedProcess() != nil { return handleSimulatedSyscall(trap, a1, a2, a3, 0, 0, 0) }"),
	{"syscall/zsyscall_linux_" + runtime.GOARCH + ".go", `rawSyscallNoError\(`, "callWithoutError("},
	prependBody("syscall/exec_unix.go", "forkExec", "if true { return GetSimulatedKernel().SpawnProcess(argv, attr) }"),
	prependBody("syscall/exec_unix.go", "Exec", "if true { return GetSimulatedKernel().ReplaceProgram(argv, envv) }"),
	{"internal/syscall/unix/fcntl_unix.go", `val, errno := fcntl\(.*`, "result, _, errno := syscall.RawSyscall(syscall.SYS_FCNTL, uintptr(fd), uintptr(cmd), uintptr(arg))\nval := int(result)"},
	{"os/proc.go", `\tsyscall.Exit\(code\)`, "syscall.RawSyscall(syscall.SYS_EXIT_GROUP, uintptr(code), 0, 0)"},
	{"internal/poll/fd_poll_runtime.go", `\tserverInit.Do\(runtime_pollServerInit\)`, "if syscall.GetSimulatedKernel() == nil { return syscall.EPERM }"},
	{"internal/poll/fd_poll_runtime.go", `(\t|= )runtime_poll(Open|Close|Wait|Reset|SetDeadline|Unblock)\(`, "${1}syscall.GetSimulatedKernel().Poll$2("},
	{"os/signal/signal_unix.go", `\t(signal_enable|signal_disable)\(uint32\(sig\)\)`, ""},
	{"os/signal/signal_unix.go", `signal_ignore\(uint32\(sig\)\)`, "isIgnored[sig] = true"},
	{"os/signal/signal_unix.go", `signal_ignored\(uint32\(sig\)\)`, "isIgnored[sig]"},
	{"os/signal/signal_unix.go", `\twatchSignalLoop = loop`, ""},
	{"os/signal/signal.go", `\tsignalWaitUntilIdle\(\)`, ""},
}

// modulePatches apply below the root of the module.
var modulePatches = []patch{
	{"cmd/leasekv/main.go", `func main\(\)`, "func runProgram()"},
	{"internal/node/*.go", `storage\.Open\(storage\.Options\{`, "$0 FeatureVersion: getSimulatedFeatureVersion(),"},
}
