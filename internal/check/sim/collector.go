package sim

import "runtime/debug"

// TuneCollector lets the heap of the process grow further. Runs allocate quickly and keep little, so the default would collect
// garbage constantly. A memory limit would do the same whenever one seed keeps more than the limit.
func TuneCollector() { debug.SetGCPercent(600) }
