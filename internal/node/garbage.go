package node

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

// By default the heap doubles between collections. The keys are outside it, so a large heap consists of log
// entries and buffers. Those hold no pointers and are cheap to mark, but doubling them can exhaust the machine.
const (
	defaultGCPercent = 100
	// The heap may grow by maxGarbageSize between collections, or by minGCPercent if that is more.
	maxGarbageSize = 32 << 20
	minGCPercent   = 10
)

func computeGCPercent(liveSize uint64) int {
	return int(min(max(100*maxGarbageSize/max(liveSize, 1), minGCPercent), defaultGCPercent))
}

// adjustGCPercent sets the collector's target from the size of the live heap, and repeats that after each collection.
func adjustGCPercent(previousPercent int) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	percent := computeGCPercent(samples[0].Value.Uint64())
	if percent != previousPercent {
		debug.SetGCPercent(percent)
	}
	// An object with a pointer shares no allocation, so the next collection frees it.
	runtime.AddCleanup(new(*byte), adjustGCPercent, percent)
}
