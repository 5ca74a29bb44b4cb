package simkernel

import (
	"math"
	"os"
	"runtime"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Process is a simulated process. It implements syscall.SimulatedKernel for its goroutines.
type Process struct {
	ID        int
	Arguments []string
	Machine   *Machine
	// Output is for Options.OnOutput.
	Output []byte

	kernel      *Kernel
	goroutines  *goroutineGroup
	parent      *Process
	children    []*Process
	deathSignal syscall.Signal
	descriptors []descriptor
	// mappings holds the size of each mapping of the real kernel, by its address.
	mappings   map[uintptr]uintptr
	robustList *robustListHead
	// aioContexts is indexed by the ID of a context, minus 1.
	aioContexts []*aioContext

	pauseCount int
	hasExited  bool
	waitStatus syscall.WaitStatus
	exitQueue  waitQueue

	// interruption runs before the interruptionCountdown-th next system call of isInterruptionPoint.
	interruption          func()
	interruptionCountdown int
}

// StartProcess runs main as a new process of m. Its output goes only to Options.OnOutput.
func (m *Machine) StartProcess(arguments, environment []string, main func()) *Process {
	p := m.newProcess()
	null, _ := m.disk.findInode(m.disk.root, "/dev/null")
	for range 3 {
		p.addDescriptor(newFile(null.openFile(0), unix.O_RDWR), 0, false)
	}
	p.startProgram(arguments, environment, main)
	return p
}

// GetCurrentProcess returns that of the calling goroutine.
func GetCurrentProcess() *Process { return getGoroutineGroup().Owner.(*Process) }

func (m *Machine) newProcess() *Process {
	m.kernel.lastProcessID++
	p := &Process{ID: 100 + m.kernel.lastProcessID, Machine: m, kernel: m.kernel, mappings: map[uintptr]uintptr{}}
	m.processes = append(m.processes, p)
	return p
}

func (p *Process) startProgram(arguments, environment []string, main func()) {
	p.Arguments = slices.Clone(arguments)
	p.goroutines = &goroutineGroup{Owner: p, WallOffset: &p.Machine.wallOffset, CPUCount: p.Machine.CPUCount, RandomState: p.kernel.random.Uint64()}
	p.goroutines.StartMain(func() {
		initializeLocals()
		os.Args = p.Arguments
		setEnvironment(environment)
		p.kernel.sleepFor(p.kernel.drawLatency(time.Millisecond))
		main()
		p.exitProcess(0)
	})
}

// SpawnProcess implements syscall.StartProcess.
func (p *Process) SpawnProcess(arguments []string, attributes *syscall.ProcAttr) (int, error) {
	child := p.Machine.newProcess()
	if child.parent, p.children = p, append(p.children, child); attributes.Sys != nil {
		child.deathSignal = attributes.Sys.Pdeathsig
	}
	for index, fd := range attributes.Files {
		if f := p.getFile(fd); f != nil {
			child.addDescriptor(f, index, false)
		}
	}
	child.startProgram(arguments, attributes.Env, p.kernel.options.Program)
	return child.ID, nil
}

// ReplaceProgram implements syscall.Exec.
func (p *Process) ReplaceProgram(arguments, environment []string) error {
	p.releaseProgram(func(d descriptor) bool { return d.closesOnExec })
	p.startProgram(arguments, environment, p.kernel.options.Program)
	parkGoroutine()
	return nil
}

// releaseProgram ends all goroutines and mappings, and closes the descriptors that shouldClose selects.
func (p *Process) releaseProgram(shouldClose func(descriptor) bool) {
	p.goroutines.SetStopped(true)
	p.releaseMemory()
	for fd, d := range p.descriptors {
		if d.file != nil && shouldClose(d) {
			p.closeDescriptor(uintptr(fd))
		}
	}
}

func (p *Process) endProcess(status syscall.WaitStatus) {
	if p.hasExited {
		return
	}
	p.hasExited, p.waitStatus = true, status
	p.Machine.processes = slices.DeleteFunc(p.Machine.processes, func(other *Process) bool { return other == p })
	p.releaseProgram(func(descriptor) bool { return true })
	p.exitQueue.wakeAll()
	for _, child := range p.children {
		if child.parent = nil; child.deathSignal != 0 {
			child.SendSignal(child.deathSignal)
		}
	}
}

func (p *Process) exitProcess(status int) {
	p.kernel.options.OnExit(p, status)
	p.endProcess(syscall.WaitStatus(status << 8))
	parkGoroutine()
}

// Kill is SIGKILL.
func (p *Process) Kill() { p.endProcess(syscall.WaitStatus(unix.SIGKILL)) }

// SendSignal ends the process unless it handles or ignores signal.
func (p *Process) SendSignal(signal syscall.Signal) {
	switch signal {
	case 0, unix.SIGCONT:
	case unix.SIGKILL:
		p.Kill()
	default:
		p.goroutines.StartGoroutine(func() {
			if !deliverSignal(signal) {
				p.endProcess(syscall.WaitStatus(signal))
			}
		})
	}
}

// Pause stops the process, while its clocks run, until the result is called.
func (p *Process) Pause() (resume func()) {
	p.pauseCount++
	p.goroutines.SetStopped(true)
	return func() {
		if p.pauseCount--; p.pauseCount == 0 && !p.hasExited {
			p.goroutines.SetStopped(false)
		}
	}
}

// InterruptAt calls fault just before the ordinal-th next system call that sends, receives, writes, syncs or reads
// a lease clock. A pause or kill in fault thus takes effect inside an iteration. It replaces the previous call.
func (p *Process) InterruptAt(ordinal int, fault func()) {
	p.interruptionCountdown, p.interruption = ordinal, fault
}

func (p *Process) checkInterruption(trap uintptr) {
	if p.interruption == nil || !isInterruptionPoint(trap) {
		return
	}
	if p.interruptionCountdown--; p.interruptionCountdown <= 0 {
		fault := p.interruption
		p.interruption = nil
		fault()
		runtime.Gosched()
	}
}

// isInterruptionPoint excludes the calls that a library may make under a lock that all processes share.
func isInterruptionPoint(trap uintptr) bool {
	switch trap {
	case unix.SYS_SENDTO, unix.SYS_RECVFROM, unix.SYS_SENDMSG, unix.SYS_CLOCK_GETTIME, unix.SYS_PWRITE64, unix.SYS_PWRITEV2, unix.SYS_IO_SUBMIT, unix.SYS_FSYNC, unix.SYS_RENAMEAT:
		return true
	}
	return false
}

// HasExited reports whether the process has ended.
func (p *Process) HasExited() bool { return p.hasExited }

// WaitForExit returns the exit status, or -1 after a signal or timeout.
func (p *Process) WaitForExit(timeout time.Duration) int {
	for deadline := GetTime() + timeout; !p.hasExited; p.kernel.waitUntilTime(&p.exitQueue, deadline) {
		if GetTime() >= deadline {
			return -1
		}
	}
	return p.waitStatus.ExitStatus()
}

// waitForChild returns nil if the child still runs and options has WNOHANG.
func (p *Process) waitForChild(id, options uintptr) (*Process, syscall.Errno) {
	index := slices.IndexFunc(p.children, func(child *Process) bool { return child.ID == int(id) })
	if index < 0 {
		return nil, unix.ECHILD
	}
	child := p.children[index]
	if !child.hasExited && options&unix.WNOHANG != 0 {
		return nil, 0
	}
	child.WaitForExit(math.MaxInt64 / 2)
	if options&unix.WNOWAIT == 0 {
		p.children = slices.DeleteFunc(p.children, func(other *Process) bool { return other == child })
	}
	return child, 0
}

func (m *Machine) findProcess(id int) *Process {
	if index := slices.IndexFunc(m.processes, func(p *Process) bool { return p.ID == id }); index >= 0 {
		return m.processes[index]
	}
	return nil
}

func (p *Process) getParentID() int {
	if p.parent == nil {
		return 1
	}
	return p.parent.ID
}

func (p *Process) handleProcessCall(c *call) (result uintptr, errno syscall.Errno) {
	a := &c.arguments
	switch c.trap {
	case unix.SYS_CLOCK_GETTIME:
		*getPointer[unix.Timespec](a[1]) = unix.NsecToTimespec(p.Machine.readClock(a[0]))
	case unix.SYS_NANOSLEEP:
		const timerSlack = 50 * time.Microsecond
		p.kernel.sleepFor(time.Duration(getPointer[unix.Timespec](a[0]).Nano()) + timerSlack)
	case unix.SYS_GETPID, unix.SYS_GETTID:
		return uintptr(p.ID), 0
	case unix.SYS_GETPPID:
		return uintptr(p.getParentID()), 0
	case unix.SYS_GETUID, unix.SYS_GETEUID, unix.SYS_GETGID, unix.SYS_GETEGID, unix.SYS_SCHED_SETAFFINITY:
	case unix.SYS_SCHED_GETAFFINITY:
		*getPointer[uint64](a[2]) = 1<<p.goroutines.CPUCount - 1
	case unix.SYS_GETRLIMIT:
		*getPointer[unix.Rlimit](a[1]) = unix.Rlimit{Cur: maxDescriptorCount, Max: maxDescriptorCount}
	case unix.SYS_PRLIMIT64:
		if a[3] != 0 {
			*getPointer[unix.Rlimit](a[3]) = unix.Rlimit{Cur: maxDescriptorCount, Max: maxDescriptorCount}
		}
	case unix.SYS_GETRANDOM:
		for index, buffer := 0, getBytes(a[0], a[1]); index < len(buffer); index++ {
			buffer[index] = byte(p.kernel.random.Uint32())
		}
		return a[1], 0
	case unix.SYS_UNAME:
		copy(getPointer[unix.Utsname](a[0]).Nodename[:], p.Machine.Name)
		copy(getPointer[unix.Utsname](a[0]).Release[:], "6.12.0")
	case unix.SYS_EXIT_GROUP:
		p.exitProcess(int(a[0]))
	case unix.SYS_KILL:
		target := p.Machine.findProcess(int(a[0]))
		if target == nil {
			return 0, unix.ESRCH
		}
		target.SendSignal(syscall.Signal(a[1]))
	case unix.SYS_WAITID:
		_, errno = p.waitForChild(a[1], a[3])
	case unix.SYS_WAIT4:
		child, errno := p.waitForChild(a[0], a[2])
		if child == nil {
			return 0, errno
		}
		*getPointer[syscall.WaitStatus](a[1]) = child.waitStatus
		return uintptr(child.ID), 0
	case unix.SYS_PIDFD_OPEN, unix.SYS_COPY_FILE_RANGE, unix.SYS_SENDFILE, unix.SYS_SPLICE:
		return 0, unix.ENOSYS
	default:
		return p.handleMemoryCall(c)
	}
	return 0, errno
}

// StartGoroutine runs task on a new goroutine of p.
func (p *Process) StartGoroutine(task func()) { p.goroutines.StartGoroutine(task) }
