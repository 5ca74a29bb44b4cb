package clock

import (
	"debug/elf"
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// The Go runtime reads only CLOCK_REALTIME and CLOCK_MONOTONIC through the kernel's vDSO (vdso(7)). It
// serves the lease clocks too, with the values of the system call, which it makes itself where it must.

const (
	// vdsoAuxiliaryKey is AT_SYSINFO_EHDR of getauxval(3).
	vdsoAuxiliaryKey = 33
	maxVDSOSize      = 1 << 20
)

// vdsoClockAddress is 0 if the kernel maps no vDSO, or the process cannot read it.
var vdsoClockAddress = findVDSOFunction("__vdso_clock_gettime")

func findVDSOFunction(name string) uintptr {
	entries, _ := unix.Auxv()
	for _, entry := range entries {
		if key, base := entry[0], entry[1]; key == vdsoAuxiliaryKey {
			for _, symbol := range readVDSOSymbols(base) {
				if symbol.Name == name {
					return base + uintptr(symbol.Value)
				}
			}
		}
	}
	return 0
}

// readVDSOSymbols returns values that are relative to base, or nil after an error.
func readVDSOSymbols(base uintptr) []elf.Symbol {
	memory, err := os.Open("/proc/self/mem")
	if err != nil {
		return nil
	}
	defer memory.Close()
	image, err := elf.NewFile(io.NewSectionReader(memory, int64(base), maxVDSOSize))
	if err != nil || len(image.Progs) == 0 || image.Progs[0].Type != elf.PT_LOAD {
		return nil
	}
	symbols, _ := image.DynamicSymbols()
	for index := range symbols {
		symbols[index].Value += image.Progs[0].Off - image.Progs[0].Vaddr
	}
	return symbols
}

// callClockFunction calls the C function at address, and returns 0 or a negated errno.
//
//go:noescape
func callClockFunction(address uintptr, clockID int32, timespec *unix.Timespec) int32

func getClockTime(clockID int32, timespec *unix.Timespec) unix.Errno {
	if vdsoClockAddress == 0 {
		return getClockTimeBySyscall(clockID, timespec)
	}
	return unix.Errno(-callClockFunction(vdsoClockAddress, clockID, timespec))
}
