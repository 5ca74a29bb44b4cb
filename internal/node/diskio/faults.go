package diskio

import (
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

const (
	// unsyncedDuration is how long Faults.DropsUnsyncedWrites keeps a write in the process's memory.
	unsyncedDuration = 20 * time.Millisecond
	// tornWriteInterval is the mean number of such writes for each one that is torn meanwhile.
	tornWriteInterval = 4
)

// Faults are the injected faults of a disk. The zero value injects none.
type Faults struct {
	// IsStalled holds new jobs and log writes until it is cleared. A kill loses them.
	IsStalled bool
	// IsFailing fails log writes with EIO.
	IsFailing bool
	// DropsUnsyncedWrites delays each log write, so that a kill loses it as a power loss would.
	// During the delay, some writes are on the disk with a random subset of their sectors.
	DropsUnsyncedWrites bool
	// Delay is added to each job and log write.
	Delay time.Duration
}

// SetFaults replaces the injected faults, and restarts the stalled operations if they permit it.
func (e *Executor) SetFaults(faults Faults) {
	e.faults = faults
	if faults.IsStalled {
		return
	}
	operations := e.stalledOperations
	e.stalledOperations = nil
	for _, restart := range operations {
		restart()
	}
}

// CountFaultedOperations returns how many operations have been stalled, failed or delayed.
func (e *Executor) CountFaultedOperations() uint64 { return e.faultCount }

func (e *Executor) stallOperation(restart func()) {
	e.faultCount++
	e.stalledOperations = append(e.stalledOperations, restart)
}

func (e *Executor) writeWithFaults(write pendingWrite) {
	if e.faults.IsStalled {
		e.stallOperation(func() { e.WriteDurably(write.file, write.data, write.offset, write.done) })
		return
	}
	e.faultCount++
	if e.faults.IsFailing {
		e.postResult(write.done, write.file.WrapError("write", fmt.Errorf("injected fault: %w", unix.EIO)))
		return
	}
	faults := e.faults
	e.writeGroup.Go(func() {
		time.Sleep(faults.Delay)
		e.prepareWrite(write)
		e.postResult(write.done, faults.writeAfterDelay(write.file, write.data, write.offset))
	})
}

func (f Faults) writeAfterDelay(file vfs.File, data []byte, offset int64) error {
	if !f.DropsUnsyncedWrites {
		return file.WriteDurably(data, offset)
	}
	if rand.IntN(tornWriteInterval) == 0 {
		if err := file.WriteAt(copyRandomSectors(data), offset); err != nil {
			return err
		}
	}
	time.Sleep(unsyncedDuration)
	return file.WriteDurably(data, offset)
}

// copyRandomSectors returns data with about half of its sectors replaced by zeros.
func copyRandomSectors(data []byte) []byte {
	torn := vfs.AllocateBlocks(len(data))
	for offset := 0; offset < len(data); offset += vfs.SectorSize {
		if rand.IntN(2) == 0 {
			copy(torn[offset:], data[offset:offset+vfs.SectorSize])
		}
	}
	return torn
}
