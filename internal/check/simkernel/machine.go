package simkernel

import (
	"fmt"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// ProgramPath is the executable file of every machine.
const ProgramPath = "/usr/bin/leasekv"

// wallBase is the wall time at the true time 0, in Unix nanoseconds, as in the runtime of package simbuild.
const wallBase = 1798761600e9

// Machine is one host, with one address, one disk and one set of clocks.
type Machine struct {
	Name    string
	Address netip.Addr
	// CPUCount is what new processes are told.
	CPUCount int
	// LoopLag delays each return from a wait for events.
	LoopLag time.Duration
	// DiskDelay is added to each sync. None completes before DiskStallEnd.
	DiskDelay, DiskStallEnd time.Duration
	// IsDiskFull fails each write that would extend a file outside /dev/shm.
	IsDiskFull bool

	kernel    *Kernel
	isDown    bool
	processes []*Process
	disk      fileSystem
	// listeners is indexed by a TCP port or the name of a Unix socket.
	listeners map[string]*socket
	// connections holds the TCP sockets that are not closed.
	connections []*socket
	lastPort    uint16
	links       map[*Machine]*link
	bootID      string

	wallOffset int64
	// CLOCK_MONOTONIC_RAW and CLOCK_BOOTTIME read clockBase at the true time clockBaseTime, and advance at clockRate.
	clockBase, clockBaseTime time.Duration
	clockRate                float64
}

// AddMachine returns a running machine with an empty disk.
func (k *Kernel) AddMachine(name string, address netip.Addr) *Machine {
	m := &Machine{Name: name, Address: address, CPUCount: 4, kernel: k, links: map[*Machine]*link{}, clockRate: 1}
	k.machines[address] = m
	m.EraseDisk()
	m.PowerOn()
	return m
}

// EraseDisk replaces the disk of a machine that is down with an empty one.
func (m *Machine) EraseDisk() {
	m.disk = fileSystem{machine: m, lastInodeNumber: m.disk.lastInodeNumber}
	m.disk.root = m.disk.newInode(unix.S_IFDIR | 0o755)
	for _, path := range []string{"/tmp", "/root", "/dev/shm", "/proc"} {
		m.disk.createDirectories(path)
	}
	m.disk.createFile("/dev/null", nil, 0o666).isNull = true
	m.WriteFile(ProgramPath, nil, 0o755)
	m.WriteFile("/proc/meminfo", []byte("MemTotal: 67108864 kB\nMemAvailable: 60000000 kB\n"), 0o444)
	m.WriteFile("/proc/stat", []byte("cpu  1 0 1 100 0 0 0 0 0 0\n"), 0o444)
	m.WriteFile("/proc/loadavg", []byte("0.00 0.00 0.00 1/100 1\n"), 0o444)
}

// PowerOn boots a machine that is down. It starts no process.
func (m *Machine) PowerOn() {
	random := m.kernel.random
	m.isDown, m.listeners, m.lastPort = false, map[string]*socket{}, uint16(32768+random.IntN(10000))
	m.clockBase, m.clockBaseTime = time.Second+time.Duration(random.Int64N(int64(1000*time.Hour))), GetTime()
	m.bootID = fmt.Sprintf("%08x-0000-4000-8000-%012x", random.Uint32(), random.Uint64()>>16)
	m.WriteFile("/proc/sys/kernel/random/boot_id", []byte(m.bootID+"\n"), 0o444)
}

// PowerOff ends all processes without a packet to their peers. With losesWrites, unsynced writes may be lost or torn.
func (m *Machine) PowerOff(losesWrites bool) {
	m.isDown = true
	for _, s := range slices.Clone(m.connections) {
		s.endConnection(unix.ECONNRESET)
		s.peer.scheduleKeepAlive()
	}
	for len(m.processes) > 0 {
		m.processes[0].Kill()
	}
	m.disk.restartVolume(losesWrites)
	clear(m.disk.createDirectories("/dev/shm").entries)
}

// IsDown is true between PowerOff and PowerOn.
func (m *Machine) IsDown() bool { return m.isDown }

// ListProcesses returns the running processes, oldest first.
func (m *Machine) ListProcesses() []*Process { return slices.Clone(m.processes) }

// SetClockRate sets the rate of CLOCK_MONOTONIC_RAW and CLOCK_BOOTTIME, relative to the true time.
func (m *Machine) SetClockRate(rate float64) {
	m.clockBase, m.clockBaseTime, m.clockRate = m.readRawClock(), max(GetTime(), m.clockBaseTime), rate
}

// StopClocks keeps the clocks of SetClockRate from advancing for duration.
func (m *Machine) StopClocks(duration time.Duration) {
	m.clockBase, m.clockBaseTime = m.readRawClock(), GetTime()+duration
}

// StepWallClock adds step to CLOCK_REALTIME.
func (m *Machine) StepWallClock(step time.Duration) { m.wallOffset += int64(step) }

func (m *Machine) readRawClock() time.Duration {
	return m.clockBase + time.Duration(float64(max(GetTime()-m.clockBaseTime, 0))*m.clockRate)
}

func (m *Machine) readWallClock() int64 { return wallBase + m.wallOffset + int64(GetTime()) }

func (m *Machine) readClock(clockID uintptr) int64 {
	switch clockID {
	case unix.CLOCK_MONOTONIC_RAW, unix.CLOCK_BOOTTIME:
		return int64(m.readRawClock())
	case unix.CLOCK_REALTIME, unix.CLOCK_REALTIME_COARSE:
		return m.readWallClock()
	}
	return int64(GetTime())
}

func (m *Machine) drawSyncDuration() time.Duration {
	return max(m.DiskStallEnd-GetTime(), 0) + m.DiskDelay + m.kernel.drawLatency(m.kernel.options.DiskLatency)
}

// link is the path between two machines, in both directions.
type link struct {
	cutCount int
	delay    time.Duration
}

func (m *Machine) getLink(other *Machine) *link {
	if m.links[other] == nil {
		m.links[other] = &link{}
		other.links[m] = m.links[other]
	}
	return m.links[other]
}

// CutLink drops all packets between m and other until the result is called.
func (m *Machine) CutLink(other *Machine) (heal func()) {
	l := m.getLink(other)
	l.cutCount++
	for _, s := range m.connections {
		if s.peer != nil && s.peer.machine == other {
			s.scheduleKeepAlive()
			s.peer.scheduleKeepAlive()
		}
	}
	return func() { l.cutCount-- }
}

// DelayLink adds delay to each packet between m and other until the result is called.
func (m *Machine) DelayLink(other *Machine, delay time.Duration) (heal func()) {
	l := m.getLink(other)
	l.delay += delay
	return func() { l.delay -= delay }
}
