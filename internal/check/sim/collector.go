package sim

import (
	"runtime"
	"runtime/debug"
)

// TuneCollector lets the heap of the process grow further. Runs allocate quickly and keep little, so the default would collect
// garbage constantly. A part of each cycle's garbage survives until the next cycle and raises its target, so the percentage
// alone would let the heap grow without bound. The limit is far above what the seeds in progress keep.
func TuneCollector() {
	const baseLimit, limitPerWorker = 2 << 30, 128 << 20
	debug.SetGCPercent(600)
	debug.SetMemoryLimit(baseLimit + int64(runtime.GOMAXPROCS(0))*limitPerWorker)
}
